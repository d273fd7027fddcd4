package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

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
	for _, voter := range r.Terms.PartiesIn(room[:])[1:] {
		door := l.Presence.PreviewsAt(voter)
		if door == 0 || l.shard.IsRevoked(voter) {
			continue
		}
		if !checked && !l.shard.WouldStart(c, r) { // so whoever may not invite a voter cannot reach it this way
			return
		}
		checked = true
		l.Tally.Messages++
		l.meter.Add(r.Terms.Proposer, admission.Invitations, 1)
		l.out.invite = peer.Invite{To: voter, Invitation: domain.Invitation{ID: r.ID, Terms: r.Terms, Remaining: r.Terms.VoteTimeout}}
		l.Network.Send(door, &l.out.invite)
	}
}
