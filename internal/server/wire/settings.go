package wire

import (
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This file makes one answer of every shard's copy of a setting.

type mergedInviters struct {
	domain.Inviters
	partial bool
}

// MergeInviters returns the latest of the shards' lists. None of the answers may be a problem.
func MergeInviters(answers []call.Answer) call.Answer {
	merged := &mergedInviters{Inviters: *answers[0].(*domain.Inviters)}
	for _, answer := range answers[1:] {
		other := answer.(*domain.Inviters)
		merged.partial = merged.partial || other.Version != merged.Version || !slices.Equal(other.Members, merged.Members)
		if other.Version > merged.Version {
			merged.Inviters = *other
		}
	}
	return merged
}

type mergedConfinement struct {
	domain.Confinement
	partial bool
	silent  []uint32
}

// MergeConfinements returns the latest of the shards' copies, or nil if no shard answered.
func MergeConfinements(answers []call.Answer) call.Answer {
	var merged *mergedConfinement
	var silent []uint32
	for shard, answer := range answers {
		other, answered := answer.(*domain.Confinement)
		switch {
		case !answered:
			silent = append(silent, uint32(shard))
		case merged == nil:
			merged = &mergedConfinement{Confinement: *other}
		case other.None() && merged.None(): // shards may have forgotten lifted confinements at different times
			merged.Version = max(merged.Version, other.Version)
		case other.Version > merged.Version:
			merged = &mergedConfinement{Confinement: *other, partial: true}
		case other.Version < merged.Version || !other.Equal(&merged.Restrictions):
			merged.partial = true
		}
	}
	if merged == nil {
		return nil
	}
	merged.silent = silent
	return merged
}

func confinementOut(c *mergedConfinement) *pb.Confinement {
	r := &pb.Restrictions{Suspended: c.Suspended, ReceiveOnly: c.ReceiveOnly, Accounts: numbers[uint64](c.Accounts), Limit: c.Limit, DailyLimit: c.DailyLimit}
	if c.Currency.Valid() {
		r.Currency = c.Currency.String()
	}
	return &pb.Confinement{Terminal: TerminalOut(c.Terminal), Restrictions: r, Version: c.Version, Partial: c.partial, SilentShards: c.silent}
}

func setConfinementIn(in *pb.SetConfinementRequest) (call.Request, *domain.Problem) {
	r := in.Restrictions
	set := &call.SetConfinement{Terminal: TerminalIn(in.Terminal), Replaces: in.Replaces, Restrictions: domain.Restrictions{
		Suspended: r.GetSuspended(), ReceiveOnly: r.GetReceiveOnly(), Accounts: numbers[domain.AccountID](r.GetAccounts()),
		Limit: r.GetLimit(), DailyLimit: r.GetDailyLimit(), Currency: domain.CurrencyOf(r.GetCurrency()),
	}}
	// A terminal that only receives can have no accounts or limits, and neither can a whole member.
	set.KeepsBounds = !in.Lift && !set.ReceiveOnly && set.Terminal.Number() != 0
	if r.GetCurrency() != "" && !set.Currency.Valid() { // or it could pass for none, and lift the confinement
		return set, domain.Refuse(domain.Malformed, "the limit has no valid currency: use three capital letters")
	}
	return set, nil
}

// The shards take an empty list, or a limit of zero, for no restriction. A caller must say that it means that, or taking the last right away would grant them all.

func setDailyLimitIn(in *pb.SetDailyLimitRequest) (call.Request, *domain.Problem) {
	set := &call.SetDailyLimit{OnAccount: call.OnAccount{Account: domain.AccountID(in.Account)}, Limit: in.Limit, Replaces: domain.Revision(in.Replaces)}
	switch {
	case in.Limit == 0 && !in.Lift:
		return set, domain.Refuse(domain.BadAmount, "a daily limit of zero would be no limit: give at least 1, or say that you lift it, with lift or Go's LiftDailyLimit")
	case in.Limit != 0 && in.Lift:
		return set, domain.Refuse(domain.Malformed, "a daily limit is both given and lifted: leave one out")
	}
	return set, nil
}

func setInvitersIn(in *pb.SetInvitersRequest) (call.Request, *domain.Problem) {
	set := &call.SetInviters{Members: numbers[domain.MemberID](in.Members), Replaces: domain.Revision(in.Replaces)}
	switch {
	case len(in.Members) == 0 && !in.Lift:
		return set, domain.Refuse(domain.Malformed, "an empty list would let anyone invite the terminal: name its own member, or say that you lift the list, with lift or the clients' LiftInviters")
	case len(in.Members) != 0 && in.Lift:
		return set, domain.Refuse(domain.Malformed, "a list of inviters is both given and lifted: leave one out")
	}
	return set, nil
}

// MergeBudgets returns the latest override of each scope, among the shards that answered.
func MergeBudgets(answers []call.Answer, file *domain.Limits) *pb.Budgets {
	out := new(pb.Budgets)
	var latest domain.Overrides
	copies := map[domain.Override]int{}
	for shard, answer := range answers {
		budgets, answered := answer.(*call.Budgets)
		if !answered {
			out.SilentShards = append(out.SilentShards, uint32(shard))
			continue
		}
		for _, override := range budgets.Overrides {
			copies[override]++
			if override.Version > latest.Get(override.Scope).Version {
				latest.Put(override)
			}
		}
	}
	for _, override := range latest.All() {
		out.Budgets = append(out.Budgets, &pb.ScopedBudget{
			Scope: override.Scope.String(), Set: budgetOut(override.Budget), InEffect: budgetOut(latest.InEffect(override.Scope, file)),
			Version: uint32(override.Version), Partial: copies[override] < len(answers)-len(out.SilentShards),
		})
	}
	return out
}

// SetBudgetIn returns what to ask of one shard.
func SetBudgetIn(on call.OnShard, in *pb.SetBudgetRequest) call.Request {
	figure := func(n uint64) int { return int(min(n, math.MaxInt)) }
	b := in.Budget
	return &call.SetBudget{OnShard: on, For: domain.ParseBudgetScope(in.Scope), Replaces: domain.Revision(in.Replaces), Budget: domain.Budget{
		Payments: figure(b.GetPayments()), OtherWork: figure(b.GetOtherWork()), KeptBytes: figure(b.GetKeptBytes()),
		TerminalKeptBytes: figure(b.GetTerminalKeptBytes()), GatewayKeptBytes: figure(b.GetGatewayKeptBytes()),
	}}
}

func budgetOut(b domain.Budget) *pb.Budget {
	return &pb.Budget{
		Payments: uint64(b.Payments), OtherWork: uint64(b.OtherWork), KeptBytes: uint64(b.KeptBytes),
		TerminalKeptBytes: uint64(b.TerminalKeptBytes), GatewayKeptBytes: uint64(b.GatewayKeptBytes),
	}
}
