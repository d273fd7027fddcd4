package commit

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// kin is what a coordinator keeps of a payment's relations to others.
type kin struct {
	// A refund has the sale that it names. One that was proposed in version 1 has none, and nothing checks it.
	sale *domain.Sale
	// A draw has how much of its debit comes out of its hold, until it is decided or authorised.
	covered int64
	// A raise has how much of that it gives to other accounts than its hold had it for.
	redirected int64
	// A hold has the sums of its draws: those that have committed, and those that are undecided.
	// Invariant (holds): together they are at most its debit.
	taken, claimed int64
	draws          undecidedDraws
	// heir is the raise that has replaced a hold. The hold ends in the same entry, so it is not saved.
	heir *domain.PaymentID

	// A raise has its hold's order, if any, and knows whether money had moved out of that hold or an earlier one.
	once       *Once
	paidBefore bool
	// traced says that those are known to be right, which they may not be after version 2.
	traced bool
	// It has the other credits that a capture last paid, and the totals of all such captures. Those count towards a fee only if fees has nothing on it.
	paidCredits []domain.Leg
	paidOut     domain.PaidOut
	// An authorisation has Prepared.Bound for its debit, and the required fees that it has met.
	bound []domain.MemberID
	fees  []metFee

	allowance Allowance
}

func (k *kin) Fields(c *codec.Coder) {
	codec.Optional(c, &k.sale)
	codec.Int(c, &k.covered)
	codec.Int(c, &k.taken)
	codec.Int(c, &k.claimed)
	if c.Version >= version.Third {
		codec.Optional(c, &k.once)
		c.Bool(&k.paidBefore)
		codec.Slice(c, &k.paidCredits)
		k.paidOut.Fields(c)
		k.allowance.Fields(c)
		codec.Uints(c, &k.bound)
	}
	if c.Version >= version.Fourth {
		c.Bool(&k.traced)
		codec.Int(c, &k.redirected)
		codec.Slice(c, &k.fees)
	}
}

// An Origin is what a participant is told of the sale that a payment refunds, the hold that it draws on, the order that it pays once, and its proposer's limit.
type Origin struct {
	ID         domain.PaymentID
	Sale       *domain.Sale // of a refund
	Covered    int64        // of a draw
	Redirected int64        // of a raise: see kin
	Once       *Once
	Allowance  Allowance
	// PaidBefore is the payee's shard's own note, for a raise from version 2. It stands for Decision.PaidBefore.
	PaidBefore bool
}

func (o *Origin) Fields(c *codec.Coder) {
	o.ID.Fields(c)
	codec.Optional(c, &o.Sale)
	codec.Int(c, &o.Covered)
	codec.Optional(c, &o.Once)
	if c.Version >= version.Third {
		o.Allowance.Fields(c)
		c.Bool(&o.PaidBefore)
	}
	if c.Version >= version.Fourth {
		codec.Int(c, &o.Redirected)
	}
}

func (p *Payment) origin() *Origin {
	var o Origin
	switch remittance := p.Terms.Remittance; {
	case remittance.Once():
		o = Origin{Once: p.once()}
	case p.kin.sale != nil:
		o = Origin{ID: *remittance.Purpose().Refunds, Sale: p.kin.sale}
	case p.kin.covered != 0:
		o = Origin{ID: remittance.Hold(), Covered: p.kin.covered, Redirected: p.kin.redirected, Once: p.once()}
	case p.kin.allowance.Limit == 0:
		return nil
	}
	if p.kin != nil {
		o.Allowance = p.kin.allowance
	}
	return &o
}

// admitKin refuses a refund or a draw that is not worth an outcome.
func (c *Coordinator) admitKin(p *Payment, sale *domain.Sale) *domain.Problem {
	switch {
	case c.Version < version.Second:
	case p.Terms.Remittance.Refund():
		return admitRefund(p, sale)
	case p.Terms.Remittance.Draw():
		return c.admitDraw(p)
	case p.Terms.Remittance.Once():
		p.certain &^= p.credits() & -p.credits()
	}
	return nil
}

// begin goes on from a proposal that has been admitted.
func (c *Coordinator) begin(p *Payment) {
	if p.Terms.Remittance.Draw() {
		c.draw(p)
	}
	c.noteAllowance(p)
	if !p.Final() && c.meetsRequirements(p, p.ID.Member()) {
		c.agree(p, p.Terms.Proposer)
	}
}
