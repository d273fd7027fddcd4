package admission

import (
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/intmap"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// An aborted payment is kept for ever, on every replica, and costs its proposer nothing. So a call that
// may leave bytes behind pays a deposit, for its caller and for its member. The deposit comes back, with
// interest, if the call proves useful. A caller that commits is therefore not limited here, and one that
// commits nothing is held to its budget.

const (
	// savedFor is how much of its budget for deposits a caller can save up by waiting.
	savedFor = 20 * time.Second
	// mostEarned is how many times that it can save up by committing. That
	// carries a busy caller through an outage in which its deposits are stuck.
	mostEarned = 16
	// interest is one part in so many. A caller can go on at any rate while one in five of its payments aborts.
	interest = 4
)

// Budgets say what members may use. They may change at any time.
type Budgets interface {
	Of(domain.MemberID) domain.Budget
	Total() domain.TotalBudget
}

// Unlimited is for a queue that comes before the one with the budgets.
type Unlimited struct{}

func (Unlimited) Of(domain.MemberID) domain.Budget {
	return domain.Budget{Payments: math.MaxInt32, OtherWork: math.MaxInt32}
}
func (Unlimited) Total() domain.TotalBudget { return domain.TotalBudget{OtherWork: math.MaxInt32} }

// A Ledger keeps the accounts that deposits are paid from.
type Ledger struct {
	budgets Budgets
	byOwner intmap.Map[domain.MemberID, *account]
	// A caller that has been idle for savedFor is as good as new, and is forgotten:
	// every savedFor, older is dropped and newer takes its place.
	newer, older intmap.Map[domain.TerminalID, *depositor]
	agedAt       time.Duration

	spenders  int // members that have used over half of their savings, and so share the total
	countedAt time.Duration
	pardons   uint32 // see ForgiveDebts

	// Rates are worked out once for each caller at each moment that the ledger is told of.
	moment time.Duration
}

type account struct {
	saved   ratelimit.Bucket
	earned  int
	pardons uint32 // that it has had
}

// A depositor is a caller's account, and the way to its member's.
type depositor struct {
	account
	member           *account
	gateway          bool
	rate, memberRate int // zero until they are worked out
	ratedAt          time.Duration
}

// NewLedger returns a ledger in which nothing has been spent.
func NewLedger(budgets Budgets) *Ledger { return &Ledger{budgets: budgets} }

// Deposit takes bytes from a caller and its member. If either is short, it takes nothing and says for how long.
func (l *Ledger) Deposit(caller domain.TerminalID, gateway bool, bytes int, now time.Duration) (wait time.Duration) {
	own := l.payer(caller, gateway, now)
	own.pardon(l.pardons, now)
	own.member.pardon(l.pardons, now)
	wait = max(own.short(bytes, now), own.member.short(bytes, now))
	if wait == 0 {
		own.pay(bytes, own.rate, now)
		own.member.pay(bytes, own.memberRate, now)
	}
	return wait
}

// Record takes a deposit that another replica allowed while it led. It leaves no debt, since a log that is replayed seems to come all at once.
func (l *Ledger) Record(caller domain.TerminalID, gateway bool, bytes int, now time.Duration) {
	own := l.payer(caller, gateway, now)
	own.pay(bytes, own.rate, now)
	own.member.pay(bytes, own.memberRate, now)
	own.saved.Forgive(now, savedFor)
	own.member.saved.Forgive(now, savedFor)
}

// Return gives a deposit back, because its call was refused through no fault of its caller's.
func (l *Ledger) Return(caller domain.TerminalID, bytes int) {
	own := l.find(caller)
	l.rate(own, caller, own.gateway)
	own.earn(bytes, own.rate)
	own.member.earn(bytes, own.memberRate)
}

// Reward gives a deposit back with interest, because its call was useful.
func (l *Ledger) Reward(caller domain.TerminalID, bytes int) { l.Return(caller, bytes+bytes/interest) }

// short allows one deposit of any size while there is no debt, so that no budget makes a call impossible.
func (a *account) short(bytes int, now time.Duration) time.Duration {
	if a.earned >= bytes {
		return 0
	}
	return a.saved.Wait(now, savedFor)
}

func (a *account) pay(bytes, rate int, now time.Duration) {
	if a.earned >= bytes {
		a.earned -= bytes
	} else {
		a.saved.Charge(now, ratelimit.Cost(bytes, rate))
	}
}

func (a *account) earn(bytes, rate int) {
	a.earned = min(a.earned+bytes, mostEarned*rate*int(savedFor/time.Second))
}

// find returns a caller's record, whose rates may be out of date.
func (l *Ledger) find(caller domain.TerminalID) *depositor {
	if own := l.newer.Get(caller); own != nil {
		return own
	}
	own := l.older.Get(caller)
	if own == nil {
		member := l.byOwner.At(caller.Member())
		if *member == nil {
			*member = new(account)
		}
		own = &depositor{member: *member}
	}
	*l.newer.At(caller) = own
	return own
}

func (l *Ledger) rate(own *depositor, caller domain.TerminalID, gateway bool) {
	if own.rate != 0 && own.ratedAt == l.moment && own.gateway == gateway {
		return
	}
	budget := l.budgets.Of(caller.Member())
	own.ratedAt = l.moment
	own.gateway = gateway
	own.memberRate = shareOf(l.budgets.Total().KeptBytes, l.spenders, budget.KeptBytes)
	own.rate = budget.TerminalKeptBytes
	if gateway {
		own.rate = budget.GatewayKeptBytes
	}
}

// payer returns the record of a caller that is about to pay.
func (l *Ledger) payer(caller domain.TerminalID, gateway bool, now time.Duration) *depositor {
	l.age(now)
	own := l.find(caller)
	l.rate(own, caller, gateway)
	return own
}

func (l *Ledger) age(now time.Duration) {
	l.moment = now
	if now-l.agedAt >= savedFor {
		l.newer, l.older = l.older, l.newer
		l.newer.Clear()
		l.agedAt = now
	}
	if now-l.countedAt < time.Second {
		return
	}
	l.spenders = 0
	l.countedAt = now
	for _, member := range l.byOwner.All() {
		if member.saved.Used(now) > savedFor/2 {
			l.spenders++
		}
	}
}
