package check

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// wholeMember returns a terminal's member, as a party.
func wholeMember(t terminal) terminal { return recording.TerminalOf(&pb.Terminal{Member: t.Member()}) }

// partyOf returns whose vote an event casts or asks for.
func partyOf(e *event) terminal {
	if e.Request.GetVote().GetForMember() || e.Invitation.GetForMember() {
		return wholeMember(e.Terminal)
	}
	return e.Terminal
}

// saidYesFor returns the gateways whose yes for a member may have counted.
func (p *payment) saidYesFor(member terminal) (gateways []terminal) {
	for _, e := range p.events {
		if e.Request.GetVote().GetYes() && partyOf(e) == member && !e.refused() {
			gateways = append(gateways, e.Terminal)
		}
	}
	return gateways
}

// checkFirstVotes checks that a member's vote stands, if it was answered before any gateway had sent the opposite.
func (w *worker) checkFirstVotes(p *payment, q *proposal) {
	for _, e := range p.events {
		vote := e.Request.GetVote()
		if !vote.GetForMember() || e.told() == nil || !slices.Contains(q.voters(), partyOf(e)) {
			continue
		}
		opposite := func(other *event) bool {
			return other.Request.GetVote() != nil && partyOf(other) == partyOf(e) && other.Request.GetVote().Yes != vote.Yes
		}
		if p.firstSent(opposite) <= e.End {
			continue
		}
		if !vote.Yes && p.committedBy != never {
			w.paymentBreach(NoMeansNo, p, "committed, though %v was first to vote for its member, and said no", e.Terminal)
			return
		}
		if vote.Yes && p.declinedFor(partyOf(e)) {
			w.paymentBreach(Binding, p, "declined for its member, though %v was first to vote for it, and said yes", e.Terminal)
			return
		}
	}
}

// declinedFor reports whether the payment was told as declined by a gateway whose every no was its member's.
func (p *payment) declinedFor(member terminal) bool {
	return slices.ContainsFunc(p.events, func(e *event) bool {
		culprit := recording.TerminalOf(e.told().GetCulprit())
		ownNo := func(other *event) bool {
			vote := other.Request.GetVote()
			return vote != nil && !vote.Yes && partyOf(other) == culprit
		}
		return e.told().GetReason() == pb.Code_CODE_DECLINED && wholeMember(culprit) == member && p.firstSent(ownNo) == never
	})
}
