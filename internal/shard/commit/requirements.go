package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// What is required of a member holds for a payment that it proposes, that it signs a debit of, or that debits an account of its own.
// So it cannot have another member propose for it, or sign as its delegate. Only an account's shard knows the owner, and it tells the coordinator.

// meetsRequirements aborts an undecided payment if it lacks something that is required of any of the members.
func (c *Coordinator) meetsRequirements(p *Payment, members ...domain.MemberID) bool {
	for _, member := range members {
		if r := c.Requirements[member]; r != nil {
			if why, unmet := r.Unmet(&p.Terms, c.prepaidUnder(r, p)); unmet {
				c.abort(p, why)
				return false
			}
		}
	}
	return true
}

// bound returns Prepared.Bound for a part whose legs are all held.
func (s *Participant) bound(p *part) (members []domain.MemberID) {
	if len(s.Requirements) == 0 {
		return nil
	}
	for _, leg := range p.Legs {
		if !leg.Debit() {
			continue
		}
		for _, member := range [...]domain.MemberID{leg.Signer.Member(), s.ledger.Owner(leg.Account)} {
			if member != p.ID.Member() && s.Requirements.Bind(member) && !slices.Contains(members, member) {
				members = append(members, member)
			}
		}
	}
	return members
}
