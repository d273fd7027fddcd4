package client

import (
	"slices"
	"time"
)

// A Consent names what a yes may give away. The zero Consent gives nothing.
//
// To the cluster, a yes signs every debit that names the voter as its signer, and lends every
// lease that names it as holder. Anyone may write such terms and invite it. So the client sends
// a yes only if a Consent covers all of those.
type Consent struct {
	Debits []Debit
	// Fences are the leases that the payment may rely on, as [Lease.Fence] gives them.
	Fences []Fence
	// CaptureWithin is the longest for which an authorisation may bind the signer of its debit, or a further voter. A yes to one cannot be taken back.
	CaptureWithin time.Duration
}

// A Debit lets one payment take money out of one account.
type Debit struct {
	Account  uint64
	Currency string
	// AtMost is positive, and in the currency's smallest unit.
	AtMost int64
}

// Check refuses terms, as NotPermitted, if a yes from self would give away more than c names. For a member's vote, self is that [Member].
//
// The client calls it before it says yes to another's payment. Proposing is not checked,
// because the caller wrote the terms. If part of them came from someone else, such as a
// customer's account and terminal, call Check first. A debit with no signer counts as self's.
func (c Consent) Check(self Terminal, terms Terms) error {
	own := func(t Terminal) bool { return t == self || t == Terminal{} }
	for _, leg := range terms.Legs {
		if leg.Amount >= 0 || !own(leg.Signer) {
			continue
		}
		if !c.coversDebit(leg) {
			return refusal(NotPermitted, "a yes would sign a debit of account %d (%d of %s's smallest unit), and no consent names that",
				leg.Account, uint64(-leg.Amount), leg.Currency)
		}
		if terms.CaptureWithin > c.CaptureWithin {
			return refusal(NotPermitted, "a yes would let account %d's money be held for %v, and no consent allows so long", leg.Account, terms.CaptureWithin)
		}
	}
	if terms.CaptureWithin > c.CaptureWithin && slices.Contains(terms.Voters, self) {
		return refusal(NotPermitted, "a yes would be binding for %v, and no consent allows so long", terms.CaptureWithin)
	}
	for _, fence := range terms.Fences {
		if own(fence.Holder) && !c.coversFence(self, fence) {
			return refusal(NotPermitted, "a yes would lend token %d on %q, and no consent names that", fence.Token, fence.Resource)
		}
	}
	return nil
}

func (c Consent) coversDebit(leg Leg) bool {
	return slices.ContainsFunc(c.Debits, func(d Debit) bool {
		return d.Account == leg.Account && d.Currency == leg.Currency && d.AtMost > 0 && leg.Amount >= -d.AtMost
	})
}

func (c Consent) coversFence(self Terminal, fence Fence) bool {
	return slices.ContainsFunc(c.Fences, func(f Fence) bool {
		return f.Token == fence.Token && f.Resource.withOwner(self) == fence.Resource.withOwner(self)
	})
}

// withOwner fills in a name's owner, as a server does.
func (r Resource) withOwner(self Terminal) Resource {
	if r.Account == 0 && r.Owner == 0 {
		r.Owner = self.Member
	}
	return r
}

// namesLessThan reports whether c names debits, and covers none of these, or less than is taken from an account that it names.
func (c Consent) namesLessThan(legs []Leg) bool {
	covered := false
	for _, leg := range legs {
		switch named := slices.ContainsFunc(c.Debits, func(d Debit) bool { return d.Account == leg.Account }); {
		case leg.Amount >= 0 || !named:
		case !c.coversDebit(leg):
			return true
		default:
			covered = true
		}
	}
	return len(c.Debits) > 0 && !covered
}
