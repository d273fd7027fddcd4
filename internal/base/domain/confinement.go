package domain

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// MaxConfinedAccounts bounds the accounts that one terminal is confined to.
const MaxConfinedAccounts = 16

// Restrictions say what a terminal may not do. The zero value forbids nothing.
type Restrictions struct {
	// Suspended leaves it only reading, and ending what it has begun.
	Suspended   bool
	ReceiveOnly bool
	// Accounts, unless there are none, are the only ones that it may debit or lease. They are in rising order.
	Accounts []AccountID
	// Limit, unless it is zero, is the most that the debits which it signs in one payment may come to. They must all be in Currency.
	Limit    int64
	Currency Currency
	// DailyLimit, unless it is zero, is the most that it may take from each of its Accounts in a day. It is in Currency too.
	DailyLimit int64
}

// Equal reports whether two forbid the same.
func (r *Restrictions) Equal(other *Restrictions) bool {
	return r.Suspended == other.Suspended && r.ReceiveOnly == other.ReceiveOnly && slices.Equal(r.Accounts, other.Accounts) &&
		r.Limit == other.Limit && r.Currency == other.Currency && r.DailyLimit == other.DailyLimit
}

// None reports whether nothing is forbidden.
func (r *Restrictions) None() bool { return r.Equal(&Restrictions{}) }

// DroppedBy names a bound that other restrictions lack, or is empty if they lack none.
func (r *Restrictions) DroppedBy(next *Restrictions) string {
	switch {
	case len(r.Accounts) != 0 && len(next.Accounts) == 0:
		return "list of accounts"
	case r.Limit != 0 && next.Limit == 0:
		return "limit"
	case r.DailyLimit != 0 && next.DailyLimit == 0:
		return "daily limit"
	}
	return ""
}

// MayUse reports whether the terminal may debit or lease an account, if its member may.
func (r *Restrictions) MayUse(account AccountID) bool {
	return !r.ReceiveOnly && (len(r.Accounts) == 0 || slices.Contains(r.Accounts, account))
}

// A Confinement is one terminal's restrictions or, if the terminal's number is 0, a whole member's suspension.
// One that has been lifted keeps a version, which must go on refusing late calls.
type Confinement struct {
	Terminal TerminalID
	Restrictions
	Version uint64
}

// Confinements are all that a shard has.
type Confinements map[TerminalID]*Confinement

// Suspended reports whether a terminal or its member is.
func (all Confinements) Suspended(terminal TerminalID) bool {
	own, members := all[terminal], all[Terminal(terminal.Member(), 0)]
	return own != nil && own.Suspended || members != nil && members.Suspended
}

// DailyLimit returns a terminal's, or zero.
func (all Confinements) DailyLimit(terminal TerminalID) int64 {
	if c := all[terminal]; c != nil {
		return c.DailyLimit
	}
	return 0
}

// MayLease reports whether a terminal may hold a lease on a resource, if its member may.
func (all Confinements) MayLease(terminal TerminalID, r Resource) bool {
	c := all[terminal]
	return !all.Suspended(terminal) && (c == nil || r.Account == 0 || c.MayUse(r.Account))
}

// CheckYes says whether a terminal may agree to some legs for a signer, which is usually itself.
// If it may not, the account is that of a debit that it may not sign, or 0.
func (all Confinements) CheckYes(terminal, signer TerminalID, legs []Leg) (Code, AccountID) {
	if all.Suspended(terminal) {
		return Suspended, 0
	}
	c := all[terminal]
	if c == nil {
		return OK, 0
	}
	left := c.Limit
	for _, leg := range legs {
		switch {
		case leg.Signer != signer: // a credit has none
		case !c.MayUse(leg.Account):
			return Confined, leg.Account
		case c.DailyLimit != 0 && (terminal != signer || leg.Currency != c.Currency): // an account's shard counts only the signer's day
			return Confined, leg.Account
		case c.Limit == 0:
		case leg.Currency != c.Currency || -leg.Amount > left:
			return Confined, leg.Account
		default:
			left += leg.Amount
		}
	}
	return OK, 0
}

func (r *Restrictions) Fields(c *codec.Coder) {
	c.Bool(&r.Suspended)
	c.Bool(&r.ReceiveOnly)
	codec.Uints(c, &r.Accounts)
	codec.Int(c, &r.Limit)
	c.Fixed(r.Currency[:])
	if c.Version >= version.Second {
		codec.Int(c, &r.DailyLimit)
	}
}

func (k *Confinement) Fields(c *codec.Coder) {
	k.Terminal.Fields(c)
	k.Restrictions.Fields(c)
	codec.Uint(c, &k.Version)
}
