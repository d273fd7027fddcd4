package shard

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Consented returns the last seats that the shard has logged, or the zero ones. Those that a child has copied from its parent do not count.
func (s *Shard) Consented() domain.Seats {
	if s.Catalogue.Seats.Shard != s.identity {
		return domain.Seats{}
	}
	return s.Catalogue.Seats
}

// noteConsent never lets a shard's seats go back. It does not ask whose replica this is, since a child must apply its parent's entries alike.
func (s *Shard) noteConsent(seats *domain.Seats) {
	k := &s.Catalogue
	if seats != nil && (seats.Shard != k.Seats.Shard || seats.Follows(k.Seats)) {
		k.Seats = *seats
	}
}

// consentToRepair leaves only its act. Like noteConsent, it does not ask whose replica this is.
func (s *Shard) consentToRepair(r *call.ConsentToRepair) *domain.Problem {
	if s.Version < version.Fourth {
		return domain.Refuse(domain.Unavailable, "shard %d is not at version 4 yet: run tollgate upgrade finish again", s.Self)
	}
	if logged := s.Catalogue.Seats; logged.Shard == r.Seats.Shard && !r.Seats.Follows(logged) {
		return domain.Refuse(domain.VersionConflict, "shard %d has logged later seats than the repair was planned for", s.Self)
	}
	return nil
}
