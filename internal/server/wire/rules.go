package wire

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// GetRefunds asks for a sale, and then for each of its payers' totals. It never reaches the backend itself.
type GetRefunds struct{ call.Status }

// Refunds is the answer to a GetRefunds.
type Refunds struct {
	domain.Done
	totals []*pb.RefundTotal
}

// Add adds the total of one of the sale's debits.
func (r *Refunds) Add(debit domain.Leg, total *domain.Refunded) {
	r.totals = append(r.totals, &pb.RefundTotal{
		Account: uint64(debit.Account), Currency: debit.Currency.String(), Charged: -debit.Amount, Refunded: total.Committed, Count: total.Count,
		Latest: each(total.Latest, func(r domain.Refund) *pb.Refund { return &pb.Refund{Id: IDOut(&r.ID), Amount: r.Amount} }),
	})
}

func setRequirementIn(in *pb.SetRequirementRequest) call.Request {
	fees := each(in.Fees, func(f *pb.Fee) domain.Fee {
		return domain.Fee{Currency: domain.CurrencyOf(f.Currency), Account: domain.AccountID(f.Account), Fixed: f.Fixed, BasisPoints: f.BasisPoints}
	})
	return &call.SetRequirement{Member: domain.MemberID(in.Member), Demands: domain.Demands{Voter: TerminalIn(in.Voter), Fees: fees}, Replaces: domain.Revision(in.Replaces)}
}

type mergedRequirement struct {
	domain.Requirement
	partial bool
	silent  []uint32
}

// MergeRequirements returns the latest of the shards' copies, or nil if no shard answered.
func MergeRequirements(answers []call.Answer) call.Answer {
	merged := new(mergedRequirement)
	for shard, answer := range answers {
		other, answered := answer.(*domain.Requirement)
		if !answered {
			merged.silent = append(merged.silent, uint32(shard))
			continue
		}
		first := len(merged.silent) == shard
		merged.partial = merged.partial || !first && (other.Version != merged.Version || !other.Equal(&merged.Demands))
		if first || other.Version > merged.Version {
			merged.Requirement = *other
		}
	}
	if len(merged.silent) == len(answers) {
		return nil
	}
	return merged
}

func requirementOut(r *mergedRequirement) *pb.Requirement {
	fees := each(r.Fees, func(f domain.Fee) *pb.Fee {
		return &pb.Fee{Currency: f.Currency.String(), Account: uint64(f.Account), Fixed: f.Fixed, BasisPoints: f.BasisPoints}
	})
	return &pb.Requirement{Member: uint32(r.Member), Voter: TerminalOut(r.Voter), Fees: fees, Version: uint32(r.Version), Partial: r.partial, SilentShards: r.silent}
}
