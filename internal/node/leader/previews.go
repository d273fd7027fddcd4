package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// previewLasts is as in the clients.
const previewLasts = 2 * time.Second

// previewed has the gateways that were shown previews for their members, so that the same ones are invited.
// Each counts as an open invitation. One that no invitation follows is dropped within twice previewLasts.
type previewed struct {
	newer, older map[previewedSeat]*gateway
	ageAt        domain.LeaseTime
}

type previewedSeat struct {
	id    domain.PaymentID
	party domain.TerminalID
}

// preview shows a proposal that is entering the log to those of its voters that have asked for that, so that they can think while it is replicated.
//
// Invariant (termination): a preview has no digest, so nobody can vote on it. Otherwise: a voter prepares, and
// says yes; the leader dies before the entry is replicated; the proposer vanishes; nobody can ever tell the voter an outcome.
func (l *Leader) preview(c call.Call, r *call.Pay) {
	if !l.Presence.AnyPreviews() {
		return
	}
	var room [4]domain.TerminalID
	checked := false
	for _, party := range r.Terms.PartiesIn(room[:])[1:] {
		voter := party
		if party.WholeMember() {
			voter = l.chooseForPreview(r.ID, party)
		}
		door := l.Presence.PreviewsAt(voter)
		if door == 0 || l.shard.IsRevoked(voter) {
			continue
		}
		if !checked && !l.shard.WouldStart(c, r) { // so whoever may not invite a voter cannot reach it this way
			return
		}
		checked = true
		if party.WholeMember() && !l.members.previewed.add(previewedSeat{r.ID, party}, l.gateway(voter)) {
			continue
		}
		l.Tally.Messages++
		l.meter.Add(r.Terms.Proposer, admission.Invitations, 1)
		l.out.invite = peer.Invite{To: voter, Invitation: domain.Invitation{ID: r.ID, Terms: r.Terms, Remaining: r.Terms.VoteTimeout, ForMember: party.WholeMember()}}
		l.Network.Send(door, &l.out.invite)
	}
}

// chooseForPreview returns the gateway that would now be asked for a member's vote, whether or not it wants previews. Or it returns 0.
func (l *Leader) chooseForPreview(id domain.PaymentID, party domain.TerminalID) domain.TerminalID {
	if l.version < version.Fourth {
		return 0
	}
	var unlogged commit.Payment
	unlogged.ID = id
	return l.choose(seat{&unlogged, party}, func(domain.TerminalID) bool { return true })
}

// add reports false for a proposal that is repeated before it is applied.
func (p *previewed) add(s previewedSeat, g *gateway) bool {
	if p.newer[s] != nil || p.older[s] != nil {
		return false
	}
	if p.newer == nil {
		p.newer = map[previewedSeat]*gateway{}
	}
	p.newer[s] = g
	g.open++
	return true
}

// take returns the gateway that was shown a payment for its member, or 0, and forgets that.
func (p *previewed) take(s previewedSeat) domain.TerminalID {
	for _, some := range []map[previewedSeat]*gateway{p.newer, p.older} {
		if g := some[s]; g != nil {
			delete(some, s)
			g.open--
			return g.id
		}
	}
	return 0
}

func (p *previewed) age(now domain.LeaseTime) {
	if now < p.ageAt {
		return
	}
	p.ageAt = now.Add(previewLasts)
	for _, g := range p.older {
		g.open--
	}
	p.older = p.newer
	p.newer = nil
}
