package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A hold is a payment that is authorised. A draw is a payment of the same member whose debit comes out of a hold.
// It has the hold's anchor, so one log orders the draws, the hold's capture and its deadline, and one link carries them to the payer.
//
//   - A further capture pays an authorisation's own credits. It has the yeses that the hold was given, and commits at once.
//   - A draw on a reservation pays anyone. It is signed, prepared and judged as any payment is, but cannot lack funds.
//   - A raise is itself an authorisation, and needs every yes again. Once it is authorised it replaces the hold. If it aborts, the hold stands.
//
// A hold that has been drawn on never commits, so the audit need know nothing of its draws. Its record has their total, or its abort would seem to deny them.

// noteDrawn follows the decision on a payment that has kin.
func (p *Payment) noteDrawn() {
	if p.State == domain.Aborted && p.Terms.Authorisation() {
		p.drawn = p.kin.paidOut.Plus(p.kin.taken, nil).Debit
	}
}

// undrawn returns how much a hold has left for draws.
func (p *Payment) undrawn() int64 {
	if p.kin == nil {
		return -p.Terms.Payer().Amount
	}
	return -p.Terms.Payer().Amount - p.kin.taken - p.kin.claimed
}

// holdOf returns the hold that some terms draw on, or nil if that is not authorised now.
func (c *Coordinator) holdOf(draw *domain.Terms) *Payment {
	hold := c.open.get(draw.Remittance.Hold())
	if hold == nil || hold.State != domain.Authorised || c.timedOut(hold) {
		return nil
	}
	return hold
}

// Captures reports whether a payment with these terms would be a further capture, and so invite nobody.
func (c *Coordinator) Captures(t *domain.Terms) bool {
	if !t.Remittance.Draw() || t.Authorisation() {
		return false
	}
	hold := c.holdOf(t)
	return hold != nil && !hold.Terms.Reservation()
}

// waitsForNobody reports whether a payment with these terms is a draw that will be decided as it is proposed, so that its vote timeout means nothing.
func (c *Coordinator) waitsForNobody(t *domain.Terms) bool {
	return c.Version >= version.Third && t.Remittance.Draw() && (c.holdOf(t) == nil || c.Captures(t))
}

// lentVotes returns the yeses that a further capture has from its hold, and that nobody cast on it. No other draw that has voters commits as it is proposed.
func (c *Coordinator) lentVotes(p *Payment) uint32 {
	if c.Version >= version.Third && p.State == domain.Committed && p.Decided == p.Proposed && p.Terms.Remittance.Draw() {
		return p.Yes &^ proposerBit
	}
	return 0
}

func (c *Coordinator) admitDraw(p *Payment) *domain.Problem {
	if problem := c.checkAsRecorded(p); problem != nil {
		return problem
	}
	hold := c.holdOf(&p.Terms)
	if hold == nil {
		if early := c.open.get(*p.Terms.Remittance.Purpose().DrawsOn); early != nil && early.State == domain.Pending {
			return domain.Refuse(domain.Busy, "payment %s is not authorised yet: wait until it is, and then draw on it", early.ID)
		}
		return nil
	}
	held, debit := hold.Terms.Payer(), p.Terms.Payer()
	switch {
	case c.uncheckedRefund(hold):
		return cannotCaptureRefund(hold)
	case debit.Account != held.Account || debit.Currency != held.Currency:
		return domain.Refuse(domain.Malformed, "payment %s holds %s of account %d: debit that", hold.ID, held.Currency, held.Account)
	case p.Terms.Authorisation() && c.Version >= version.Third:
		return cmp.Or(c.checkDrawer(hold, p), c.checkRaise(hold, p))
	case !c.Captures(&p.Terms):
		return nil
	case debit.Signer != held.Signer || !slices.Equal(p.Terms.Voters, hold.Terms.Voters) || p.Terms.VoteLater:
		return domain.Refuse(domain.Malformed, "a further capture of %s asks for no new vote: give it the same signer and voters, and do not vote later", hold.ID)
	case !hold.creditedBy(p.Terms.Credits()):
		return domain.Refuse(domain.BadAmount, "a further capture of %s credits its payee, and only the first also pays its other credits, in full: read the hold again", hold.ID)
	}
	if problem := c.checkStandIn(hold, p.Terms.Proposer, true); problem != nil || -debit.Amount >= hold.undrawn() {
		return problem
	}
	return c.checkDrawer(hold, p)
}

// checkDrawer judges the proposer of a raise, or of a further capture that leaves something.
func (c *Coordinator) checkDrawer(hold, p *Payment) *domain.Problem {
	if c.confirmedBefore(p) {
		return nil
	}
	return c.checkGivingUp(hold, p.Terms.Proposer)
}

// creditedBy reports whether a further capture has the right credits.
// Otherwise: the payee captures everything for itself, in parts, and then voids the fee.
func (p *Payment) creditedBy(credits []domain.Leg) bool {
	fixed := p.Terms.Credits()[1:]
	if p.kin != nil && p.kin.taken != 0 {
		fixed = nil
	}
	return credits[0].Account == p.Terms.Payee() && slices.Equal(credits[1:], fixed)
}

// draw claims a new payment's share of its hold, or aborts it. A further capture commits.
func (c *Coordinator) draw(p *Payment) {
	hold, debit := c.holdOf(&p.Terms), p.Terms.Payer()
	if hold == nil || c.endedFor(hold, p.ID) || hold.undrawn() == 0 || hold.undrawn() < -debit.Amount && !p.Terms.Authorisation() || p.Terms.Authorisation() && c.beingRaised(hold) {
		c.abortAsNotHeld(p)
		return
	}
	p.kin = &kin{covered: min(-debit.Amount, hold.undrawn())}
	if p.Terms.Authorisation() && c.Version >= version.Third {
		p.kin.once = hold.once()
		p.kin.redirected = c.redirects(hold, p)
	}
	hold.kin = cmp.Or(hold.kin, new(kin))
	hold.kin.claimed += p.kin.covered
	hold.kin.draws.add(p)
	c.dirty.Touch(hold)
	if c.Captures(&p.Terms) {
		// Invariant (atomicity): every leg is certain, since the hold has one prepared on each of these accounts, and its end follows this decision down each link.
		p.certain = p.allItems()
		p.Yes = 1<<len(p.Parties()) - 1
		p.castBy = hold.castBy
		c.decide(p, domain.Outcome{State: domain.Committed})
	}
}

// endDraw tells a payment's hold, if it has one, that the payment has been decided or authorised.
func (c *Coordinator) endDraw(p *Payment) {
	if !p.drawing() {
		return
	}
	covered := p.kin.covered
	p.kin.covered = 0
	hold := c.drawnOn(p)
	if hold == nil {
		return
	}
	if p.State == domain.Authorised && c.Version >= version.Third {
		c.succeed(hold, p)
		p.kin.traced = c.Version >= version.Fourth && !c.untraced(hold)
	}
	hold.kin.draws.remove(p)
	hold.kin.claimed -= covered
	if p.State != domain.Aborted {
		hold.kin.taken += covered
	}
	c.dirty.Touch(hold)
	if p.State == domain.Authorised || hold.kin.taken == -hold.Terms.Payer().Amount || c.wasLastRecorded(hold, p.ID) {
		c.steps = append(c.steps, step{kind: drawnStep, payment: hold}) // after the step that takes the debit from it
	}
}

func (c *Coordinator) endDrawnHold(hold *Payment) {
	var ended call.RecordedAbort
	switch {
	case hold.Final():
	case c.findRecorded(endedHold, hold.ID, &ended):
		c.decide(hold, ended.Outcome())
	default:
		c.abort(hold, domain.Outcome{Reason: domain.Drawn})
	}
}

// checkUndrawn refuses to capture a hold under its own id, if that would take money which its draws have.
func (p *Payment) checkUndrawn() *domain.Problem {
	switch {
	case p.Final():
	case p.Terms.Reservation():
		return domain.Refuse(domain.NotPermitted, "payment %s is a reservation, and has no payee: draw on it, or void it", p.ID)
	case p.kin == nil:
	case p.kin.taken != 0:
		return domain.Refuse(domain.IDReused, "part of authorisation %s has been captured: give the next capture an id of its own, or void the rest", p.ID)
	case p.kin.claimed != 0:
		return domain.Refuse(domain.Busy, "authorisation %s is being raised: wait for that, or cancel it", p.ID)
	}
	return nil
}
