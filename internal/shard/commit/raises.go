package commit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// From version 3, a hold and its raises are one obligation. It has one payee and one order, and pays its other credits once.
//
// From version 4, whatever a raise would pay to an account that its hold has nothing left for is judged as a new payment.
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
	hold := c.open.get(draw.Terms.Remittance.Hold())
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

func (p *Payment) captured() bool { return p.kin != nil && p.kin.taken != 0 && !p.Terms.Reservation() }

// paidCredits returns the other credits that were last paid out of a hold, or out of one that it has replaced.
func (p *Payment) paidCredits() []domain.Leg {
	switch {
	case p.kin == nil:
		return nil
	case p.captured() && len(p.Terms.Legs) > 2:
		return p.Terms.Credits()[1:]
	}
	return p.kin.paidCredits
}

// paidOut returns what has been captured of a hold, and of those that it has replaced.
func (p *Payment) paidOut() domain.PaidOut {
	switch {
	case p == nil || p.kin == nil:
		return domain.PaidOut{}
	case p.captured():
		return p.kin.paidOut.Plus(p.kin.taken, p.Terms.Credits()[1:])
	}
	return p.kin.paidOut
}

// raisedBy returns the hold that a raise is to replace. For any other payment it is nil.
func (c *Coordinator) raisedBy(p *Payment) *Payment {
	if c.Version < version.Third || !p.Terms.Authorisation() || !p.Terms.Remittance.Draw() {
		return nil
	}
	return c.drawnOn(p)
}

// confirmedBefore reports whether a draw went through in a time that a restore lost. That may have been in version 3, so version 4's rules must not stop it.
func (c *Coordinator) confirmedBefore(draw *Payment) bool {
	return c.findRecorded(lostDraw, draw.ID, new(call.RecordedDraw))
}

// unpaid returns the credits that a hold has left. After its first capture, that is only its payee's.
func (p *Payment) unpaid() []domain.Leg {
	credits := p.Terms.Credits()
	if p.captured() {
		credits = credits[:1]
		credits[0].Amount = -p.Terms.Payer().Amount - p.kin.taken
	}
	return credits
}

// redirects returns how much of what a raise takes from its hold would go to another account than the hold has it for.
func (c *Coordinator) redirects(hold, raise *Payment) int64 {
	if c.Version < version.Fourth || hold.Terms.Reservation() || c.confirmedBefore(raise) {
		return 0
	}
	var kept int64
	for _, credit := range hold.unpaid() {
		kept += min(credit.Amount, domain.Moved(raise.Terms.Legs, credit.Account))
	}
	return max(raise.kin.covered-kept, 0)
}

// checkRaise refuses terms that would not go on with a hold's obligation. A reservation has none.
func (c *Coordinator) checkRaise(hold, p *Payment) *domain.Problem {
	repeated := func(credit domain.Leg) bool {
		if c.Version >= version.Fourth && !hold.captured() && slices.Contains(hold.Terms.Legs, credit) { // the hold has it again, and unpaid
			return false
		}
		return slices.Contains(hold.paidCredits(), credit) && !c.owes(hold, p, credit)
	}
	switch {
	case hold.Terms.Reservation():
	case p.Terms.Payee() != hold.Terms.Payee():
		return domain.Refuse(domain.Malformed, "a raise of %s keeps its payee: make account %d the first credit, or void the hold and ask for a new one", hold.ID, hold.Terms.Payee())
	case slices.ContainsFunc(p.Terms.Credits()[1:], repeated):
		return domain.Refuse(domain.BadAmount, "a capture has paid the other credits of %s: leave them out, or give only the fee on what this raise adds", hold.ID)
	case len(p.Terms.Legs) == 2 && len(hold.Terms.Legs) > 2 && !hold.captured():
		return domain.Refuse(domain.BadAmount, "the other credits of %s have yet to be paid: give them in its raise too", hold.ID)
	}
	return nil
}

// owes reports whether all of a raise's credit is a fee that is required of its proposer, its signer or its account's owner.
// A hold from version 2 may not know who that is. Then a credit that is exactly some member's fee is let in, and is checked again before it is authorised.
func (c *Coordinator) owes(hold, p *Payment, credit domain.Leg) bool {
	debit, less := p.Terms.Payer(), p.Terms
	less.Legs = slices.Clone(less.Legs)
	less.Legs[slices.Index(less.Legs, credit)].Amount--
	short := func(t *domain.Terms, r *domain.Requirement) bool {
		before := c.paidBefore(hold, p, r)
		if fee, _ := r.FeeIn(debit.Currency); c.Version >= version.Fourth && c.paysAnew(hold, p, fee) != 0 { // which may bear a whole fee
			before = domain.FeePaid{}
		}
		why, _ := r.Unmet(t, before)
		return why.Account == credit.Account
	}
	members := []domain.MemberID{p.ID.Member(), debit.Signer.Member()}
	switch {
	case hold.Arrival > c.carriedOver:
		members = append(members, hold.kin.bound...)
	case c.Owns(debit.Account):
		members = append(members, c.OwnerOf(debit.Account))
	case p.prepared&^p.credits() != 0:
		members = append(members, p.kin.bound...)
	default:
		for _, r := range c.Requirements {
			if short(&less, r) && !short(&p.Terms, r) {
				return true
			}
		}
	}
	return slices.ContainsFunc(members, func(m domain.MemberID) bool { return c.Requirements[m] != nil && short(&less, c.Requirements[m]) })
}

func (c *Coordinator) noteBound(p *Payment, bound []domain.MemberID) {
	if len(bound) > 0 && p.Terms.Authorisation() && c.Version >= version.Third {
		p.kin = cmp.Or(p.kin, new(kin))
		p.kin.bound = slices.Clone(bound)
	}
}

// succeed passes a hold's obligation to the raise that has just been authorised.
func (c *Coordinator) succeed(hold, p *Payment) {
	p.kin.paidBefore = hold.paid() && !hold.Terms.Reservation()
	p.kin.paidCredits = hold.paidCredits()
	p.kin.paidOut = hold.paidOut()
	if c.Version >= version.Fourth && c.paysAnew(hold, p, domain.Fee{}) != 0 {
		p.kin.paidOut.Credits = nil // or a member that signs only the next raise could count them for the new recipient
	}
	if p.kin.once != nil {
		hold.kin.heir = new(p.ID)
	}
}

// strayDraw reports whether a draw must not go through, though all have agreed. A capture may have paid a raise's
// other credits meanwhile. One from before version 3 may also have outlasted its hold, or lack its order.
// One from before version 4 may redirect its hold's money, though no limit has judged that.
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
	return c.checkRaise(hold, p) != nil || c.redirects(hold, p) > p.kin.redirected || hold.once() != nil && p.kin.once == nil
}
