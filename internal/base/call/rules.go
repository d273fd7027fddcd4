package call

import (
	"time"

	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

type (
	// GetRefunded is answered with a *domain.Refunded. Only a door makes it, for a caller that may read the sale.
	GetRefunded struct {
		OnAccount
		Sale domain.PaymentID
		// Recount has the router add up the postings too, for a sale from version 1. No shard sees it.
		Recount bool
		// OpenFor is for how long that sale was open.
		OpenFor time.Duration
	}

	// FindOrder is answered with the *domain.PaymentID that has a reference which the caller's member is to pay once to an account.
	FindOrder struct {
		OnAccount
		Reference string
	}

	// SetDailyLimit replaces the owner's limit on an account, or the operators'. It is answered with a *domain.Account.
	SetDailyLimit struct {
		OnAccount
		Limit    int64
		Replaces domain.Revision
	}

	// GetRequirement goes to every shard, and is answered with a *domain.Requirement.
	GetRequirement struct {
		OnShard
		Member domain.MemberID
	}

	// SetRequirement goes to every shard, and is answered with a *domain.Requirement.
	// Replaces is the highest version that any of them has.
	SetRequirement struct {
		OnShard
		Member domain.MemberID
		domain.Demands
		Replaces domain.Revision
	}

	// ListHolds is answered with *domain.Holds from one shard, oldest first.
	ListHolds struct {
		OnShard
		After uint64
		// Member is a party to them. An operator may name any, or none for all holds.
		Member domain.MemberID
	}
)

func (r *FindOrder) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(terminalsOnly(caller), r.OnAccount.Check(caller), domain.CheckReference(r.Reference))
}

func (r *SetDailyLimit) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(r.OnAccount.Check(caller), refuseIf(r.Limit < 0, domain.BadAmount, "the daily limit is negative: give the most that a day's debits may take, or zero for no limit"))
}

func (r *GetRequirement) Check(caller domain.TerminalID) *domain.Problem {
	r.Member = cmp.Or(r.Member, caller.Member())
	return cmp.Or(
		refuseIf(r.Member == 0, domain.Malformed, "no member is named: members are numbered from 1"),
		refuseIf(r.Member != caller.Member() && !caller.Operator(), domain.NotPermitted, "only operators read what is required of another member: leave the member out"))
}

func (r *SetRequirement) Check(caller domain.TerminalID) *domain.Problem {
	problem := cmp.Or(operatorsOnly(caller), checkReplaces(r.Replaces),
		refuseIf(r.Member == 0, domain.Malformed, "no member is named: members are numbered from 1"),
		refuseIf(r.Voter.Operator(), domain.Malformed, "operators do not vote: name a member, or one of its terminals"),
		refuseIf(len(r.Fees) > domain.MaxFees, domain.TooLarge, "too many fees: give at most 32"))
	for i := 0; problem == nil && i < len(r.Fees); i++ {
		fee := r.Fees[i]
		problem = cmp.Or(
			refuseIf(!fee.Currency.Valid(), domain.Malformed, "a fee has no valid currency: use three capital letters"),
			refuseIf(slices.ContainsFunc(r.Fees[:i], func(f domain.Fee) bool { return f.Currency == fee.Currency }), domain.Malformed, "a currency has two fees: keep one"),
			refuseIf(fee.Fixed < 0 || fee.BasisPoints >= domain.WholeInBasisPoints, domain.BadAmount, "a fee is negative, or takes everything: give zero or more, and under 100%"),
			refuseIf(fee.Account == 0 && (fee.Fixed != 0 || fee.BasisPoints != 0), domain.Malformed, "a fee has no account: say which one is to be credited"))
	}
	return problem
}

func (r *ListHolds) Check(caller domain.TerminalID) *domain.Problem {
	r.Member = cmp.Or(r.Member, caller.Member())
	return refuseIf(r.Member != caller.Member() && !caller.Operator(), domain.NotPermitted, "only operators list another member's holds: leave the member out")
}

func (r *GetRefunded) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	r.Sale.Fields(c)
}

func (r *FindOrder) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	c.String(&r.Reference)
}

func (r *SetDailyLimit) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	codec.Int(c, &r.Limit)
	codec.Uint(c, &r.Replaces)
}

func (r *GetRequirement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Member)
}

func (r *SetRequirement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Member)
	r.Demands.Fields(c)
	codec.Uint(c, &r.Replaces)
}

func (r *ListHolds) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.After)
	codec.Uint(c, &r.Member)
}

// NeedsSecondVersion reports whether a request asks for what version 1 has no rules for, and might not even encode.
func NeedsSecondVersion(request Request) bool {
	switch r := request.(type) {
	case *Pay:
		return r.Terms.Remittance.Draw() || r.Terms.Remittance.Once() || r.Terms.Reservation()
	case *SetConfinement:
		return r.DailyLimit != 0
	case *SetDailyLimit, *SetRequirement:
		return true
	}
	return false
}

// NotYetUpgraded is the answer to such a request in version 1.
func NotYetUpgraded() *domain.Problem {
	return domain.Refuse(domain.NotPermitted, "version 1 has no daily limits, requirements, draws on holds or references that are paid once: ask an operator to run tollgate upgrade finish")
}

// NeedsFourthVersion reports whether a request asks for what earlier versions have no rules for, and cannot encode.
// A no is never refused, so until then it only loses its code.
func NeedsFourthVersion(request Request) bool {
	switch r := request.(type) {
	case *Pay:
		return r.Terms.Details != ""
	case *SetScreening:
		return true
	}
	return false
}

// NotYetFourth is the answer to such a request.
func NotYetFourth() *domain.Problem {
	return domain.Refuse(domain.NotPermitted, "before version 4 terms have no details, and accounts no screening: ask an operator to run tollgate upgrade finish")
}
