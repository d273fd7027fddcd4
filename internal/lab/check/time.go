package check

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
)

// answerSlack is allowed beyond answerWithin, for the way to the door and back.
const answerSlack = 50 * time.Millisecond

// A Span is a stretch of the recording clock. To is recording.Never if it has not ended.
type Span struct{ From, To recording.Time }

func (s Span) overlaps(o Span) bool { return s.From <= o.To && o.From <= s.To }

// Faults say when the promises about time did not bind. At all other times they are judged.
type Faults struct {
	// Silent lists, for each server, when it was down, frozen or out of its terminals' reach.
	Silent map[uint32][]Span
	// NoMajority lists, in order, when some shard had no majority.
	NoMajority []Span
}

// silent reports whether a server is excused at any time in a span.
func (f *Faults) silent(server uint32, during Span) bool {
	for _, s := range f.Silent[server] {
		if s.overlaps(during) {
			return true
		}
	}
	return false
}

// decidedBy returns when a payment must have been decided: decideWithin after
// its deadline, or after the majorities are back if one was lost meanwhile.
func (f *Faults) decidedBy(deadline instant) instant {
	for _, s := range f.NoMajority {
		if s.overlaps(Span{deadline, deadline.Add(decideWithin)}) {
			deadline = s.To
		}
	}
	return deadline.Add(decideWithin)
}

// timeAnswer measures an answer against its deadline. A late one is a breach only
// if its door is on record, and is known to have been running and in reach.
func (w *worker) timeAnswer(e *event) {
	report := &w.report
	report.Attempts++
	if e.End == never {
		return
	}
	took := e.End.Sub(e.Start) - w.ClockError
	switch {
	case took > answerWithin && e.Response == nil:
		report.Unanswered++
	case took > answerWithin:
		report.LateAnswers++
	}
	if e.Response.GetProblem() != nil {
		report.RefusalMax = max(report.RefusalMax, took)
	}

	const limit = answerWithin + answerSlack
	if took > limit && e.Door != 0 && w.Faults != nil && !w.Faults.silent(e.Door, Span{e.Start, e.Start.Add(limit + w.ClockError)}) {
		report.breach(Answered, doorID(e.Door), []*event{e}, "it was running and in reach, and had not answered after %v", took)
	}
}

// checkDecidedInTime holds a payment to its deadline, by the coordinator's own
// times and by what its terminals were told.
func (w *worker) checkDecidedInTime(p *payment) {
	var late time.Duration // the worst overrun that is a breach
	measure := func(deadline, openAt instant) {
		overrun := openAt.Sub(deadline)
		w.report.DecideOverrunMax = max(w.report.DecideOverrunMax, overrun)
		if w.Faults != nil && openAt > w.Faults.decidedBy(deadline) {
			late = max(late, overrun)
		}
	}
	for _, e := range p.events {
		d := e.told().GetDetail()
		deadline, endedAt := microseconds(d.GetDeadlineUs()), microseconds(max(d.GetSettledAtUs(), d.GetDecidedAtUs()))
		// No payment is overdue for longer than it has existed, unless the coordinator's clock jumped.
		if deadline != 0 && endedAt.Sub(deadline) <= e.End.Sub(p.events[0].Start) {
			measure(deadline, endedAt)
		}
	}
	if p.loggedBy != never && p.timeout != 0 {
		// A payment that committed was still open when its last yes was sent.
		deadline, openAt := p.loggedBy.Add(p.timeout), p.pendingAt
		if q := p.logged(); q != nil && p.loggedBy < p.committedBy && p.committedBy != never {
			openAt = max(openAt, min(p.commitFrom(q), p.committedBy))
		}
		measure(deadline, openAt)
		if overrun := openAt.Sub(deadline); w.Stall > 0 && overrun > decideWithin+w.Stall {
			late = max(late, overrun)
		}
	}
	if late > 0 {
		w.paymentBreach(Decided, p, "still undecided %v after its deadline", late)
	}
}

func microseconds(us int64) instant { return instant(us * int64(time.Microsecond)) }
