package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// An ask is a call from a door, until it is answered.
type ask struct {
	timers.Timer // Due is when it must be answered
	door         domain.ServerID
	tag          uint64
	call         call.Call
	arrived      domain.LeaseTime
	read         bool // it waits for an entry, but is not in it
	answered     bool

	payment    *commit.Payment // that it is held for
	prev, next *ask            // held for the same payment, which thousands may be
}

// Each queue is shared out by member. A member that has its share is refused.
const (
	maxNewWork = 8192  // proposals and reads
	maxOldWork = 65536 // what finishes work already taken on
	retryAfter = 50 * time.Millisecond
)

// queues hold the asks that wait for an entry. Under overload, finishing
// payments and leases goes before starting more.
type queues struct{ old, new queue }

type queue struct {
	asks     []*ask
	byMember quota.Tally[domain.MemberID]
}

func (q *queues) len() int { return len(q.old.asks) + len(q.new.asks) }

func (q *queue) add(a *ask, capacity int) bool {
	if !q.byMember.Admits(a.call.Caller.Member(), capacity) {
		return false
	}
	q.byMember.Add(a.call.Caller.Member(), 1)
	q.asks = append(q.asks, a)
	return true
}

func (q *queues) take(limit int) []*ask {
	// New work keeps a quarter, so that no flood of the other kind can starve it.
	reserved := min(len(q.new.asks), limit/4)
	taken := q.old.take(make([]*ask, 0, min(limit, q.len())), limit-reserved)
	return q.new.take(taken, limit-len(taken))
}

func (q *queue) take(taken []*ask, limit int) []*ask {
	n := min(limit, len(q.asks))
	for _, a := range q.asks[:n] {
		q.byMember.Add(a.call.Caller.Member(), -1)
	}
	taken = append(taken, q.asks[:n]...)
	left := copy(q.asks, q.asks[n:])
	clear(q.asks[left:])
	q.asks = q.asks[:left]
	return taken
}

func (l *Leader) receiveAsk(door domain.ServerID, m *peer.Ask) {
	l.arrivals++
	a := &ask{door: door, tag: m.Tag, call: m.Call, arrived: l.now(), read: call.Reads(m.Call.Request)}
	a.Timer = timers.Timer{Due: a.arrived.Add(m.Hold), Arrival: l.arrivals}
	if problem := l.shard.Barred(a.call); problem != nil {
		l.reply(a, problem)
		return
	}
	switch r := a.call.Request.(type) {
	case *call.Pay:
		l.markCertain(r)
		l.enqueue(a, false)
	case *call.Vote:
		l.Tally.Messages++
		l.receiveVote(a, r)
	case *call.Await:
		l.receiveAwait(a, r)
	case *call.Release:
		holds := l.holds(a.call.Caller, r.Resource, r.Token, r.Ticket)
		l.enqueue(a, holds)
		l.handover = l.handover || holds && l.queueMoving()
	case *call.Renew:
		l.enqueue(a, l.holds(a.call.Caller, r.Resource, r.Token, 0))
	case *call.Upgrade:
		l.receiveUpgrade(a, r)
	default:
		l.enqueue(a, a.call.Caller.Operator() && !a.read)
	}
}

// receiveUpgrade lets a new version into the log only if every server in the cluster can follow.
func (l *Leader) receiveUpgrade(a *ask, r *call.Upgrade) {
	lacking := l.Network.Lacking(r.Version)
	if r.Version > max(l.version, l.Network.Version()) && len(lacking) > 0 {
		l.reply(a, domain.Refuse(domain.Busy, "servers %v are down, or their newest version is not %v: start the new release on them first", lacking, r.Version))
		return
	}
	l.enqueue(a, true)
}

// enqueue queues an ask for an entry. finishes must be earned: a liar can invent
// any number of votes and releases.
func (l *Leader) enqueue(a *ask, finishes bool) {
	if finishes && l.queues.old.add(a, maxOldWork) || l.queues.new.add(a, maxNewWork) {
		return
	}
	l.Tally.Shed++
	l.forgetVote(a)
	l.reply(a, domain.Shed(l.shard.Topology, l.shard.Self, retryAfter))
}

func (l *Leader) reply(a *ask, answer call.Answer) {
	if _, vote := a.call.Request.(*call.Vote); vote {
		l.Tally.Messages++
	}
	a.answered = true
	l.held.Stop(a)
	l.Network.Send(a.door, &peer.Reply{Tag: a.tag, Answer: answer})
}

// takeResult answers an ask, or holds it if it is about a payment.
func (l *Leader) takeResult(a *ask, result shard.Result) {
	l.forgetVote(a)
	if result.Payment != nil {
		l.holdForPayment(a, result.Payment)
		return
	}
	if r, ok := a.call.Request.(*call.Acquire); ok {
		l.heardFrom(keyOf(a, r.Resource, r.Ticket))
	}
	l.reply(a, result.Answer)
}

// read answers an ask whose entry has been applied.
func (l *Leader) read(a *ask) {
	switch r := a.call.Request.(type) {
	case *call.Vote:
		l.rereadVote(a, r)
	case *call.Await:
		l.rereadAwait(a, r)
	case *call.Statement, *call.Feed, *call.Inspect, *call.Get:
		l.readDear(a)
	default:
		l.takeResult(a, l.shard.Read(a.call))
		l.answerIfReady(a)
	}
}

// holdEnded answers an ask that has been held for as long as its door allows.
func (l *Leader) holdEnded(a *ask) {
	if r, ok := a.call.Request.(*call.Await); ok {
		l.answerAwait(a, keyOf(a, r.Resource, r.Ticket))
	} else {
		l.answerAboutPayment(a)
	}
}
