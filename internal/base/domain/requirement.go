package domain

import (
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// MaxFees bounds the currencies in which one member has a fee.
	MaxFees = 32
	// WholeInBasisPoints is a fee of 100%.
	WholeInBasisPoints = 10_000
)

// Demands are what operators require of a member's payments. The zero value requires nothing.
type Demands struct {
	// Voter, unless it is zero, must be a party.
	Voter TerminalID
	// Fees, unless there are none, have each currency that a payment may move.
	Fees []Fee
}

// A Fee is the least that a payment must credit to an account.
type Fee struct {
	Currency Currency
	Account  AccountID
	Fixed    int64
	// BasisPoints are hundredths of a percent of all the payment's debits in the currency.
	BasisPoints uint32
}

// A Requirement is one member's demands. One that has been lifted is kept, because its version must go on refusing late calls.
type Requirement struct {
	Member MemberID
	Demands
	Version Revision
	Former  []FormerFee
}

// A FormerFee is an account to which sales may have had to pay a fee, if their ids' times are no later than Until.
type FormerFee struct {
	Account AccountID
	Until   IDTime
}

// Requirements are all that a shard has.
type Requirements map[MemberID]*Requirement

// Bind reports whether anything is required of a member.
func (all Requirements) Bind(member MemberID) bool {
	r := all[member]
	return r != nil && !r.Equal(&Demands{})
}

// Equal reports whether two require the same.
func (d *Demands) Equal(other *Demands) bool {
	return d.Voter == other.Voter && slices.Equal(d.Fees, other.Fees)
}

// Unmet returns why a payment with these terms must abort, if it must. That names the voter, or the fee's account.
// A refund pays no fee, since it can credit only the sale's payers. A reservation moves nothing, and each draw on it is judged.
// A raise comes with what its holds have paid.
func (r *Requirement) Unmet(t *Terms, before FeePaid) (why Outcome, unmet bool) {
	switch {
	case t.Reservation():
		return why, false
	case r.Voter != 0 && !slices.Contains(t.PartiesIn(make([]TerminalID, 0, 8)), r.Voter):
		return Outcome{Reason: RequirementUnmet, Culprit: r.Voter}, true
	case len(r.Fees) == 0 || t.Remittance.Refund():
		return why, false
	}
	for _, leg := range t.Legs {
		fee, found := r.FeeIn(leg.Currency)
		if !found {
			return Outcome{Reason: RequirementUnmet}, true
		}
		if leg.Debit() && !fee.PaidBy(t, FeePaid{}) && !fee.PaidBy(t, before) {
			return Outcome{Reason: RequirementUnmet, Account: fee.Account}, true
		}
	}
	return why, false
}

// FeeIn returns the fee that a currency has, if any.
func (d *Demands) FeeIn(currency Currency) (_ Fee, found bool) {
	if i := slices.IndexFunc(d.Fees, func(f Fee) bool { return f.Currency == currency }); i >= 0 {
		return d.Fees[i], true
	}
	return Fee{}, false
}

// PaidAsUnder returns a requirement with its fees' accounts replaced by those of an older one, which may be nil. So one credit can meet both.
func (r Requirement) PaidAsUnder(older *Requirement) *Requirement {
	if older == nil {
		return &r
	}
	r.Fees = slices.Clone(r.Fees)
	for _, old := range older.Fees {
		if i := slices.IndexFunc(r.Fees, func(f Fee) bool { return f.Currency == old.Currency }); i >= 0 {
			r.Fees[i].Account = old.Account
		}
	}
	return &r
}

// Share returns the most that one of a sale's payees may give back with no fee: what it got, and what the fee's account did.
// Otherwise one that got a cent of a sale could pay the rest for nothing. No limit is needed if nobody else was paid.
// It takes the time of the sale's id, and the version of the rules.
func (r *Requirement) Share(payee Leg, sale *Sale, sold IDTime, rules version.Number) (share int64, limited bool) {
	for _, leg := range sale.Posted {
		switch {
		case leg.Debit() || leg.Currency != payee.Currency:
		case leg.Account != payee.Account && !r.collected(leg.Account, sold):
			limited = len(r.Fees) > 0 && !r.collected(payee.Account, sold)
		case rules >= version.Third && leg.Amount > math.MaxInt64-share:
			share = math.MaxInt64
		default:
			share += leg.Amount
		}
	}
	return share, limited
}

// collected reports whether an account is a fee's, or has been since a sale.
func (r *Requirement) collected(account AccountID, sold IDTime) bool {
	return r.Collects(account) || slices.ContainsFunc(r.Former, func(f FormerFee) bool { return f.Account == account && sold <= f.Until })
}

// Follow has a requirement remember the fees' accounts of the one that it replaces, for as long as their sales can be refunded.
func (r *Requirement) Follow(old *Requirement, latestSale IDTime, pastRefunding func(IDTime) bool) {
	for _, f := range old.Former {
		if !r.Collects(f.Account) && !pastRefunding(f.Until) {
			r.Former = append(r.Former, f)
		}
	}
	for _, f := range old.Fees {
		if !r.Collects(f.Account) {
			r.Former = append(r.Former, FormerFee{f.Account, latestSale})
		}
	}
}

// Collects reports whether an account is that of one of the fees.
func (d *Demands) Collects(account AccountID) bool {
	return slices.ContainsFunc(d.Fees, func(f Fee) bool { return f.Account == account })
}

// PaidBy judges some terms together with what was paid before them.
// It does not count an authorisation's first credit, since a partial capture shrinks that.
func (f Fee) PaidBy(t *Terms, before FeePaid) bool {
	due, paid := SumOf(f.Fixed), SumOf(before.Fee)
	for _, leg := range t.Legs {
		switch {
		case leg.Currency != f.Currency:
		case leg.Debit():
			due = due.Plus(SumOf(f.shareOf(plusAtMost(-leg.Amount, before.Debit))))
		case leg.Account == f.Account && leg.Account != t.Payee():
			paid = paid.Plus(SumOf(leg.Amount))
		}
	}
	return !paid.Less(due)
}

// shareOf rounds up, or a payment in small parts would pay nothing.
func (f Fee) shareOf(debit int64) int64 {
	rate := int64(f.BasisPoints)
	return debit/WholeInBasisPoints*rate + (debit%WholeInBasisPoints*rate+WholeInBasisPoints-1)/WholeInBasisPoints
}

func (f *Fee) Fields(c *codec.Coder) {
	c.Fixed(f.Currency[:])
	codec.Uint(c, &f.Account)
	codec.Int(c, &f.Fixed)
	codec.Uint(c, &f.BasisPoints)
}

func (d *Demands) Fields(c *codec.Coder) {
	d.Voter.Fields(c)
	codec.Slice(c, &d.Fees)
}

func (r *Requirement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Member)
	r.Demands.Fields(c)
	codec.Uint(c, &r.Version)
	if c.Version >= version.Third {
		codec.Slice(c, &r.Former)
	}
}

func (f *FormerFee) Fields(c *codec.Coder) {
	codec.Uint(c, &f.Account)
	codec.Uint(c, &f.Until)
}
