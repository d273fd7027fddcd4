package call

import (
	"cmp"
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// These settings are kept on every shard. A door sends each call to all of them, and a change may reach
// only some. So Replaces is the highest version that any shard has, and a shard that is behind catches up.
type (
	// GetBudgets is answered with *Budgets.
	GetBudgets struct{ OnShard }
	// SetBudget replaces one override, and is answered with a *domain.Done.
	SetBudget struct {
		OnShard
		For domain.BudgetScope
		domain.Budget
		Replaces domain.Revision
	}
	// GetInviters is answered with the caller's *domain.Inviters.
	GetInviters struct{ OnShard }
	// SetInviters replaces the caller's, and is answered with *domain.Inviters.
	SetInviters struct {
		OnShard
		Members  []domain.MemberID
		Replaces domain.Revision
	}
)

// Budgets are one shard's overrides.
type Budgets struct{ Overrides []domain.Override }

func (r *GetBudgets) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

func (r *SetBudget) Check(caller domain.TerminalID) *domain.Problem {
	figures := []int{r.Payments, r.OtherWork, r.KeptBytes, r.TerminalKeptBytes, r.GatewayKeptBytes}
	return cmp.Or(operatorsOnly(caller),
		refuseIf(r.For == 0 || r.For > domain.TotalScope, domain.Malformed, "there is no such budget: name default, total or a member's number"),
		refuseIf(slices.Min(figures) < 0 || slices.Max(figures) > math.MaxUint32, domain.Malformed, "a budget is out of range: give from 1 to 2^32-1"),
		refuseIf(r.For == domain.TotalScope && r.Budget != domain.Budget{OtherWork: r.OtherWork, KeptBytes: r.KeptBytes}, domain.Malformed,
			"the total is only of other work and of kept bytes: leave out the rest"),
		checkReplaces(r.Replaces))
}

func (r *GetInviters) Check(caller domain.TerminalID) *domain.Problem { return terminalsOnly(caller) }

func (r *SetInviters) Check(caller domain.TerminalID) *domain.Problem {
	if p := cmp.Or(terminalsOnly(caller), checkMembers(r.Members, domain.MaxInviters), checkReplaces(r.Replaces)); p != nil {
		return p
	}
	// The list is shared with the requests to other shards, so sort a copy.
	r.Members = slices.Compact(slices.Sorted(slices.Values(r.Members)))
	return nil
}

// checkReplaces keeps a version from wrapping round to zero, which would let every late call in.
func checkReplaces(version domain.Revision) *domain.Problem {
	return refuseIf(version == math.MaxUint32, domain.Malformed, "there is no version after 2^32-1: name the version that you read")
}

func (r *GetBudgets) Fields(c *codec.Coder) { codec.Uint(c, &r.To) }

func (r *SetBudget) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.For)
	r.Budget.Fields(c)
	codec.Uint(c, &r.Replaces)
}

func (b *Budgets) Fields(c *codec.Coder) { codec.Slice(c, &b.Overrides) }

func (r *GetInviters) Fields(c *codec.Coder) { codec.Uint(c, &r.To) }

func (r *SetInviters) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uints(c, &r.Members)
	codec.Uint(c, &r.Replaces)
}
