package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// maxTraced bounds the open payments whose times are noted. When it is reached, the older half is
// forgotten, so that payments which stay open, as authorisations do, never keep new ones out.
const maxTraced = 1 << 15

// A tracer notes the times that package trace is told. All are on the Clock.
type tracer struct {
	// Invariant: each is open, was proposed under this leader, and is removed when it is delivered.
	open, older map[*commit.Payment]*milestones
	message     time.Duration  // when the one in hand reached this server
	acker       domain.ShardID // that sent the latest acknowledgement
	entry       passage        // of the one that is being applied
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

func (t *tracer) begin(p *commit.Payment, m *milestones) {
	if len(t.open) >= maxTraced/2 {
		t.older = t.open
		t.open = map[*commit.Payment]*milestones{}
	}
	t.open[p] = m
}

func (t *tracer) find(p *commit.Payment) *milestones {
	if m := t.open[p]; m != nil {
		return m
	}
	return t.older[p]
}

// NoteArrival says when the messages that follow reached this server. They may have waited since.
func (l *Leader) NoteArrival(at time.Duration) { l.tracer.message = at }

// NoteReplicated says that the oldest entry in flight is about to be applied.
func (l *Leader) NoteReplicated() {
	l.tracer.entry.replicated = l.Clock.Now()
	l.pace.applyingSince = l.now()
}

// traceEntry must see an entry's results before any payment is delivered.
func (l *Leader) traceEntry(r *round, results []shard.Result) {
	t := &l.tracer
	t.entry.proposed = time.Duration(r.entry.Lease) - l.offset
	t.entry.applied = l.Clock.Now()
	for i, a := range r.asks {
		t.noteCall(a, results[i])
	}
	for _, p := range l.shard.Coordinator.Decided {
		if m := t.find(p); m != nil {
			m.decided = t.entry.applied
		}
	}
	for _, arrived := range r.batchArrivals {
		l.Trace.Observe(trace.OtherShard, t.entry.applied-arrived)
	}
}

func (t *tracer) noteCall(a *ask, result shard.Result) {
	passed := t.entry
	passed.arrived = a.reached
	switch a.call.Request.(type) {
	case *call.Pay:
		if result.Payment != nil && !result.Repeat {
			t.begin(result.Payment, &milestones{proposal: passed, preparing: result.Payment.Preparing()})
		}
	case *call.Vote:
		if m := t.find(result.Payment); m != nil && m.decided == 0 && passed.arrived >= m.lastVote.arrived {
			m.lastVote = passed
			m.voter = a.call.Caller
			m.preparing = result.Payment.Preparing()
		}
	}
}

// traceDelivery records a payment that every shard has applied, if it committed.
func (l *Leader) traceDelivery(p *commit.Payment) {
	m := l.tracer.find(p)
	delete(l.tracer.open, p)
	delete(l.tracer.older, p)
	if m == nil || p.State != domain.Committed {
		return
	}
	traced := trace.Payment{ID: p.ID, Ended: l.Clock.Now(), Voter: m.voter}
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
