package call

import (
	"cmp"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// OnAccount addresses a request to an account.
type OnAccount struct{ Account domain.AccountID }

func (r *OnAccount) Shard(t *domain.Topology) domain.ShardID { return t.ShardOfAccount(r.Account) }

func (r *OnAccount) Check(domain.TerminalID) *domain.Problem {
	return refuseIf(r.Account == 0, domain.Malformed, "no account is named: accounts are numbered from 1")
}

// OnShard addresses a request to a shard, which the door must know to exist.
type OnShard struct {
	To domain.ShardID
	// Among is how many shards its sender takes the cluster to have, or 0 if its meaning does not depend on that.
	// A shard that has split since refuses it. It travels with the ask, and is not logged.
	Among int
}

// Address returns itself. Requests that lack this method are routed by a key.
func (r *OnShard) Address() *OnShard { return r }

// AddressOf returns nil for a request that is routed by a key.
func AddressOf(r Request) *OnShard {
	if addressed, ok := r.(interface{ Address() *OnShard }); ok {
		return addressed.Address()
	}
	return nil
}

func (r *OnShard) Shard(*domain.Topology) domain.ShardID { return r.To }

type (
	// GetAccount is answered with a *domain.Account.
	GetAccount struct {
		OnAccount
		// ToChange asks for the controls that a SetControls would replace, whether or not every shard has heard of them.
		ToChange bool
	}
	// SetDelegates is answered with a *domain.Account.
	SetDelegates struct {
		OnAccount
		Delegates []domain.MemberID
		Replaces  domain.Revision
	}
	// SetGuard says whether strangers' authorisations are kept from crediting an account. It is answered with a *domain.Account.
	SetGuard struct {
		OnAccount
		Guarded  bool
		Replaces domain.Revision
	}
	// SetScreening says whether an account's owner insists on voting on its credits. It is answered with a *domain.Account.
	SetScreening struct {
		OnAccount
		Screened bool
		Replaces domain.Revision
	}
	// Statement is answered with *domain.Postings, newest first.
	Statement struct {
		OnAccount
		Cursor uint64 // zero for the first page
		Limit  int
		// It has the postings that are dated from From, and before Until. Zero leaves that end open.
		// With either, a page may end during a search, so Cursor may be the number of any account's posting.
		From, Until domain.WallTime
		// Reference, unless it is empty, leaves out the postings that have another. They still count towards Limit.
		Reference string
		// RefundsOf, if set, leaves only the credits that refund a sale, and ends at that sale's posting.
		// With From, from version 4, that posting is listed and ends only its page.
		// It needs no right to the account, so only a router sets it, and never gives the answer to its caller.
		RefundsOf *domain.PaymentID
	}
	// ListAccounts is answered with *domain.Accounts from one shard, in the order in which they were opened.
	ListAccounts struct {
		OnShard
		After uint64 // so many of the shard's accounts
		// Member owns them or is a delegate. An operator may name any, or none for all accounts.
		Member domain.MemberID
	}
	// FindReadable is answered with a *Readable. Only a door makes it, to learn whether a caller has a payment on a statement.
	FindReadable struct {
		OnShard
		Accounts []domain.AccountID // on any shards
	}
	// Feed is answered with *domain.Postings from one shard, oldest first.
	Feed struct {
		OnShard
		Cursor uint64 // zero for the first page
		Limit  int
		// ParentsCursor is its reader's on the shard that this one was split from.
		ParentsCursor uint64
		Search        domain.Search
	}
)

// Readable is the first of a FindReadable's accounts that is on the shard and that the caller may read, or zero.
type Readable struct{ Account domain.AccountID }

func (a *Readable) Fields(c *codec.Coder) { codec.Uint(c, &a.Account) }

func (r *FindReadable) Check(domain.TerminalID) *domain.Problem { return nil }

func (r *SetDelegates) Check(caller domain.TerminalID) *domain.Problem {
	if p := r.OnAccount.Check(caller); p != nil {
		return p
	}
	return checkMembers(r.Delegates, domain.MaxDelegates)
}

func (r *Statement) Check(caller domain.TerminalID) *domain.Problem {
	r.Limit = pageLimit(r.Limit, domain.MaxPage)
	return cmp.Or(r.OnAccount.Check(caller), domain.CheckReference(r.Reference))
}

func (r *ListAccounts) Check(caller domain.TerminalID) *domain.Problem {
	r.Member = cmp.Or(r.Member, caller.Member())
	return refuseIf(r.Member != caller.Member() && !caller.Operator(), domain.NotPermitted, "only operators list another member's accounts: leave the member out")
}

func (r *Feed) Check(domain.TerminalID) *domain.Problem {
	r.Limit = pageLimit(r.Limit, domain.MaxFeedPage)
	return domain.CheckReference(r.Search.Reference)
}

func pageLimit(asked, most int) int {
	if asked <= 0 {
		return domain.MaxPage
	}
	return min(asked, most)
}

func (r *GetAccount) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	c.Bool(&r.ToChange)
}

func (r *SetDelegates) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	codec.Uints(c, &r.Delegates)
	codec.Uint(c, &r.Replaces)
}

func (r *SetGuard) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	c.Bool(&r.Guarded)
	codec.Uint(c, &r.Replaces)
}

func (r *SetScreening) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	c.Bool(&r.Screened)
	codec.Uint(c, &r.Replaces)
}

func (r *Statement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	codec.Uint(c, &r.Cursor)
	codec.Int(c, &r.Limit)
	codec.Int(c, &r.From)
	codec.Int(c, &r.Until)
	c.String(&r.Reference)
	if c.Version >= version.Third {
		codec.Optional(c, &r.RefundsOf)
	}
}

func (r *ListAccounts) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.After)
	codec.Uint(c, &r.Member)
}

func (r *FindReadable) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uints(c, &r.Accounts)
}

func (r *Feed) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Cursor)
	codec.Int(c, &r.Limit)
	if c.Version >= version.Second {
		codec.Uint(c, &r.ParentsCursor)
		r.Search.Fields(c)
	}
}
