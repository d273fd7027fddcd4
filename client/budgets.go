package client

import (
	"context"
	"fmt"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Budget is what may be used of each shard in a second. docs/admission.md explains
// the figures. The total has only OtherWork and KeptBytes.
type Budget struct {
	Payments          uint64 `json:"payments,omitempty"`
	OtherWork         uint64 `json:"other_work,omitempty"`
	KeptBytes         uint64 `json:"kept_bytes,omitempty"`
	TerminalKeptBytes uint64 `json:"terminal_kept_bytes,omitempty"`
	GatewayKeptBytes  uint64 `json:"gateway_kept_bytes,omitempty"`
}

// A BudgetScope says whose budget is meant.
type BudgetScope string

// The scopes that are not one member.
const (
	DefaultBudget BudgetScope = "default" // each member's, unless it has its own
	TotalBudget   BudgetScope = "total"   // all members' together
)

// MemberBudget returns the scope of one member's own budget.
func MemberBudget(member uint32) BudgetScope { return BudgetScope(fmt.Sprint(member)) }

// A ScopedBudget is the default, the total or one member's.
type ScopedBudget struct {
	Scope BudgetScope `json:"scope"`
	// Set is what operators have set. A figure that is zero is not set.
	Set Budget `json:"set"`
	// InEffect is Set, filled in from the default and then from the cluster file.
	InEffect Budget `json:"in_effect"`
	Version  uint32 `json:"version"`
	// Partial means that the last change did not reach every shard. Make it again.
	Partial bool `json:"partial,omitempty"`
}

// Budgets are a cluster's.
type Budgets struct {
	// Scopes are the default, the total, and each member that has ever had its own budget.
	Scopes []ScopedBudget `json:"scopes"`
	// SilentShards did not answer, and may have later versions.
	SilentShards []uint32 `json:"silent_shards,omitempty"`
}

// Of returns one scope's budget. For a member that has never had its own, that is the default.
func (b Budgets) Of(scope BudgetScope) ScopedBudget {
	found := ScopedBudget{Scope: scope}
	for _, s := range b.Scopes {
		switch s.Scope {
		case scope:
			return s
		case DefaultBudget:
			found.InEffect = s.InEffect
		}
	}
	return found
}

// Budgets reads the budgets from every shard that answers. It is for operators.
func (c *Client) Budgets(ctx context.Context) (Budgets, error) {
	m, err := operate(ctx, c, pb.OperatorClient.GetBudgets, &pb.GetBudgetsRequest{})
	scopes := each(m.GetBudgets(), func(b *pb.ScopedBudget) ScopedBudget {
		return ScopedBudget{BudgetScope(b.Scope), budgetFrom(b.Set), budgetFrom(b.InEffect), b.Version, b.Partial}
	})
	return Budgets{scopes, m.GetSilentShards()}, err
}

// SetBudget replaces what is set for a scope. Figures that are zero are cleared. While a shard is down it takes effect
// on the others, and goes on trying. Once it has succeeded, no attempt of an earlier call can take effect. It is for operators.
func (c *Client) SetBudget(ctx context.Context, scope BudgetScope, b Budget) error {
	budget := &pb.Budget{Payments: b.Payments, OtherWork: b.OtherWork, KeptBytes: b.KeptBytes,
		TerminalKeptBytes: b.TerminalKeptBytes, GatewayKeptBytes: b.GatewayKeptBytes}
	return replaceEverywhere(func() (uint32, bool, error) {
		present, err := c.Budgets(ctx)
		return present.Of(scope).Version, len(present.SilentShards) == 0, err
	}, func(replaces uint32) error {
		_, err := operate(ctx, c, pb.OperatorClient.SetBudget, &pb.SetBudgetRequest{Scope: string(scope), Budget: budget, Replaces: replaces})
		return err
	})
}

func budgetFrom(b *pb.Budget) Budget {
	return Budget{b.GetPayments(), b.GetOtherWork(), b.GetKeptBytes(), b.GetTerminalKeptBytes(), b.GetGatewayKeptBytes()}
}
