package domain

import (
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

func (p PaidOut) to(account AccountID) int64 {
	if i := slices.IndexFunc(p.Credits, func(l Leg) bool { return l.Account == account }); i >= 0 {
		return p.Credits[i].Amount
	}
	return 0
}

// plusAtMost adds two amounts that are not negative, and stops at the largest.
func plusAtMost(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

func (p *PaidOut) Fields(c *codec.Coder) {
	codec.Int(c, &p.Debit)
	codec.Slice(c, &p.Credits)
}
