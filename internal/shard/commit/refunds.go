package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// A refund takes money from accounts that a sale paid, and gives it to accounts that the sale charged. The door finds the sale.
// The shard of each account that is paid back keeps its total, so a refund's credits are always prepared, and they come last.
//
// Invariant (refunds): a sale's payers are looked at only once every party has said yes, and every debit is held. Otherwise a stranger could name the
// shop as signer, and reserve the whole total until the vote timed out. The reason for an abort would also tell it whether the sale exists.

func admitRefund(p *Payment, sale *domain.Sale) *domain.Problem {
	switch {
	case p.Terms.Authorisation():
		return domain.Refuse(domain.Malformed, "a refund cannot be an authorisation: pay it at once")
	case sale == nil: // its door had yet to hear of the upgrade
		return domain.Refuse(domain.Unavailable, "the sale that payment %s refunds was not looked up: ask again with the same id", p.ID).After(retryAfter)
	}
	p.kin = &kin{sale: &domain.Sale{Posted: slices.Clone(sale.Posted), Recounts: sale.Recounts, Held: sale.Held}}
	p.certain = 0
	return nil
}

// SaleOf returns what a refund needs to know of the payment that it names, given that with its detail.
func SaleOf(p *domain.Payment, refund []domain.Leg) *domain.Sale {
	sale := new(domain.Sale)
	if p.State != domain.Committed || p.Detail.Terms.Remittance.Refund() { // or money could go to and fro with no fee
		return sale
	}
	if p.Detail.Terms.Remittance.Draw() {
		sale.Held = p.Detail.Terms.Remittance.Purpose().DrawsOn.Time
	}
	for _, leg := range (&Record{Terms: p.Detail.Terms, Outcome: p.Outcome}).Posted() {
		if !leg.Debit() || slices.ContainsFunc(refund, func(l domain.Leg) bool { return l.Account == leg.Account }) {
			leg.Signer = 0
			sale.Posted = append(sale.Posted, leg)
		}
	}
	return sale
}

func (p *Payment) sale() *domain.Sale {
	if p.kin == nil {
		return nil
	}
	return p.kin.sale
}

func (p *Payment) credits() (credits items) {
	for i, leg := range p.Terms.Legs {
		if !leg.Debit() {
			credits |= 1 << i
		}
	}
	return credits
}

// funded reports whether a refund lacks nothing but its credits.
func (p *Payment) funded() bool { return p.allSaidYes() && p.prepared|p.credits() == p.allItems() }

func (p *Payment) mayReserveRefund() bool { return p.funded() && p.sale().ReversedBy(p.Terms.Legs) }

// falseRefund reports whether a refund has come far enough to be told that it reverses no sale.
func (p *Payment) falseRefund() bool { return p.sale() != nil && p.funded() && !p.mayReserveRefund() }

func (p *part) refunds() bool { return p.Origin != nil && p.Origin.Sale != nil }

func (p *part) purchase(leg domain.Leg) ledger.Purchase {
	return ledger.Purchase{Account: leg.Account, Sale: p.Origin.ID}
}

// share returns how much of a sale a debit's account may give back in all, if a fee is required of its owner, its signer or the proposer.
// A debit is prepared only once it is signed, so this tells nobody of a sale but its own payees.
func (s *Participant) share(p *part, debit domain.Leg) (least int64, limited bool) {
	if !p.refunds() || !p.Origin.Sale.ReversedBy([]domain.Leg{debit}) {
		return 0, false
	}
	for _, member := range [...]domain.MemberID{p.ID.Member(), debit.Signer.Member(), s.ledger.Owner(debit.Account)} {
		if r := s.Requirements[member]; r != nil {
			if share, binds := r.Share(debit, p.Origin.Sale, cmp.Or(p.Origin.Sale.Held, p.Origin.ID.Time), s.Version); binds && (!limited || share < least) {
				least, limited = share, true
			}
		}
	}
	return least, limited
}

// reserveDebit counts a debit towards its daily limits and its share of a sale, or towards nothing.
func (s *Participant) reserveDebit(p *part, account ledger.Ref, debit domain.Leg, hold *part) domain.Code {
	share, limited := s.share(p, debit)
	if limited {
		if code := s.ledger.ReserveRefund(p.purchase(debit), -debit.Amount, share, nil); code != domain.OK {
			return code
		}
		p.openTab().shares = append(p.openTab().shares, debit.Account)
	}
	code := s.countDebit(p, account, debit, hold)
	if code != domain.OK && limited {
		s.endShare(p, debit, false)
	}
	return code
}

// endShare frees what a debit had reserved of its account's share, if anything. The part must have a tab.
func (s *Participant) endShare(p *part, debit domain.Leg, committed bool) {
	if i := slices.Index(p.tab.shares, debit.Account); i >= 0 {
		p.tab.shares = slices.Delete(p.tab.shares, i, i+1)
		s.ledger.EndRefund(p.purchase(debit), domain.Refund{ID: p.ID, Amount: -debit.Amount}, committed)
	}
}
