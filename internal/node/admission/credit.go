package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// Credit is counted as cost is, in small payments.
const (
	// firstCredit is what a member may have unanswered at a door, or have had refused, before any of its callers waits.
	firstCredit = 4096
	// mostCredit is what it can save up by keeping calls under way that are then served.
	mostCredit = 4 * firstCredit
	// creditPerSecond is what a door gives back to all members together. So it bounds the work that a door does in vain.
	creditPerSecond = 60_000
	refillEvery     = time.Second / creditPerSecond
	// In an overload, no member gets more of that than if leastSharers were short. Otherwise one flood takes a fifth of a core at every door.
	leastSharers = 8
	// smallDebt is what a caller may owe and never wait, so that a flood does not stop its member's other terminals.
	smallDebt = 32
	// mostCharged keeps one window of the largest calls, if a leader refuses them, from stopping a polite caller for seconds.
	mostCharged = 8
	// mostOwed is what one caller can add to its member's debt until it has waited its turn. No one batch costs as much.
	mostOwed = 2 * mostCredit
)

// CreditCost returns what a request is charged.
func CreditCost(request call.Request) int { return min(Cost(request), mostCharged) }

// Credit decides when a door stops reading a member's callers. Each request is charged when it
// is read, and refunded when it is served. So useful work is not limited, and a flood costs the
// door what it is served and creditPerSecond more, however many callers and members make it.
type Credit struct {
	// Invariant: these are the accounts that are marked short, and every account below firstCredit is.
	short    []*Account
	refilled time.Duration
	// Overload is told of every mark.
	Overload Pressure
}

// An Account is one member's credit at one door. Its zero value is ready.
type Account struct {
	charged, paid int64 // ever; the balance is firstCredit + paid - charged
	short         bool
}

// A Debtor is one caller of a member.
type Debtor struct {
	Account *Account
	owes    int64 // since it last had to wait
	// Invariant (termination): queued is at most mostOwed. Otherwise: one caller is charged for something
	// huge; its member's other callers wait behind all of it.
	queued int   // what it has been charged while it had to wait, and the charge that began that
	turn   int64 // it waits until its account has paid so much, so a member's callers go on one at a time
}

// Charge is for requests that have been read, and reports whether the caller must now Wait.
func (c *Credit) Charge(d *Debtor, cost int, now time.Duration) (waits bool) {
	c.refill(now)
	a := d.Account
	if d.turn <= a.paid {
		d.queued = 0
	}
	cost = min(cost, mostOwed-d.queued)
	d.queued += cost
	c.charge(a, cost)
	d.owes += int64(cost)
	if a.charged-firstCredit > a.paid && d.owes > smallDebt {
		d.turn = a.charged - firstCredit
		d.owes = 0
	}
	return d.turn > a.paid
}

// ChargeSpare charges an account only if that leaves it half of its first credit, and reports whether it did.
func (c *Credit) ChargeSpare(a *Account, cost int, now time.Duration) bool {
	c.refill(now)
	if a.charged+int64(cost)-a.paid > firstCredit/2 {
		return false
	}
	c.charge(a, cost)
	return true
}

func (c *Credit) charge(a *Account, cost int) {
	a.charged += int64(cost)
	if a.charged > a.paid && !a.short {
		a.short = true
		c.short = append(c.short, a)
	}
}

// Refund is for a request that was served.
func (c *Credit) Refund(d *Debtor, cost int) {
	a := d.Account
	a.paid = min(a.paid+int64(cost), a.charged+mostCredit-firstCredit)
	d.owes = max(d.owes-int64(cost), 0)
}

// Wait returns how long a caller has yet to wait, if nothing is refunded and no other member runs short.
func (c *Credit) Wait(d *Debtor, now time.Duration) time.Duration {
	c.refill(now)
	return time.Duration(max(d.turn-d.Account.paid, 0)) * time.Duration(c.sharers(now)) * refillEvery
}

func (c *Credit) sharers(now time.Duration) int {
	if c.Overload.holds(now) {
		return max(len(c.short), leastSharers)
	}
	return max(len(c.short), 1)
}

// refill shares out what has come due, equally between the accounts that need it.
func (c *Credit) refill(now time.Duration) {
	due := int64((now - c.refilled) / refillEvery)
	sharers := int64(c.sharers(now))
	if due < sharers {
		return
	}
	c.refilled += time.Duration(due) * refillEvery
	due = due * int64(len(c.short)) / sharers
	slices.SortFunc(c.short, func(a, b *Account) int { return cmp.Compare(a.charged-a.paid, b.charged-b.paid) })
	for i, a := range c.short {
		given := min(due/int64(len(c.short)-i), max(a.charged-a.paid, 0))
		a.paid += given
		due -= given
		a.short = a.charged > a.paid
	}
	c.short = slices.DeleteFunc(c.short, func(a *Account) bool { return !a.short })
}
