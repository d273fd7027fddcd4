package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A raise owes a required fee as one payment with the captures before it. From version 4, what it pays to
// an account that its hold has nothing left for is a new payment, and each hold records how it has met its fees.
//
// Invariant (requirements): a fee that has paid for one recipient never pays for a later one.

// A metFee is how a hold has met the fee that is required of one member.
// A hold has three at most: its proposer's, its signer's and its owner's.
type metFee struct {
	member domain.MemberID
	// What counts towards it until the hold's first capture, and from then on. So a hold that is replaced with nothing captured spends nothing.
	until, after feeTally
}

// A feeTally has what was paid of a fee, wherever its account was then.
type feeTally struct {
	paid int64
	// since is how much had been captured when the payment that it counts for began.
	since int64
}

func (m *metFee) Fields(c *codec.Coder) {
	codec.Uint(c, &m.member)
	codec.Int(c, &m.until.paid)
	codec.Int(c, &m.until.since)
	codec.Int(c, &m.after.paid)
	codec.Int(c, &m.after.since)
}

func (p *Payment) metFee(member domain.MemberID) *metFee {
	if p == nil || p.kin == nil {
		return nil
	}
	if i := slices.IndexFunc(p.kin.fees, func(m metFee) bool { return m.member == member }); i >= 0 {
		return &p.kin.fees[i]
	}
	return nil
}

// paidBefore returns what counts towards a member's fee, apart from a payment's own terms. Only a raise has anything.
func (c *Coordinator) paidBefore(hold, p *Payment, r *domain.Requirement) domain.FeePaid {
	if hold == nil {
		return domain.FeePaid{}
	}
	fee, found := r.FeeIn(hold.Terms.Payer().Currency)
	switch {
	case !found:
		return domain.FeePaid{}
	case c.Version < version.Fourth:
		return r.PaidInVersion3(fee, hold.paidOut())
	}
	before := hold.feePaid(r, fee)
	fresh := c.paysAnew(hold, p, fee)
	if fresh == 0 {
		return before
	}
	besides := fee.Besides(fresh, -p.Terms.Payer().Amount, before)
	if c.confirmedBefore(p) && !fee.PaidBy(&p.Terms, besides) {
		return before
	}
	return besides
}

// feePaid returns what the captures of a hold, which may be nil, and of those that it has replaced, have paid towards a member's fee.
func (p *Payment) feePaid(r *domain.Requirement, fee domain.Fee) domain.FeePaid {
	met := p.metFee(r.Member)
	if met == nil { // the hold is older than the requirement, or than version 4
		return r.PaidIn(fee, p.paidOut())
	}
	tally := met.until
	if p.captured() {
		tally = met.after
	}
	return domain.FeePaid{Debit: p.paidOut().Debit - tally.since, Fee: tally.paid}
}

// paysAnew returns what a raise pays to accounts that no earlier capture's fee has paid for, apart from required fees.
// A capture leaves money only for the payee. But a hold with no record of its fees is spared for all that it has yet to pay.
func (c *Coordinator) paysAnew(hold, raise *Payment, judged domain.Fee) (sum int64) {
	members := []domain.MemberID{raise.ID.Member(), raise.Terms.Payer().Signer.Member(), hold.Terms.Payer().Signer.Member()}
	if hold.kin != nil {
		members = append(members, hold.kin.bound...)
	}
	spared := hold.unpaid()
	if hold.kin != nil && len(hold.kin.fees) > 0 {
		spared = spared[:1]
	}
	for _, credit := range raise.Terms.Credits() {
		collects := func(m domain.MemberID) bool {
			return c.Requirements[m] != nil && c.Requirements[m].Collects(credit.Account)
		}
		if domain.Moved(spared, credit.Account) == 0 && credit.Account != judged.Account && !slices.ContainsFunc(members, collects) {
			sum += credit.Amount
		}
	}
	return sum
}

// noteFee follows the finding that a payment meets a requirement, with what was paid before.
func (c *Coordinator) noteFee(hold, p *Payment, r *domain.Requirement, before domain.FeePaid) {
	if !p.Terms.Authorisation() || p.Terms.Reservation() || c.Version < version.Fourth {
		return
	}
	fee, found := r.FeeIn(p.Terms.Payer().Currency)
	if !found {
		return
	}
	if !fee.PaidBy(&p.Terms, before) { // so it is paid as a payment of its own
		before = domain.FeePaid{}
	}
	tally := func(paid domain.FeePaid) feeTally { return feeTally{paid.Fee, hold.paidOut().Debit - paid.Debit} }
	met := metFee{r.Member, tally(hold.feePaid(r, fee)), tally(before.Plus(domain.Moved(p.Terms.Credits()[1:], fee.Account)))}
	p.kin = cmp.Or(p.kin, new(kin))
	p.kin.fees = append(slices.DeleteFunc(p.kin.fees, func(m metFee) bool { return m.member == r.Member }), met)
	c.dirty.Touch(p)
}
