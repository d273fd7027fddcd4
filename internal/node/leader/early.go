package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// A slow shard may take longer over an entry than a door waits. So its leader also proves that it still leads by a round of
// heartbeats, which needs no sync. That serves the calls which change nothing, and whose answers do not depend on the time.

// EarlyAnswers returns a function that answers such calls of the entries now in flight, or nil if they have none.
//
// Invariant (durability): the function is called only once a majority has stood by this leader since it was returned.
func (l *Leader) EarlyAnswers() func() {
	rounds := slices.DeleteFunc(slices.Clone(l.inFlight), func(r *round) bool {
		return !slices.ContainsFunc(r.reads, l.needsNoStamp) && !slices.ContainsFunc(r.asks, l.repeatsAnOutcome)
	})
	if len(rounds) == 0 {
		return nil
	}
	return func() {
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
// A lease may have run out since, or a deadline, or an unknown id's window.
func (l *Leader) needsNoStamp(a *ask) bool {
	if l.shard.InHistory(a.call.Request) {
		return true
	}
	switch r := a.call.Request.(type) {
	case *call.Status:
		p := l.shard.Coordinator.Find(r.ID)
		return p != nil && p.Final() && p.CheckStatus(a.call.Caller, r.ID, r.Via) == nil // or a stranger would learn that it exists
	case *call.GetAccount, *call.FindReadable, *call.ListAccounts, *call.Statement, *call.Feed:
		return true
	}
	return false
}

func (l *Leader) repeatsAnOutcome(a *ask) bool {
	p := l.shard.Repeated(a.call)
	return !a.answered && p != nil && p.Final() && l.tellable(p)
}
