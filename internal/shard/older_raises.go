package shard

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func (s *Shard) passOrders(r *call.PassOrders) *domain.Problem {
	if s.Version < version.Fourth {
		return domain.Refuse(domain.Unavailable, "shard %d is not at version 4 yet: run tollgate upgrade finish again", s.Self)
	}
	for i := range r.Raises {
		s.Participant.PassOrder(&r.Raises[i])
		s.takeSteps()
	}
	return nil
}
