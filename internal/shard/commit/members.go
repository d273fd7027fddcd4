package commit

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A party may be a whole member, so that it can vote while any one of its gateways lives. The first
// vote that a gateway casts for it is its vote. Gateways need not know of each other, so a later
// one changes nothing and is no lie. From then on, that gateway answers for the yes as any signer does.

// CastBy returns the gateway that voted for each party that is a member, in the order of the log.
func (r *Record) CastBy() []domain.TerminalID {
	if r.castBy == nil {
		return nil
	}
	return *r.castBy
}

// MayCast refuses a gateway that cannot cast its member's vote on a payment.
func (c *Coordinator) MayCast(gateway domain.TerminalID, p *Payment) domain.Code {
	switch own := c.Confinements[gateway]; {
	case own != nil && own.Suspended:
		return domain.Suspended
	case own != nil && !own.None():
		return domain.Confined
	case !c.Accepts(gateway, p.ID.Member()):
		return domain.NotPermitted
	}
	return domain.OK
}

// weighForMember is Weigh for a vote that has passed CheckVote. A refusal ends nothing, since another gateway may yet vote.
func (c *Coordinator) weighForMember(p *Payment, gateway domain.TerminalID) (_ *Payment, news bool, _ *domain.Problem) {
	if !p.Awaits(gateway.Member().Party()) {
		return p, false, nil
	}
	switch code := c.MayCast(gateway, p); code {
	case domain.OK:
		return p, true, nil
	case domain.NotPermitted:
		return nil, false, domain.Refuse(code, "%s takes no invitations from member %d, so it cannot vote on payment %s: change its inviters", gateway, p.ID.Member(), p.ID)
	default:
		return nil, false, domain.Refuse(code, "%s is %s, so it cannot vote for its member: use a gateway that is not", gateway, code)
	}
}

// Awaits reports whether a payment is undecided and lacks a party's vote.
func (p *Payment) Awaits(party domain.TerminalID) bool {
	return !p.Final() && p.bit(party)&^p.Yes != 0
}

// signedByCasters returns some legs, with each member that signs one replaced by the gateway that cast its yes.
// So an account's shard can look at that gateway's revocation and confinement, which the coordinator may have missed.
func (p *Payment) signedByCasters(legs []domain.Leg) []domain.Leg {
	if len(p.CastBy()) == 0 {
		return legs
	}
	legs = slices.Clone(legs)
	for _, gateway := range p.CastBy() {
		for i := range legs {
			if legs[i].Signer == gateway.Member().Party() {
				legs[i].Signer = gateway
			}
		}
	}
	return legs
}

// seatOf returns the bit of the party that a vote is cast for, or 0.
func (p *Payment) seatOf(voter domain.TerminalID, v *call.Vote) uint32 {
	if v.ForMember {
		return p.bit(voter.Member().Party())
	}
	return p.seat(voter, v.Digest)
}
