package admission

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// VotersAtMost counts a terminal twice if it is named twice, which saves making a list.
func VotersAtMost(t *domain.Terms) int {
	voters := len(t.Voters)
	for _, leg := range t.Legs {
		if leg.Signer != 0 && leg.Signer != t.Proposer {
			voters++
		}
	}
	for _, fence := range t.Fences {
		if fence.Holder != t.Proposer {
			voters++
		}
	}
	return voters
}

// PaymentCost is the Cost of a proposal, and of each invitation that is sent again.
func PaymentCost(t *domain.Terms) int {
	return 1 + (len(t.Legs)+len(t.Fences))/4 + VotersAtMost(t)/2 + len(t.Details)/256
}

// InvitationsCost is what a proposal costs the doors, which write out its terms for each voter.
func InvitationsCost(t *domain.Terms) int {
	return (1 + (len(t.Legs)+len(t.Fences))/4 + len(t.Details)/1024) * VotersAtMost(t)
}

// Cost returns roughly what a request costs a leader, counted in small payments.
func Cost(request call.Request) int {
	switch r := request.(type) {
	case *call.Pay:
		return PaymentCost(&r.Terms)
	case *call.Status:
		if r.Receipt {
			return 16
		}
	case *call.Put:
		return 1 + len(r.Data)/64
	case *call.Get, *call.DeclarePool, *call.GetInviters, *call.SetInviters:
		return 4
	case *call.Watch, *call.DeletePool:
		return 8
	case *call.GetConfinement, *call.SetConfinement, *call.GetRequirement, *call.SetRequirement, *call.GetRefunded, *call.FindOrder:
		return 4
	case *call.Inspect, *call.SetDelegates, *call.SetGuard, *call.SetDailyLimit: // the last three write a whole page of accounts
		return 32
	case *call.GetSettlement, *call.ListActs: // which read a page from the disk
		return 32
	case *call.ListAccounts, *call.ListHolds, *call.Survey:
		return 128
	case *call.SetScreening: // every shard looks at all its open payments
		return 512
	case *call.Statement:
		return 1 + r.Limit/2
	}
	return 1
}
