package commit

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// Once is a payment's wish that its reference be paid only once. The shard of its first credit sees to that, and is always asked to prepare it.
// The coordinator could not: a till that has lost its id may give the next another anchor, since the customer may use another account.
type Once struct {
	ledger.Order
	Within time.Duration
}

func (o *Once) Fields(c *codec.Coder) {
	o.Order.Fields(c)
	codec.Int(c, &o.Within)
}

// once returns the order that a payment asks for or has inherited, or nil.
func (p *Payment) once() *Once {
	switch {
	case p.Terms.Remittance.Once():
		purpose := p.Terms.Remittance.Purpose()
		return &Once{ledger.Order{Account: p.Terms.Credits()[0].Account, Member: p.ID.Member(), Reference: purpose.Reference}, purpose.OnceWithin}
	case p.kin != nil:
		return p.kin.once
	}
	return nil
}

// onceOn returns the order that a leg pays, or nil.
func (p *part) onceOn(leg domain.Leg) *Once {
	if p.Origin == nil || p.Origin.Once == nil || p.Origin.Once.Account != leg.Account {
		return nil
	}
	return p.Origin.Once
}

func (s *Participant) claimOrder(p *part, once *Once) domain.Code {
	switch {
	case p.Origin.Covered != 0: // a raise's hold has the order, and passes it on if it is replaced
		return domain.OK
	case s.Version >= version.Third && s.coordinator.mayHaveBeenLost(p.ID):
		return s.claimLostOrder(p, once)
	}
	return s.ledger.ClaimOrder(once.Order, p.ID)
}

// endOrder follows the end of a prepared leg. A hold that was drawn on aborts, and yet has paid its order.
func (s *Participant) endOrder(p *part, leg domain.Leg, m *Decision) {
	once := p.onceOn(leg)
	if once == nil {
		return
	}
	switch holder, _ := s.ledger.PaymentOf(once.Order); {
	case holder != p.ID:
	case m.Heir != nil:
		s.ledger.PassOrder(once.Order, *m.Heir)
		if heir := s.holdOn(leg.Account, *m.Heir); p.Origin.PaidBefore && heir != nil {
			heir.Origin.PaidBefore = true
			s.dirty.Touch(heir)
		}
	case m.Commit || m.Left != 0 || m.PaidBefore || p.Origin.PaidBefore:
		s.ledger.KeepOrder(once.Order, p.ID, once.Within)
	default:
		s.ledger.FreeOrder(once.Order)
	}
}

// Bars reports whether an aborted payment may have an order or part of a sale's refunds on a shard, until that applies the abort.
func (p *Payment) Bars(shard domain.ShardID) bool {
	var barring items
	switch {
	case p.State != domain.Aborted || p.Reason == domain.DuplicateReference:
	case p.sale() != nil:
		barring = p.asked
	case p.Terms.Remittance.Once() || p.kin != nil && p.kin.once != nil:
		barring = p.asked & p.credits() & -p.credits()
	}
	for on := range p.byShard(barring) {
		if on == shard {
			return true
		}
	}
	return false
}

// MadeWay reports whether a payment has aborted, and cannot make another abort as a duplicate or an excess refund.
func (p *Payment) MadeWay(acknowledged func(domain.ShardID) uint64) bool {
	for _, d := range p.owed {
		if p.Bars(d.to) && acknowledged(d.to) < d.number {
			return false
		}
	}
	return p.State == domain.Aborted
}
