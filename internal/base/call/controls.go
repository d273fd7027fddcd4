package call

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

type (
	// SetControls replaces an account's, and is answered with a *domain.Account.
	SetControls struct {
		OnAccount
		domain.Controls
		Replaces domain.Revision
	}
	// GetConfinement goes to every shard, and is answered with a *domain.Confinement.
	GetConfinement struct {
		OnShard
		Terminal domain.TerminalID
	}
	// SetConfinement goes to every shard, and is answered with a *domain.Confinement.
	// Replaces is the highest version that any of them has.
	SetConfinement struct {
		OnShard
		Terminal domain.TerminalID
		domain.Restrictions
		Replaces uint64
		// KeepsBounds refuses it if it would free the terminal of its accounts or of a limit. A suspension keeps them instead.
		KeepsBounds bool
	}
)

func (r *SetControls) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller), r.OnAccount.Check(caller),
		refuseIf(r.Floor > 0, domain.BadAmount, "a floor is above zero: use zero, or a negative one to allow an overdraft"),
		refuseIf(r.Closing && r.Floor != 0, domain.BadAmount, "an account that is closing cannot have an overdraft: make its floor zero"),
		checkReplaces(r.Replaces))
}

func (r *GetConfinement) Check(caller domain.TerminalID) *domain.Problem {
	return checkConfined(r.Terminal, caller)
}

func checkConfined(terminal, caller domain.TerminalID) *domain.Problem {
	return cmp.Or(
		refuseIf(terminal.Member() == 0, domain.Malformed, "no member is named, and operators cannot be confined: members are numbered from 1"),
		refuseIf(terminal.Member() != caller.Member() && !caller.Operator(), domain.NotPermitted, "that is another member's: name a terminal of your own member"))
}

func (r *SetConfinement) Check(caller domain.TerminalID) *domain.Problem {
	wholeMember, limitsDebits := r.Terminal.Number() == 0, len(r.Accounts) > 0 || r.Limit != 0
	problem := cmp.Or(checkConfined(r.Terminal, caller),
		// Otherwise it could lift its confinement on a shard that the change has yet to reach.
		refuseIf(r.Terminal == caller, domain.NotPermitted, "a terminal cannot change its own confinement: use another terminal, or ask an operator"),
		refuseIf(wholeMember && !caller.Operator(), domain.NotPermitted, "only an operator can suspend a member, or end that: name one terminal"),
		refuseIf(wholeMember && (r.ReceiveOnly || limitsDebits), domain.Malformed, "a whole member can only be suspended: name one terminal to confine"),
		refuseIf(r.ReceiveOnly && limitsDebits, domain.Malformed, "a terminal that only receives signs no debit: leave out the accounts and the limit"),
		refuseIf(len(r.Accounts) > domain.MaxConfinedAccounts, domain.TooLarge, "too many accounts: name at most 16"),
		refuseIf(slices.Contains(r.Accounts, 0), domain.Malformed, "accounts are numbered from 1: leave out the 0"),
		refuseIf(r.Limit < 0, domain.BadAmount, "the limit is negative: give the most that one payment may take"),
		refuseIf(r.DailyLimit < 0, domain.BadAmount, "the daily limit is negative: give the most that it may take from an account in a day"),
		refuseIf(r.DailyLimit > 0 && len(r.Accounts) == 0, domain.Malformed, "a daily limit is counted on each account: name the accounts that the terminal may use"),
		refuseIf(max(r.Limit, r.DailyLimit) > 0 && !r.Currency.Valid(), domain.Malformed, "the limit has no valid currency: use three capital letters"),
		refuseIf(max(r.Limit, r.DailyLimit) == 0 && r.Currency != domain.Currency{}, domain.BadAmount, "a currency with no limit: give at least 1, or confine the terminal to receiving"))
	if problem == nil { // the list is shared with the requests to other shards, so sort a copy
		r.Accounts = slices.Compact(slices.Sorted(slices.Values(r.Accounts)))
	}
	return problem
}

func (r *SetControls) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	c.Bool(&r.Frozen)
	c.Bool(&r.Closing)
	codec.Int(c, &r.Floor)
	codec.Uint(c, &r.Replaces)
}

func (r *GetConfinement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	r.Terminal.Fields(c)
}

func (r *SetConfinement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	r.Terminal.Fields(c)
	r.Restrictions.Fields(c)
	codec.Uint(c, &r.Replaces)
	if c.Version >= version.Fourth {
		c.Bool(&r.KeepsBounds)
	}
}
