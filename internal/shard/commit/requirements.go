package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// What is required of a member holds for a payment that it proposes, that it signs a debit of, or that debits an account of its own.
// So it cannot have another member propose for it, or sign as its delegate. Only an account's shard knows the owner, and it tells the coordinator.

// meetsRequirements aborts an undecided payment if it lacks something that is required of any of the members.
func (c *Coordinator) meetsRequirements(p *Payment, members ...domain.MemberID) bool {
	for _, member := range members {
		if r := c.Requirements[member]; r != nil && !c.meets(p, r) {
			return false
		}
	}
	return true
}

// meetsMissed is meetsRequirements for those of a participant's that are newer than this shard's.
// Otherwise: a shard is down when a requirement is set; its member anchors every payment there; no account of its pays the fee.
func (c *Coordinator) meetsMissed(p *Payment, required []domain.Requirement) bool {
	for _, r := range required {
		if own := c.Requirements[r.Member]; (own == nil || own.Version < r.Version) && !c.meets(p, r.PaidAsUnder(own)) {
			return false
		}
	}
	return true
}

func (c *Coordinator) meets(p *Payment, r *domain.Requirement) bool {
	hold := c.raisedBy(p)
	before := c.paidBefore(hold, p, r)
	if why, unmet := r.Unmet(&p.Terms, before); unmet {
		c.abort(p, why)
		return false
	}
	c.noteFee(hold, p, r, before)
	return true
}

// required returns Prepared.Required.
func (s *Participant) required(p *part, bound []domain.MemberID) (required []domain.Requirement) {
	if len(s.Requirements) == 0 || s.Version < version.Third || !slices.ContainsFunc(p.Legs, domain.Leg.Debit) {
		return nil
	}
	for _, member := range append(slices.Clip(bound), p.ID.Member()) {
		if r := s.Requirements[member]; s.Requirements.Bind(member) {
			required = append(required, domain.Requirement{Member: member, Demands: r.Demands, Version: r.Version})
		}
	}
	return required
}

// bound returns Prepared.Bound for a part whose legs are all held.
func (s *Participant) bound(p *part) (members []domain.MemberID) {
	if len(s.Requirements) == 0 && p.Payee == 0 {
		return nil
	}
	for _, leg := range p.Legs {
		if !leg.Debit() {
			continue
		}
		for _, member := range [...]domain.MemberID{leg.Signer.Member(), s.ledger.Owner(leg.Account)} {
			ownerOfHold := p.Payee != 0 && member != leg.Signer.Member() && s.Version >= version.Third
			if member != p.ID.Member() && (ownerOfHold || s.Requirements.Bind(member)) && !slices.Contains(members, member) {
				members = append(members, member)
			}
		}
	}
	return members
}
