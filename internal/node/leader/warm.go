package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// Warm may be called before message i is received. It changes nothing, but brings
// what the next few will need into the processor's caches, all at once.
func (l *Leader) Warm(messages []peer.Message, i int) {
	messages = commit.ToWarm(messages, i)
	if messages == nil {
		return
	}
	for _, message := range messages {
		if m, ok := message.(*peer.Ask); ok {
			l.warming = append(l.warming, m.Call)
		}
	}
	l.shard.Coordinator.Warm(l.warming, nil)
	clear(l.warming)
	l.warming = l.warming[:0]
}
