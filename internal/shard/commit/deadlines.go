package commit

import (
	"math/bits"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Overdue returns how long before a lease time a payment's deadline passed.
func (c *Coordinator) Overdue(p *Payment, now domain.LeaseTime) time.Duration {
	return c.clock.Sub(p.Due) + now.Sub(c.Now.Lease)
}

// Expire aborts at most limit overdue payments, so that a great many falling
// due together do not stall the live ones.
func (c *Coordinator) Expire(limit int) {
	due := c.deadlines.takeDue(c.batch[:0], c.clock, c.timedOut, limit)
	c.forEach(due, c.expireIfDue)
}

func (c *Coordinator) expireIfDue(p *Payment) {
	if p.Final() || !c.timedOut(p) {
		return
	}
	if c.parked(p) {
		c.deadlines.Set(p, c.clock.Add(parkedFor))
		c.dirty.Touch(p)
		return
	}
	why := domain.Outcome{Reason: domain.TimedOut}
	excused := p.Yes
	if p.Terms.Authorisation() && p.State == domain.Pending { // its payee could not yet have captured it
		excused |= proposerBit
	}
	if silent := bits.TrailingZeros32(^excused); silent < len(p.Parties()) {
		why.Culprit = p.Parties()[silent]
	}
	c.abort(p, why)
}

// NextDue returns the lease time of the nearest deadline, if there is one. A closing that has yet to be answered is due now.
func (c *Coordinator) NextDue() (domain.LeaseTime, bool) {
	if len(c.clearing.unanswered) > 0 {
		return c.Now.Lease, true
	}
	if p, ok := c.deadlines.First(); ok {
		return c.Now.Lease.Add(c.timesOutAt(p).Sub(c.clock)), true
	}
	return 0, false
}

// Urgent returns up to limit undecided payments, nearest deadline first.
func (c *Coordinator) Urgent(limit int) []*Payment {
	var urgent []*Payment
	for p, ok := c.deadlines.First(); ok && len(urgent) < limit; p, ok = c.deadlines.First() {
		c.deadlines.Stop(p)
		urgent = append(urgent, p)
	}
	for _, p := range urgent { // which leaves the order as it was
		c.deadlines.Set(p, p.Due)
	}
	return urgent
}
