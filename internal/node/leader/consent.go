package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Consent logs the shard's seats, unless the log has those or later ones.
func (l *Leader) Consent(seats domain.Seats) {
	if l.version < version.Fourth || !seats.Supersedes(l.shard.Consented()) || !seats.Supersedes(l.consented) {
		return
	}
	l.consented = seats
	l.next.entry.Consent = new(seats)
	l.urgent = true
}

func (l *Leader) receiveConsentToRepair(a *ask, r *call.ConsentToRepair) {
	if r.Term != l.term {
		l.reply(a, domain.Refuse(domain.VersionConflict, "the repair was planned by the leader of term %d, and this is term %d", r.Term, l.term))
		return
	}
	l.enqueue(a, call.Control)
}
