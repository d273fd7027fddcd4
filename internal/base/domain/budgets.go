package domain

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A BudgetScope says whose budget is meant. It is a member's number, or one of the two constants.
type BudgetScope uint64

// The scopes that are not one member.
const (
	DefaultScope BudgetScope = math.MaxUint32 + 1 + iota // each member that has no budget of its own
	TotalScope                                           // all members together
)

// ParseBudgetScope reads what String writes. It returns zero for anything else.
func ParseBudgetScope(text string) BudgetScope {
	switch text {
	case "default":
		return DefaultScope
	case "total":
		return TotalScope
	}
	member, err := strconv.ParseUint(text, 10, 32)
	if err != nil || text[0] == '0' { // with two spellings, a client could fail to find the version that it must name
		return 0
	}
	return BudgetScope(member)
}

func (s BudgetScope) String() string {
	switch s {
	case DefaultScope:
		return "default"
	case TotalScope:
		return "total"
	}
	return fmt.Sprint(uint64(s))
}

// An Override is what an operator has set for one scope. A figure that is zero is not set.
// An override that has been cleared is kept, because its version must go on refusing late calls.
type Override struct {
	Scope   BudgetScope
	Budget  Budget
	Version Revision
}

// Overrides are the budgets that operators have set. Each figure of a member's budget
// is its own if that is set, or else the default, or else the cluster file's.
type Overrides struct {
	// A leader reads these two for every call, so they are kept out of the map.
	byDefault, total Override
	members          map[BudgetScope]Override // only operators can add to it
}

// Get returns a scope's override, which is empty if it has never been set.
func (o *Overrides) Get(scope BudgetScope) Override {
	found := o.members[scope]
	switch scope {
	case DefaultScope:
		found = o.byDefault
	case TotalScope:
		found = o.total
	}
	found.Scope = scope
	return found
}

// Put replaces a scope's override.
func (o *Overrides) Put(next Override) {
	switch {
	case next.Scope == DefaultScope:
		o.byDefault = next
	case next.Scope == TotalScope:
		o.total = next
	case o.members == nil:
		o.members = map[BudgetScope]Override{next.Scope: next}
	default:
		o.members[next.Scope] = next
	}
}

// All returns the default, the total, and then the members' in order.
func (o *Overrides) All() []Override {
	all := []Override{o.Get(DefaultScope), o.Get(TotalScope)}
	for _, scope := range slices.Sorted(maps.Keys(o.members)) {
		all = append(all, o.members[scope])
	}
	return all
}

// Of returns the budget that is in effect for a member.
func (o *Overrides) Of(member MemberID, file *Limits) Budget {
	if o.members == nil && o.byDefault == (Override{}) { // as is usual
		return file.Budget
	}
	return o.members[BudgetScope(member)].Budget.or(o.byDefault.Budget).or(file.Budget)
}

// Total returns the total that is in effect.
func (o *Overrides) Total(file *Limits) TotalBudget {
	return TotalBudget{
		OtherWork: cmp.Or(o.total.Budget.OtherWork, file.Total.OtherWork),
		KeptBytes: cmp.Or(o.total.Budget.KeptBytes, file.Total.KeptBytes),
	}
}

// InEffect returns the budget that is in effect for any scope.
func (o *Overrides) InEffect(scope BudgetScope, file *Limits) Budget {
	switch scope {
	case DefaultScope:
		return o.byDefault.Budget.or(file.Budget)
	case TotalScope:
		total := o.Total(file)
		return Budget{OtherWork: total.OtherWork, KeptBytes: total.KeptBytes}
	}
	return o.Of(MemberID(scope), file)
}

func (b Budget) or(fallback Budget) Budget {
	return Budget{
		Payments:          cmp.Or(b.Payments, fallback.Payments),
		OtherWork:         cmp.Or(b.OtherWork, fallback.OtherWork),
		KeptBytes:         cmp.Or(b.KeptBytes, fallback.KeptBytes),
		TerminalKeptBytes: cmp.Or(b.TerminalKeptBytes, fallback.TerminalKeptBytes),
		GatewayKeptBytes:  cmp.Or(b.GatewayKeptBytes, fallback.GatewayKeptBytes),
	}
}

func (b *Budget) Fields(c *codec.Coder) {
	codec.Int(c, &b.Payments)
	codec.Int(c, &b.OtherWork)
	codec.Int(c, &b.KeptBytes)
	codec.Int(c, &b.TerminalKeptBytes)
	codec.Int(c, &b.GatewayKeptBytes)
}

func (o *Override) Fields(c *codec.Coder) {
	codec.Uint(c, &o.Scope)
	o.Budget.Fields(c)
	codec.Uint(c, &o.Version)
}
