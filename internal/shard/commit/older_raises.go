package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// CarryOver can only guess the order of a raise from version 2 whose holds are in history.
// From version 4, a router reads them there, and the shard logs what it has found.

// maxOlderRaises bounds one list of them, and so one entry.
const maxOlderRaises = 32

// OrderTraced tells a payee's shard a raise's true order, in place of any guess.
type OrderTraced struct {
	ID    domain.PaymentID
	Payee domain.AccountID
	Once  *Once // nil if it has none
	Holds []domain.PaymentID
}

func (m *OrderTraced) Fields(c *codec.Coder) {
	m.ID.Fields(c)
	codec.Uint(c, &m.Payee)
	codec.Optional(c, &m.Once)
	codec.Slice(c, &m.Holds)
}

// untraced reports whether a payment is an authorised raise that may descend from one of version 2.
func (c *Coordinator) untraced(p *Payment) bool {
	return c.carriedOver > 0 && p.State == domain.Authorised && p.Terms.Remittance.Draw() && !p.Terms.Reservation() && !p.kin.traced
}

// OlderRaises returns the first few that are untraced.
func (c *Coordinator) OlderRaises() (raises []*Payment) {
	for _, ref := range c.listed {
		if p := ref.Undecided(); p != nil && c.untraced(p) {
			raises = append(raises, p)
		}
		if len(raises) == maxOlderRaises {
			break
		}
	}
	return raises
}

// PassOrder gives a raise what was traced, unless it has ended or was traced before.
func (s *Participant) PassOrder(t *call.TracedRaise) {
	c := s.coordinator
	p := c.FindOpen(t.ID)
	if p == nil || !c.untraced(p) {
		return
	}
	p.kin.traced = true
	c.dirty.Touch(p)
	if len(t.Holds) == 0 {
		return
	}
	m := &OrderTraced{ID: p.ID, Payee: p.Terms.Payee(), Holds: slices.Clone(t.Holds)}
	if t.OnceWithin != 0 {
		m.Once = &Once{ledger.Order{Account: m.Payee, Member: p.ID.Member(), Reference: t.Reference}, t.OnceWithin}
	}
	if !sameOnce(p.kin.once, m.Once) {
		c.abortRaiseOf(p) // which has inherited the guess
	}
	p.kin.once = m.Once
	p.kin.paidBefore = p.kin.paidBefore || t.Paid
	if s.Owns(m.Payee) {
		s.OrderTraced(m)
	} else {
		s.Links.Send(s.Topology.ShardOfAccount(m.Payee), m)
	}
}

func sameOnce(a, b *Once) bool { return a == b || a != nil && b != nil && *a == *b }

func (c *Coordinator) abortRaiseOf(hold *Payment) {
	for p := range hold.kin.draws.all { // of which one at most is a raise, so their order does not matter
		if p.Terms.Authorisation() {
			c.abortAsNotHeld(p)
		}
	}
}

// OrderTraced frees the order that a raise was guessed to have, and gives it the true one, unless a payment outside its chain has that.
func (s *Participant) OrderTraced(m *OrderTraced) {
	p := s.holdOn(m.Payee, m.ID)
	if p == nil { // the other half of a split has it
		return
	}
	p.Origin = cmp.Or(p.Origin, new(Origin))
	if guess := p.Origin.Once; guess != nil {
		if holder, _ := s.ledger.PaymentOf(guess.Order); holder.Same(m.ID) {
			s.ledger.FreeOrder(guess.Order)
		}
	}
	p.Origin.Once = nil
	p.Origin.PaidBefore = false // its decision will say
	s.dirty.Touch(p)
	if m.Once == nil {
		return
	}
	p.Origin.Once = new(*m.Once)
	if holder, taken := s.ledger.PaymentOf(m.Once.Order); !taken || slices.ContainsFunc(m.Holds, holder.Same) {
		s.ledger.PassOrder(m.Once.Order, m.ID)
	}
}
