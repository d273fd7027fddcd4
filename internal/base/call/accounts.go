package call

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// OnAccount addresses a request to an account.
type OnAccount struct{ Account domain.AccountID }

func (r *OnAccount) Shard(t *domain.Topology) domain.ShardID { return t.ShardOfAccount(r.Account) }

func (r *OnAccount) Check(domain.TerminalID) *domain.Problem {
	return refuseIf(r.Account == 0, domain.Malformed, "no account is named: accounts are numbered from 1")
}

// OnShard addresses a request to a shard, which the door must know to exist.
type OnShard struct{ To domain.ShardID }

func (r *OnShard) Shard(*domain.Topology) domain.ShardID { return r.To }

type (
	// GetAccount is answered with a *domain.Account.
	GetAccount struct{ OnAccount }
	// SetDelegates is answered with a *domain.Account.
	SetDelegates struct {
		OnAccount
		Delegates []domain.MemberID
		Replaces  domain.Revision
	}
	// Statement is answered with *domain.Postings, newest first.
	Statement struct {
		OnAccount
		Cursor uint64 // zero for the first page
		Limit  int
		// It has the postings that are dated from From, and before Until. Zero leaves that end open.
		// With either, a page may end during a search, so Cursor may be the number of any account's posting.
		From, Until domain.WallTime
	}
	// Feed is answered with *domain.Postings from one shard, oldest first.
	Feed struct {
		OnShard
		Cursor uint64 // zero for the first page
		Limit  int
	}
)

func (r *SetDelegates) Check(caller domain.TerminalID) *domain.Problem {
	if p := r.OnAccount.Check(caller); p != nil {
		return p
	}
	return checkMembers(r.Delegates, domain.MaxDelegates)
}

func (r *Statement) Check(caller domain.TerminalID) *domain.Problem {
	r.Limit = pageLimit(r.Limit)
	return r.OnAccount.Check(caller)
}

func (r *Feed) Check(domain.TerminalID) *domain.Problem {
	r.Limit = pageLimit(r.Limit)
	return nil
}

func pageLimit(asked int) int {
	if asked <= 0 {
		return domain.MaxPage
	}
	return min(asked, domain.MaxPage)
}

func (r *GetAccount) Fields(c *codec.Coder) { codec.Uint(c, &r.Account) }

func (r *SetDelegates) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	codec.Uints(c, &r.Delegates)
	codec.Uint(c, &r.Replaces)
}

func (r *Statement) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	codec.Uint(c, &r.Cursor)
	codec.Int(c, &r.Limit)
	codec.Int(c, &r.From)
	codec.Int(c, &r.Until)
}

func (r *Feed) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Cursor)
	codec.Int(c, &r.Limit)
}
