package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
)

// stalledAfter is longer than any door waits for an answer.
const stalledAfter = 2 * time.Second

// takeInStall sees to an ask that would wait in vain for a log that stands still, and reports whether it has.
//
// A member's new work is refused, as at a door that knows no leader. Otherwise: each repeat pays a deposit
// that cannot come back; its caller is refused and marked; its window shuts, for the other shards too.
func (l *Leader) takeInStall(a *ask) bool {
	if len(l.inFlight) == 0 || a.arrived.Sub(max(l.Oldest().Lease, l.silence.appliedAt)) < stalledAfter {
		return false
	}
	class := a.call.Class()
	switch mayBeEarly := a.read && class != call.Finishing || l.shard.InHistory(a.call.Request) || l.repeatsAnOutcome(a); {
	case mayBeEarly:
		l.queueWithoutEntry(a)
	case class == call.Control || class == call.Finishing && depositFor(a.call) == 0:
		return false
	default:
		l.reply(a, l.stalled())
	}
	return true
}

func (l *Leader) stalled() *domain.Problem {
	return domain.Refuse(domain.Unavailable, "the log of shard %d has stalled: ask again", l.shard.Self).After(admission.RetryAfter)
}

// queueWithoutEntry is for a call that changes nothing. Otherwise reads would use up the entries that may be in flight, and then stop.
func (l *Leader) queueWithoutEntry(a *ask) {
	if l.withoutEntry == nil {
		l.withoutEntry = admission.NewQueue[*ask](budgets{l.shard, &l.Limits})
	}
	queued := l.withoutEntry.Add(a, admission.Work{Member: a.call.Caller.Member(), Class: call.Other, Cost: l.cost(a.call)}, l.moment)
	if !queued {
		l.shed(a)
	}
}

func (l *Leader) takeWithoutEntry() (taken []*ask) {
	if l.withoutEntry == nil || l.withoutEntry.Len() == 0 {
		return nil
	}
	l.moment = l.Clock.Now()
	l.withoutEntry.Take(l.moment, l.entryCost(), func(a *ask, verdict admission.Verdict) {
		a.marked = verdict == admission.Marked
		if verdict == admission.Dropped {
			l.shed(a)
		} else {
			taken = append(taken, a)
		}
	})
	return taken
}

// answerWithoutEntry is for an ask that arrived before a quorum was asked to stand by this leader, as it has.
func (l *Leader) answerWithoutEntry(a *ask, asked domain.LeaseTime) {
	switch moved := l.splitting.dividedAt != 0 && l.misrouted(a); {
	case moved: // the shard has split meanwhile
	case l.checkForgotten(a.call) != nil: // or has found that it went back
		l.reply(a, l.refuseForgotten())
	case l.needsNoStamp(a):
		l.read(a)
	case l.repeatsAnOutcome(a):
		l.reply(a, l.view(l.shard.Repeated(a.call), false))
	default:
		if state := l.inspectAt(a, asked); state != nil {
			l.reply(a, state)
		} else {
			l.reply(a, l.stalled())
		}
	}
}
