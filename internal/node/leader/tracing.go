package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// maxTraced bounds the open payments whose times are noted. When it is reached, each new one takes the place
// of another, in turn. So payments which stay open, as authorisations do, never keep new ones out.
const maxTraced = 1 << 15

// A tracer notes the times that package trace is told. All are on the Clock.
type tracer struct {
	// Invariant: this many followed payments are traced. Each is open, and was proposed under this leader.
	open    int
	hand    int            // the place of the last that had to make room
	message time.Duration  // when the one in hand reached this server
	acker   domain.ShardID // that sent the latest acknowledgement
	entry   passage        // of the one that is being applied
}

// A passage is a call's way through the log.
type passage struct{ arrived, proposed, replicated, applied time.Duration }

// milestones are one payment's times. Those that it has not had are zero.
type milestones struct {
	proposal, lastVote passage
	voter              domain.TerminalID
	preparing          []domain.ShardID // after the last of those two
	decided            time.Duration
}

func (l *Leader) beginTrace(one *followed) {
	t, places := &l.tracer, l.following.places
	for t.open >= maxTraced {
		t.hand = (t.hand + 1) % len(places)
		if places[t.hand].traced {
			l.endTrace(&places[t.hand])
		}
	}
	one.traced = true
	t.open++
}

func (l *Leader) endTrace(one *followed) {
	one.traced = false
	l.tracer.open--
	l.following.forgetIfIdle(one)
}

// NoteArrival says when the messages that follow reached this server. They may have waited since.
func (l *Leader) NoteArrival(at time.Duration) { l.tracer.message = at }

// NoteReplicated says that the oldest entry in flight is about to be applied.
func (l *Leader) NoteReplicated() {
	l.tracer.entry.replicated = l.Clock.Now()
	l.pace.applyingSince = l.now()
}

// traceEntry comes before an entry's results are taken.
func (l *Leader) traceEntry(r *round) {
	t := &l.tracer
	t.entry.proposed = time.Duration(r.entry.Lease) - l.offset
	t.entry.applied = l.moment
	for _, arrived := range r.batchArrivals {
		l.Trace.Observe(trace.OtherShard, t.entry.applied-arrived)
	}
}

// traceCall must see all of an entry's calls before any payment is delivered.
func (l *Leader) traceCall(a *ask, result shard.Result) {
	if result.Payment == nil {
		return
	}
	passed := l.tracer.entry
	passed.arrived = a.reached
	switch a.call.Request.(type) {
	case *call.Pay:
		if !result.Repeat {
			one := l.following.follow(result.Payment)
			one.milestones = milestones{proposal: passed, preparing: result.Payment.Preparing()}
			l.beginTrace(one)
		}
	case *call.Vote:
		if m := l.following.find(result.Payment); m != nil && m.traced && m.decided == 0 && passed.arrived >= m.lastVote.arrived {
			m.lastVote = passed
			m.voter = a.call.Caller
			m.preparing = result.Payment.Preparing()
		}
	}
}

func (l *Leader) traceDecision(p *commit.Payment) {
	if m := l.following.find(p); m != nil {
		m.decided = l.tracer.entry.applied
	}
}

// traceDelivery records a payment that every shard has applied, if it committed.
func (l *Leader) traceDelivery(p *commit.Payment) {
	one := l.following.find(p)
	if one == nil || !one.traced {
		return
	}
	if p.State == domain.Committed {
		l.record(p, &one.milestones)
	}
	l.endTrace(one)
}

func (l *Leader) record(p *commit.Payment, m *milestones) {
	traced := trace.Payment{ID: p.ID, Ended: l.moment, Voter: m.voter}
	reached := m.proposal.arrived
	spend := func(stage trace.Stage, until time.Duration) {
		if until > reached {
			traced.Stages[stage] = until - reached
			reached = until
		}
	}
	spend(trace.Queue, m.proposal.proposed)
	spend(trace.Log, m.proposal.replicated)
	spend(trace.Apply, m.proposal.applied)
	spend(trace.Voters, m.lastVote.arrived)
	spend(trace.VoteQueue, m.lastVote.proposed)
	spend(trace.VoteLog, m.lastVote.applied)
	spend(trace.Prepare, m.decided)
	if p.Settled == 0 { // otherwise it needed no other shard
		spend(trace.Deliver, l.tracer.message)
		spend(trace.Answer, traced.Ended)
	}
	traced.Stages[trace.Leader] = reached - m.proposal.arrived - traced.Stages[trace.Voters]

	l.Trace.Record(&traced, func() []domain.ShardID {
		if traced.Stages[trace.Prepare] > traced.Stages[trace.Deliver] {
			return m.preparing
		} else if traced.Stages[trace.Deliver] > 0 {
			return []domain.ShardID{l.tracer.acker}
		}
		return nil
	})
}
