package commit

import (
	"cmp"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// This is how version 3 takes over the payments that earlier versions have left open.

// OrderInherited tells a payee's shard the order of a raise that was authorised in version 2, which gave it none.
type OrderInherited struct {
	ID   domain.PaymentID
	Once Once
	// First is the earliest of its holds whose id is known.
	First domain.PaymentID
	// Held is the debit of the hold that it replaced, if that is known and was the first. Otherwise it is zero.
	Held int64
}

func (m *OrderInherited) Fields(c *codec.Coder) {
	m.ID.Fields(c)
	m.Once.Fields(c)
	m.First.Fields(c)
	codec.Int(c, &m.Held)
}

// Version1Ended goes from each shard to every other, once, if their cluster ever ran version 1.
type Version1Ended struct {
	// Until is the latest time that an id could have then.
	Until domain.IDTime
}

func (m *Version1Ended) Fields(c *codec.Coder) { codec.Uint(c, &m.Until) }

// CarryOver is called once, as version 3 begins. It gives the raises that this shard coordinates their orders.
func (s *Participant) CarryOver() {
	c := s.coordinator
	c.carriedOver = c.arrivals
	for _, ref := range c.listed {
		p := ref.Undecided()
		if p == nil || p.State != domain.Authorised || !p.Terms.Remittance.Draw() || p.Terms.Reservation() {
			continue
		}
		first, once := c.firstOrder(p)
		if once == nil || once.Account != p.Terms.Payee() {
			continue
		}
		p.kin.once = once
		c.dirty.Touch(p)
		m := &OrderInherited{ID: p.ID, Once: *once, First: first}
		if hold := c.Find(*p.Terms.Remittance.Purpose().DrawsOn); hold != nil && !hold.Terms.Remittance.Draw() {
			m.Held = -hold.Terms.Payer().Amount
		}
		if s.Owns(once.Account) {
			s.OrderInherited(m)
		} else {
			s.Links.Send(s.Topology.ShardOfAccount(once.Account), m)
		}
	}
}

// firstOrder returns the first hold which a raise has replaced, and its order or nil. If only history has
// that hold, the raise's own reference is taken for an order with the longest time.
func (c *Coordinator) firstOrder(raise *Payment) (first domain.PaymentID, _ *Once) {
	hold := raise
	for hold != nil && hold.Terms.Remittance.Draw() {
		first = *hold.Terms.Remittance.Purpose().DrawsOn
		hold = c.Find(first)
	}
	if hold != nil {
		return first, hold.once()
	}
	if reference := raise.Terms.Remittance.Purpose().Reference; reference != "" {
		return first, &Once{ledger.Order{Account: raise.Terms.Payee(), Member: raise.ID.Member(), Reference: reference}, domain.MaxOnceWithin}
	}
	return first, nil
}

// OrderInherited gives a raise its order, unless another payment has that. The raise's decision follows down the same link.
func (s *Participant) OrderInherited(m *OrderInherited) {
	p := s.holdOn(m.Once.Account, m.ID)
	if p == nil { // the other half of a split has it
		return
	}
	p.Origin = cmp.Or(p.Origin, new(Origin))
	p.Origin.Once = new(m.Once)
	holder, taken := s.ledger.PaymentOf(m.Once.Order)
	p.Origin.PaidBefore = p.Origin.Covered != m.Held
	if m.Held == 0 { // nothing says whether a hold was captured, so a void frees the order only if version 2 had
		p.Origin.PaidBefore = taken
	}
	s.dirty.Touch(p)
	if !taken || holder.Same(m.First) {
		s.ledger.PassOrder(m.Once.Order, m.ID)
	}
}

// uncheckedRefund reports whether a payment is a refund from version 1, which looked no sale up. It
// must not commit, since it has reserved nothing, and another refund may have given everything back.
func (c *Coordinator) uncheckedRefund(p *Payment) bool {
	return p.Terms.Remittance.Refund() && p.sale() == nil && c.Version >= version.Third
}

func cannotCaptureRefund(hold *Payment) *domain.Problem {
	return domain.Refuse(domain.NotRefundable, "authorisation %s is a refund from the first release, and was never held to its sale: void it, and ask for a new refund", hold.ID)
}
