package domain

import (
	"cmp"
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// PaidOut is what the captures of a hold, and of those that it has replaced, come to.
type PaidOut struct {
	Debit int64
	// Credits leave out the payee's. They have one total for each account, newest first. Beyond MaxLegs, the oldest are forgotten.
	Credits []Leg
}

// Plus adds one hold's captures.
func (p PaidOut) Plus(debit int64, credits []Leg) PaidOut {
	sum := PaidOut{Debit: plusAtMost(p.Debit, debit)}
	for _, credit := range credits {
		credit.Amount = plusAtMost(credit.Amount, p.to(credit.Account))
		sum.Credits = append(sum.Credits, credit)
	}
	for _, earlier := range p.Credits {
		if len(sum.Credits) < MaxLegs && sum.to(earlier.Account) == 0 {
			sum.Credits = append(sum.Credits, earlier)
		}
	}
	return sum
}

func (p PaidOut) to(account AccountID) int64 { return Moved(p.Credits, account) }

// Moved returns the amount of an account's leg, or 0.
func Moved(legs []Leg, account AccountID) int64 {
	if i := slices.IndexFunc(legs, func(l Leg) bool { return l.Account == account }); i >= 0 {
		return legs[i].Amount
	}
	return 0
}

// FeePaid is what the captures before a raise have debited, and what they have paid towards one fee.
type FeePaid struct{ Debit, Fee int64 }

// Plus adds a credit to the fee's account.
func (p FeePaid) Plus(credit int64) FeePaid { return FeePaid{p.Debit, plusAtMost(p.Fee, credit)} }

// PaidIn returns what some captures have paid to a fee's present account and its former ones.
func (r *Requirement) PaidIn(fee Fee, captures PaidOut) FeePaid {
	paid := FeePaid{Debit: captures.Debit}
	for _, credit := range captures.Credits {
		if credit.Account == fee.Account || slices.ContainsFunc(r.Former, func(f FormerFee) bool { return f.Account == credit.Account }) {
			paid = paid.Plus(credit.Amount)
		}
	}
	return paid
}

// PaidInVersion3 counts only one of those: the present account or, if that has nothing, the former one that has most.
func (r *Requirement) PaidInVersion3(fee Fee, captures PaidOut) FeePaid {
	var most int64
	for _, f := range r.Former {
		most = max(most, captures.to(f.Account))
	}
	return FeePaid{captures.Debit, cmp.Or(captures.to(fee.Account), most)}
}

// Besides returns what still counts of an earlier fee for a raise of which some part is a new payment.
// The raise then owes the fixed amount again, and at least the whole fee on that part.
func (f Fee) Besides(part, debit int64, before FeePaid) FeePaid {
	onTheRest := f.shareOf(plusAtMost(debit, before.Debit)) - f.shareOf(part)
	return FeePaid{before.Debit, max(min(before.Fee-f.Fixed, onTheRest), 0)}
}

// plusAtMost adds two amounts that are not negative, and stops at the largest.
func plusAtMost(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

func (p *PaidOut) Fields(c *codec.Coder) {
	codec.Int(c, &p.Debit)
	codec.Slice(c, &p.Credits)
}
