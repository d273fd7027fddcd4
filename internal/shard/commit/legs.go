package commit

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// This is how a participant prepares and ends one leg, with all that the leg counts towards: a hold, daily limits, a sale's refunds, or an order.

// A tab is what a part keeps if its debits have counted towards a limit, or have been drawn on.
type tab struct {
	// lent is how much of a hold's debit its draws have taken, or hold in its place.
	lent   int64
	counts []count
	shares []domain.AccountID // whose debits count towards their shares of a sale
}

func (t *tab) Fields(c *codec.Coder) {
	codec.Int(c, &t.lent)
	codec.Slice(c, &t.counts)
	codec.Uints(c, &t.shares)
}

func (p *part) openTab() *tab {
	if p.tab == nil {
		p.tab = new(tab)
	}
	return p.tab
}

// inLedger returns a leg as the ledger holds it.
func (p *part) inLedger(i int) domain.Leg {
	leg := p.Legs[i]
	if p.tab != nil && leg.Debit() {
		leg.Amount += p.tab.lent
	}
	return leg
}

// covered returns how much of a leg comes out of a hold.
func (p *part) covered(leg domain.Leg) int64 {
	if p.Origin == nil || !leg.Debit() {
		return 0
	}
	return p.Origin.Covered
}

// holdOn returns the part of a hold that has an account's money, or nil if the hold has ended.
func (s *Participant) holdOn(account domain.AccountID, id domain.PaymentID) *part {
	hold := s.parts.get(id)
	if own := s.coordinator.FindOpen(id); own != nil {
		hold = own.parts
	}
	for hold != nil && (hold.leg(account) < 0 || !hold.held.has(hold.leg(account))) {
		hold = hold.next
	}
	return hold
}

// lend frees some of a hold's money, for a draw to take in the same step. A negative amount is held again.
func (s *Participant) lend(hold *part, account domain.AccountID, amount int64) {
	i := hold.leg(account)
	s.ledger.Abort(hold.accounts[i], hold.inLedger(i))
	hold.openTab().lent += amount
	hold.accounts[i] = s.ledger.Restore(hold.inLedger(i))
	s.dirty.Touch(hold)
}

// prepareLeg takes nothing unless it returns OK.
func (s *Participant) prepareLeg(p *part, leg domain.Leg) (ledger.Ref, domain.Code) {
	var hold *part
	if p.covered(leg) != 0 {
		hold = s.holdOn(leg.Account, p.Origin.ID)
		if hold == nil {
			return 0, domain.NotHeld
		}
		s.lend(hold, leg.Account, p.covered(leg))
	}
	account, code := s.ledger.Prepare(leg)
	if code == domain.OK {
		if leg.Debit() {
			code = s.reserveDebit(p, account, leg, hold)
		} else if p.refunds() {
			code = s.ledger.ReserveRefund(p.purchase(leg), leg.Amount, p.Origin.Sale.Charged(leg.Account), p.Origin.Sale.Recounted(leg.Account))
		} else if once := p.onceOn(leg); once != nil {
			code = s.claimOrder(p, once)
		}
		if code != domain.OK {
			s.ledger.Abort(account, leg)
		}
	}
	if code != domain.OK && hold != nil {
		s.lend(hold, leg.Account, -p.covered(leg))
	}
	return account, code
}

// closeTab follows the end of a prepared leg, of which an amount was posted. It gives the rest back to the hold and the limits that it came from.
func (s *Participant) closeTab(p *part, i int, posted int64) {
	leg := p.Legs[i]
	if !leg.Debit() {
		if p.refunds() {
			s.ledger.EndRefund(p.purchase(leg), domain.Refund{ID: p.ID, Amount: leg.Amount}, posted != 0)
		}
		return
	}
	var hold *part
	if p.covered(leg) != 0 && posted == 0 {
		hold = s.holdOn(leg.Account, p.Origin.ID)
	}
	if hold != nil {
		s.lend(hold, leg.Account, -p.covered(leg))
	}
	if p.tab == nil {
		return
	}
	s.endShare(p, leg, posted != 0)
	s.giveBack(p, leg.Account, posted-p.inLedger(i).Amount, hold)
}

// postCertain posts a leg that was not prepared. A debit is a further capture's, and comes out of its hold.
func (s *Participant) postCertain(leg domain.Leg, cause *ledger.Cause) {
	if !leg.Debit() {
		s.ledger.Credit(leg, cause)
		return
	}
	hold := s.holdOn(leg.Account, *cause.Remittance.Purpose().DrawsOn)
	if hold == nil || leg.Amount < hold.inLedger(hold.leg(leg.Account)).Amount {
		panic(fmt.Sprintf("commit: payment %s captures %+v, which is not held", cause.Payment, leg))
	}
	s.ledger.Commit(hold.accounts[hold.leg(leg.Account)], leg, leg.Amount, cause)
	hold.openTab().lent -= leg.Amount
	if s.Version >= version.Third {
		hold.tab.trimCounts(-hold.inLedger(hold.leg(leg.Account)).Amount)
	}
	s.dirty.Touch(hold)
}
