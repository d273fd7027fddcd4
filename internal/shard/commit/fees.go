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
	// earlier is what counts of the fees that the holds before it have paid, wherever the fee's account was then.
	earlier int64
	// own is its credit to the fee's account, which its first capture pays.
	own int64
	// since is how much had been captured when the payment that they count for began.
	since int64
}

func (m *metFee) Fields(c *codec.Coder) {
	codec.Uint(c, &m.member)
	codec.Int(c, &m.earlier)
	codec.Int(c, &m.own)
	codec.Int(c, &m.since)
}

func (p *Payment) metFee(member domain.MemberID) *metFee {
	if p.kin == nil {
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
	before := r.PaidIn(fee, hold.paidOut()) // if the hold is older than the requirement, or than version 4
	if met := hold.metFee(r.Member); met != nil {
		before = domain.FeePaid{Debit: before.Debit - met.since, Fee: met.earlier}
		if hold.captured() {
			before = before.Plus(met.own)
		}
	}
	if fresh := c.paysAnew(hold, p, fee); fresh != 0 {
		return fee.Besides(fresh, -p.Terms.Payer().Amount, before)
	}
	return before
}

// paysAnew returns what a raise pays to accounts that its hold has nothing left for, apart from required fees.
func (c *Coordinator) paysAnew(hold, raise *Payment, judged domain.Fee) (sum int64) {
	members := []domain.MemberID{raise.ID.Member(), raise.Terms.Payer().Signer.Member(), hold.Terms.Payer().Signer.Member()}
	if hold.kin != nil {
		members = append(members, hold.kin.bound...)
	}
	unpaid := hold.unpaid()
	for _, credit := range raise.Terms.Credits() {
		collects := func(m domain.MemberID) bool {
			return c.Requirements[m] != nil && c.Requirements[m].Collects(credit.Account)
		}
		if domain.Moved(unpaid, credit.Account) == 0 && credit.Account != judged.Account && !slices.ContainsFunc(members, collects) {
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
	met := metFee{
		member:  r.Member,
		earlier: before.Fee,
		own:     domain.Moved(p.Terms.Credits()[1:], fee.Account),
		since:   hold.paidOut().Debit - before.Debit,
	}
	p.kin = cmp.Or(p.kin, new(kin))
	p.kin.fees = append(slices.DeleteFunc(p.kin.fees, func(m metFee) bool { return m.member == r.Member }), met)
	c.dirty.Touch(p)
}
