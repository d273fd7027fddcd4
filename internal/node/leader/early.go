package leader

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// An entry may take longer than a door waits. So once one has been in flight for earlyAfter, its leader also proves that it still
// leads by a round of heartbeats, which needs no sync. That serves the calls which change nothing, unless the entry's time might change their answers.
const earlyAfter = 200 * time.Millisecond

// EarlyAnswers returns a function that answers such calls of the entries that have newly been in flight for so long, and those that have no entry. It returns nil if there are none.
//
// Invariant (durability): the function is called only once a quorum has stood by this leader since it was returned.
func (l *Leader) EarlyAnswers() func() {
	var rounds []*round
	now := l.now()
	for _, r := range l.inFlight {
		if !r.questioned && now.Sub(r.entry.Lease) >= earlyAfter && len(r.reads)+len(r.asks) > 0 {
			r.questioned = true
			rounds = append(rounds, r)
		}
	}
	others := l.takeWithoutEntry()
	if len(rounds)+len(others) == 0 {
		return nil
	}
	return func() {
		l.moment = l.Clock.Now()
		for _, a := range others {
			l.answerWithoutEntry(a, now)
		}
		for _, r := range rounds {
			if slices.Contains(l.inFlight, r) {
				l.answerEarly(r)
			}
		}
	}
}

func (l *Leader) answerEarly(r *round) {
	l.moment = l.Clock.Now()
	var rest []*ask
	for _, a := range r.reads {
		if l.needsNoStamp(a) {
			l.read(a)
		} else if state := l.inspectAt(a, r.entry.Lease); state != nil {
			l.forgetClaim(a)
			l.reply(a, state)
		} else {
			rest = append(rest, a)
		}
	}
	r.reads = rest
	for _, a := range r.asks {
		if l.repeatsAnOutcome(a) {
			l.reply(a, l.view(l.shard.Repeated(a.call), false))
		}
	}
}

// needsNoStamp reports whether a read's answer is right however long ago the last entry was stamped.
// A lease may have run out since, or an unknown id's window.
func (l *Leader) needsNoStamp(a *ask) bool {
	if l.shard.InHistory(a.call.Request) {
		return true
	}
	switch r := a.call.Request.(type) {
	case *call.Status:
		p := l.shard.Coordinator.Find(r.ID)
		return p != nil && !r.Blind && p.CheckStatus(a.call.Caller, r.ID, r.Via) == nil // or a stranger would learn that it exists
	case *call.GetAccount, *call.FindReadable, *call.ListAccounts, *call.Statement, *call.Feed, *call.Get:
		return true
	}
	return false
}

// inspectAt returns what an Inspect will be told at a stamp that has yet to be applied. It returns nil for any other
// call, and if a lease may have run out by then: only an entry can say so, since the next leader's time goes on from the log's.
func (l *Leader) inspectAt(a *ask, stamp domain.LeaseTime) *domain.ResourceState {
	if _, inspects := a.call.Request.(*call.Inspect); !inspects {
		return nil
	}
	state, permitted := l.shard.Read(a.call).Answer.(*domain.ResourceState)
	if !permitted || len(state.Holders) < int(state.HolderCount) {
		return nil
	}
	for i := range state.Holders {
		lease := &state.Holders[i]
		lease.ValidFor -= stamp.Sub(l.shard.Now.Lease)
		if lease.ValidFor <= 0 {
			return nil
		}
	}
	return state
}

func (l *Leader) repeatsAnOutcome(a *ask) bool {
	p := l.shard.Repeated(a.call)
	return !a.answered && p != nil && p.Final() && l.tellable(p)
}
