package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Watch is a read whose answer is held while it would tell the watcher nothing new. The watcher
// says what it saw, so a leader keeps nothing between its calls, and an election loses nothing.

// readWatch takes a Watch once an entry that was stamped after it arrived has been applied. Any later state is a fresh answer too.
func (l *Leader) readWatch(a *ask, r *call.Watch) {
	answer := l.shard.Read(a.call).Answer
	if state, permitted := answer.(*domain.ResourceState); permitted && r.Wait && r.Saw(state) {
		l.onHolders[r.Resource] = append(l.onHolders[r.Resource], a)
		l.held.Set(a, a.Due)
	} else {
		l.reply(a, answer)
	}
}

func (l *Leader) holdersChanged(r domain.Resource) {
	for _, a := range l.onHolders[r] {
		l.reply(a, l.shard.Read(a.call).Answer)
	}
	delete(l.onHolders, r)
}

func (l *Leader) watchEnded(a *ask, r domain.Resource) {
	watchers := l.onHolders[r]
	if len(watchers) == 1 {
		delete(l.onHolders, r)
	} else {
		i := slices.Index(watchers, a)
		l.onHolders[r] = slices.Delete(watchers, i, i+1)
	}
	l.reply(a, l.shard.Read(a.call).Answer)
}
