package commit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// From version 3, a hold and its raises are one obligation. It has one payee and one order, and pays its other credits once.
//
// Invariant (holds): no draw is undecided once its hold has ended, and a hold has one pending raise at most.

// undecidedDraws are a hold's. They follow from the open payments, so they are not saved.
type undecidedDraws struct {
	all    map[*Payment]bool
	raises int
}

func (d *undecidedDraws) add(p *Payment) {
	if d.all == nil {
		d.all = map[*Payment]bool{}
	}
	d.all[p] = true
	if p.Terms.Authorisation() {
		d.raises++
	}
}

func (d *undecidedDraws) remove(p *Payment) {
	delete(d.all, p)
	if p.Terms.Authorisation() {
		d.raises--
	}
}

// drawing reports whether a payment has claimed part of a hold, and is neither decided nor authorised.
func (p *Payment) drawing() bool { return p.kin != nil && p.kin.covered != 0 }

// drawnOn returns a draw's hold, or nil if that has ended.
func (c *Coordinator) drawnOn(draw *Payment) *Payment {
	hold := c.open.get(*draw.Terms.Remittance.Purpose().DrawsOn)
	if hold == nil || hold.Final() {
		return nil
	}
	return hold
}

// listDraws follows the loading of the open payments.
func (c *Coordinator) listDraws() {
	for p := range c.open.all() {
		if p.drawing() && c.drawnOn(p) != nil {
			c.drawnOn(p).kin.draws.add(p)
		}
	}
}

// abortDraws comes before a hold's end, so their money is back in the hold when that is freed.
func (c *Coordinator) abortDraws(hold *Payment) {
	if hold.kin == nil || c.Version < version.Third {
		return
	}
	byArrival := func(a, b *Payment) int { return cmp.Compare(a.Arrival, b.Arrival) }
	for _, p := range slices.SortedFunc(maps.Keys(hold.kin.draws.all), byArrival) {
		c.abortAsNotHeld(p)
	}
}

func (c *Coordinator) abortAsNotHeld(p *Payment) {
	c.abort(p, domain.Outcome{Reason: domain.NotHeld, Account: p.Terms.Payer().Account})
}

func (c *Coordinator) beingRaised(hold *Payment) bool {
	return c.Version >= version.Third && hold.kin != nil && hold.kin.draws.raises > 0
}

// paid reports whether money has moved out of a hold, or out of one that it has replaced.
func (p *Payment) paid() bool { return p.kin != nil && (p.kin.taken != 0 || p.kin.paidBefore) }

// checkRaise refuses terms that would not go on with a hold's obligation. A reservation has none.
func (p *Payment) checkRaise(raise *domain.Terms) *domain.Problem {
	switch others := len(raise.Legs) > 2; {
	case p.Terms.Reservation():
	case raise.Payee() != p.Terms.Payee():
		return domain.Refuse(domain.Malformed, "a raise of %s keeps its payee: make account %d the first credit, or void the hold and ask for a new one", p.ID, p.Terms.Payee())
	case others && p.paid():
		return domain.Refuse(domain.BadAmount, "part of %s has been captured, and its other credits are paid only once: credit only its payee", p.ID)
	case !others && !p.paid() && len(p.Terms.Legs) > 2:
		return domain.Refuse(domain.BadAmount, "the other credits of %s have yet to be paid: give them in its raise too", p.ID)
	}
	return nil
}

// succeed passes a hold's obligation to the raise that has just been authorised.
func (p *Payment) succeed(hold *Payment) {
	p.kin.paidBefore = hold.paid() && !hold.Terms.Reservation()
	if p.kin.once != nil {
		hold.kin.heir = new(p.ID)
	}
}

// strayDraw reports whether a draw must not go through, though all have agreed. A capture may have paid a raise's
// other credits meanwhile. One from before version 3 may also have outlasted its hold, or lack its order.
func (c *Coordinator) strayDraw(p *Payment) bool {
	if !p.drawing() || c.Version < version.Third {
		return false
	}
	hold := c.drawnOn(p)
	switch {
	case hold == nil:
		return true
	case !p.Terms.Authorisation() || hold.Terms.Reservation():
		return false
	}
	return hold.checkRaise(&p.Terms) != nil || hold.once() != nil && p.kin.once == nil
}
