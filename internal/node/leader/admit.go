package leader

import (
	"cmp"
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// This file tells the queue what each call costs, and who pays.

// strayVoteCost is the price of a vote that no open payment awaits, since its payment is then sought on the disk.
const strayVoteCost = 4

// enqueue queues an ask for an entry, at its caller's expense.
func (l *Leader) enqueue(a *ask, class call.Class) { l.enqueueFor(a.call.Caller.Member(), a, class) }

func (l *Leader) enqueueFor(member domain.MemberID, a *ask, class call.Class) {
	a.guest = member != a.call.Caller.Member()
	cost, now := l.cost(a.call)*l.endingPrice(a), l.moment
	if _, vote := a.call.Request.(*call.Vote); vote && class == call.Other {
		cost *= strayVoteCost
	}
	a.cost = int32(cost)
	var queued bool
	switch {
	case a.call.Class() != call.Control:
		l.memberCalledAt = now
		l.queue.ReadRate = operatorReadRate
		queued = l.queue.Add(a, admission.Work{Member: member, Class: class, Cost: cost}, now)
	case a.read:
		if now-l.memberCalledAt > membersGoneAfter {
			l.queue.ReadRate = loneReadRate
		}
		queued = l.queue.AddRead(a, a.call.Caller, cost, now)
	case len(l.inFlight) >= mostInFlight: // nothing leaves the queue, and an operator's changes have no share of it to fill
		l.turnAway(a, l.stalled())
		return
	default:
		queued = l.queue.Add(a, admission.Work{Class: call.Control, Cost: cost}, now)
	}
	if !queued {
		l.shed(a)
	}
}

// enqueueWithDeposit is enqueue for a call that may leave bytes on the disk.
func (l *Leader) enqueueWithDeposit(a *ask, class call.Class) {
	if bytes := depositFor(a.call); bytes > 0 {
		wait := l.queue.Deposit(a.call.Caller, a.call.Gateway, bytes, l.moment)
		if wait > 0 {
			l.Tally.OverBudget++
			l.forgetClaim(a)
			a.marked = true
			l.reply(a, &domain.Problem{Reason: domain.Quota, RetryAfter: min(max(wait, admission.RetryAfter), 3*time.Second),
				Message: "too many of your payments, or your member's, are open or have aborted lately: wait, or ask an operator for a larger budget"})
			return
		}
		a.deposit = int32(bytes)
	}
	l.enqueue(a, class)
}

func (l *Leader) shed(a *ask) {
	l.Tally.Shed++
	a.marked = true
	l.turnAway(a, &domain.Problem{Reason: domain.Overloaded, RetryAfter: admission.RetryAfter,
		Message: "your member has its share of this shard: wait, then ask again"})
}

// turnAway refuses an ask that will not be logged.
func (l *Leader) turnAway(a *ask, problem *domain.Problem) {
	l.forgetClaim(a)
	l.returnDeposit(a)
	l.reply(a, problem)
}

func (l *Leader) returnDeposit(a *ask) {
	if a.deposit > 0 {
		l.queue.Return(a.call.Caller, int(a.deposit))
	}
}

// Resign ends the term. It gives back the deposits of the calls that have not been applied, since the
// ledger outlasts it, and takes them again for any that the next leader logs.
func (l *Leader) Resign() {
	l.queue.Take(l.Clock.Now()+time.Hour, math.MaxInt, func(a *ask, _ admission.Verdict) { l.returnDeposit(a) })
	for _, r := range l.inFlight {
		for _, a := range r.asks {
			l.returnDeposit(a)
		}
	}
}

func (l *Leader) settleDeposit(a *ask, result shard.Result) {
	if a.deposit != 0 {
		kept := settle(l.queue.Ledger, a.call, int(a.deposit), result)
		l.meter.Add(a.call.Caller, admission.KeptBytes, kept)
	}
}

// paysForGrowth reports whether a request pays only for the bytes that it adds, and is paid for those that it removes.
func paysForGrowth(request call.Request) bool {
	switch request.(type) {
	case *call.Put, *call.DeclarePool, *call.DeletePool:
		return true
	}
	return false
}

// payer returns who is charged for an ask's work. An invited vote is its proposer's doing.
func payer(a *ask) domain.TerminalID { return cmp.Or(a.inviter, a.call.Caller) }

// Rates returns what members and terminals have lately cost this leader.
func (l *Leader) Rates() []admission.Rate { return l.meter.Rates(l.Clock.Now()) }

// rowBytes is about what a row takes before its contents: its key, and its times.
const rowBytes = 64

// paymentBytes counts the terms once for each party, since each voter is sent them.
func paymentBytes(t *domain.Terms) int {
	bytes := rowBytes + 14*len(t.Legs) + 6*len(t.Voters) + len(t.Memo) + len(t.Details) + len(t.Remittance)
	for _, fence := range t.Fences {
		bytes += 16 + len(fence.Resource.Name)
	}
	return bytes * (1 + admission.VotersAtMost(t))
}

const (
	// historyCost is that of a call which a replica must answer from its disk, or from the archive.
	historyCost = 8
	// searchCost is that of a look at up to a thousand pages of indexes.
	searchCost = 128
	// postingsPerCost is how many postings of a feed cost as much as a small payment.
	postingsPerCost = 8
	// maxCounted bounds the postings that a leader looks at to see how many a feed will return.
	maxCounted = 1024
	// surveyedPerCost is how many leases or open payments a survey looks at for the cost of a small payment.
	surveyedPerCost = 16
	// operatorReadRate is what all operators' reads may cost a leader in a second. Once no member has called for membersGoneAfter, it is loneReadRate.
	operatorReadRate, loneReadRate = 50_000, 500_000
	membersGoneAfter               = time.Second
)

// cost adds what only the shard knows to a call's cost.
func (l *Leader) cost(c call.Call) int {
	if l.shard.InHistory(c.Request) {
		return max(historyCost, admission.Cost(c.Request))
	}
	if r, ok := c.Request.(*call.Feed); ok {
		return l.feedCost(c.Caller.Member(), r)
	}
	if r, ok := c.Request.(*call.DeletePool); ok {
		return admission.Cost(r) + l.shard.Leases.FilledSlots(r.Resource)
	}
	if r, ok := c.Request.(*call.Survey); ok {
		surveyed, _ := l.shard.Leases.Count()
		if r.AuthorisedBy != 0 {
			surveyed += l.shard.Coordinator.Open()
		}
		return admission.Cost(r) + surveyed/surveyedPerCost
	}
	if r, ok := c.Request.(*call.Pay); ok && crowded(r) {
		return (admission.Cost(r) + admission.InvitationsCost(&r.Terms)) * l.linkPrice(&r.Terms)
	} else if ok {
		return admission.Cost(r) * l.linkPrice(&r.Terms)
	}
	return admission.Cost(c.Request)
}

// endingPrice is the price of the links down which a vote or a cancel may send prepares or a decision. For any other ask it is 1.
func (l *Leader) endingPrice(a *ask) int {
	var p *commit.Payment
	switch r := a.call.Request.(type) {
	case *call.Vote:
		p = l.shard.Coordinator.FindOpen(r.ID)
	case *call.Cancel:
		p = l.shard.Coordinator.FindOpen(r.ID)
	}
	if p == nil || a.read {
		return 1
	}
	return l.linkPrice(&p.Terms)
}

// reprice looks at the links again when an ask's turn comes. Otherwise a burst that was queued while they were empty would fill them cheaply.
func (l *Leader) reprice(a *ask) int {
	if !l.outlook.backedUp {
		return 0
	}
	switch a.call.Request.(type) {
	case *call.Pay, *call.Vote, *call.Cancel:
		a.cost = max(a.cost, int32(l.cost(a.call)*l.endingPrice(a)))
	}
	return int(a.cost)
}

// feedCost charges a member that keeps up for the postings that it will get, and any other for a full page.
func (l *Leader) feedCost(member domain.MemberID, r *call.Feed) int {
	if r.Search.Reference != "" {
		return searchCost + r.Limit/postingsPerCost
	}
	recent := l.shard.Ledger.Recent()
	_, after := domain.SplitCursor(r.Cursor)
	cursor := min(after, recent.Count)
	if cursor+1 < recent.First() || recent.Count-cursor > maxCounted {
		return historyCost + r.Limit/postingsPerCost
	}
	return 1 + min(recent.CountAfter(cursor, member), r.Limit)/postingsPerCost
}
