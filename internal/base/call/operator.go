package call

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Bounds on one OpenAccounts.
const (
	maxRuns   = 4096
	maxOpened = 65_536
)

type (
	// OpenAccounts opens those of the accounts that are this shard's, and is
	// answered with a *domain.Done. A door sends it to every shard with
	// CheckOnly first, so that a conflict on one shard changes none. That is answered with *Closures.
	OpenAccounts struct {
		OnShard
		Runs      []domain.AccountRun
		CheckOnly bool
	}
	// Revoke goes to every shard, and is answered with a *domain.Done.
	Revoke struct {
		OnShard
		Terminal domain.TerminalID
	}
	// EndLease is answered with a *domain.Released.
	EndLease struct {
		OnResource
		Token domain.Token
	}
	// Survey is answered with a *domain.Survey.
	Survey struct {
		OnShard
		Limit int
		// AuthorisedBy, unless it is zero, narrows the open payments to the authorisations that it has agreed to.
		AuthorisedBy domain.TerminalID
		// After, if set, is the last of those on the page before.
		After *domain.PaymentID
		// AllEvidence lifts the limit from that list.
		AllEvidence bool
	}
	// Upgrade raises the cluster's version, if every server has it. It goes to
	// every shard, and is answered with a *domain.Done.
	Upgrade struct {
		OnShard
		Version version.Number
	}
	// Activate gives a shard a new generation, which a restored one needs before it serves.
	// It goes to every shard, and is answered with a *domain.Done.
	Activate struct {
		OnShard
		Generation domain.Generation
		// LongestLease is the longest that an earlier life can have granted.
		LongestLease time.Duration
		// Revoked are revoked first. They come in earlier calls, which have OnlyRevokes, and otherwise only note that the activation has begun.
		Revoked     []domain.TerminalID
		OnlyRevokes bool
		// Admits lets in those whom the folders of earlier clusters enrolled.
		Admits bool
		// Recorded, from version 4, binds a shard that awaits its activation. It too comes in the earlier calls.
		Recorded *Recorded
	}
	// CloseGap ends the time in which a restored shard's members may propose their lost payments
	// again. It goes to every shard, and is answered with a *domain.Done.
	CloseGap struct{ OnShard }
	// Cut asks for a picture of the cluster that is consistent across shards.
	// It goes to every shard, and is answered with a *domain.Done.
	// A shard that has reached Number does nothing, so a late or repeated call is harmless.
	Cut struct {
		OnShard
		Number uint64 // one more than any shard's LastCut
	}
	// LastCut is answered with a *domain.CutNumber.
	LastCut struct{ OnShard }
)

func (r *OpenAccounts) Check(caller domain.TerminalID) *domain.Problem {
	if p := operatorsOnly(caller); p != nil {
		return p
	}
	var total uint64
	for _, run := range r.Runs {
		total += uint64(run.Count)
		if p := CheckRun(run); p != nil {
			return p
		}
	}
	if len(r.Runs) > maxRuns || total > maxOpened {
		return domain.Refuse(domain.TooLarge, "%d accounts in %d runs: open at most %d in %d at a time", total, len(r.Runs), maxOpened, maxRuns)
	}
	// The runs may be shared with the requests to other shards, so sort a copy.
	runs := slices.SortedFunc(slices.Values(r.Runs), func(a, b domain.AccountRun) int { return cmp.Compare(a.First, b.First) })
	for i := 1; i < len(runs); i++ {
		if runs[i].First < runs[i-1].First+domain.AccountID(runs[i-1].Count) {
			return domain.Refuse(domain.Malformed, "account %d is in two runs: name each account once", runs[i].First)
		}
	}
	return nil
}

// Accounts visits those of the accounts that are one shard's, each with its run.
func (r *OpenAccounts) Accounts(t *domain.Topology, on domain.ShardID) iter.Seq2[domain.AccountID, *domain.AccountRun] {
	return func(yield func(domain.AccountID, *domain.AccountRun) bool) {
		for i := range r.Runs {
			run := &r.Runs[i]
			for id := run.First; id < run.First+domain.AccountID(run.Count); id++ {
				if t.ShardOfAccount(id) == on && !yield(id, run) {
					return
				}
			}
		}
	}
}

// CheckRun refuses a run that no shard would open.
func CheckRun(run domain.AccountRun) *domain.Problem {
	return cmp.Or(
		refuseIf(run.First == 0 || run.Count == 0 || uint64(run.First) > math.MaxUint64-uint64(run.Count), domain.Malformed,
			"a run of accounts is empty or out of range: number them from 1, with a count of at least 1"),
		refuseIf(run.Owner == 0, domain.Malformed, "an account has no owner: members are numbered from 1"),
		refuseIf(!run.Currency.Valid(), domain.Malformed, "an account has no valid currency: use three capital letters"),
		refuseIf(run.Floor > 0, domain.BadAmount, "a floor is above zero: use zero, or a negative one for a settlement account"),
		refuseIf(run.Opening < run.Floor, domain.BadAmount, "an opening balance is below its floor: raise it, or lower the floor"),
		checkMembers(run.Delegates, domain.MaxDelegates))
}

func (r *Revoke) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller),
		refuseIf(r.Terminal.Number() == 0, domain.Malformed, "no terminal is named: give its member and number"),
		refuseIf(r.Terminal == caller, domain.NotPermitted, "an operator cannot revoke itself: use another operator's credentials"))
}

func (r *EndLease) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller), r.Resource.Check(caller))
}

func (r *Survey) Check(caller domain.TerminalID) *domain.Problem {
	r.Limit = pageLimit(r.Limit, domain.MaxPage)
	return operatorsOnly(caller)
}

func (r *Upgrade) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

func (r *Activate) Check(caller domain.TerminalID) *domain.Problem {
	return cmp.Or(operatorsOnly(caller),
		refuseIf(r.Generation == 0 || r.Generation > domain.MaxGeneration, domain.Malformed, "there is no such generation: use tollgate activate"))
}

func (r *CloseGap) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

func (r *Cut) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

func (r *LastCut) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

// Closures counts the accounts of an OpenAccounts that are closing or closed. Opening them again leaves them so.
type Closures struct {
	Count uint64
	// Highest is the number of one of them, or zero.
	Highest domain.AccountID
}

// Add counts more of them.
func (k *Closures) Add(more Closures) {
	k.Count += more.Count
	k.Highest = max(k.Highest, more.Highest)
}

func (k *Closures) Fields(c *codec.Coder) {
	codec.Uint(c, &k.Count)
	codec.Uint(c, &k.Highest)
}

func (r *OpenAccounts) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Slice(c, &r.Runs)
	c.Bool(&r.CheckOnly)
}

func (r *Revoke) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	r.Terminal.Fields(c)
}

func (r *EndLease) Fields(c *codec.Coder) {
	r.Resource.Fields(c)
	codec.Uint(c, &r.Token)
}

func (r *Survey) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Int(c, &r.Limit)
	r.AuthorisedBy.Fields(c)
	if c.Version >= version.Third {
		codec.Optional(c, &r.After)
		c.Bool(&r.AllEvidence)
	}
}

func (r *LastCut) Fields(c *codec.Coder) { codec.Uint(c, &r.To) }

func (r *Cut) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Number)
}

func (r *Upgrade) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Version)
}

func (r *CloseGap) Fields(c *codec.Coder) { codec.Uint(c, &r.To) }

func (r *Activate) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.Generation)
	codec.Int(c, &r.LongestLease)
	codec.Slice(c, &r.Revoked)
	c.Bool(&r.OnlyRevokes)
	c.Bool(&r.Admits)
	if c.Version >= version.Fourth {
		codec.Optional(c, &r.Recorded)
	}
}
