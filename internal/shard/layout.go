package shard

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

var layoutKey = rows.Globals.Key('L')

// Layout returns the last that was logged. Only shard 0's counts: a child has a copy of its parent's, and a restored shard one of another cluster.
func (s *Shard) Layout() (logged call.Layout) {
	s.dirty.Get(layoutKey, &logged)
	return logged
}

func (s *Shard) setLayout(r *call.SetLayout) *domain.Problem {
	if s.Version < version.Fourth {
		return domain.Refuse(domain.Unavailable, "shard %d is not at version 4 yet: run tollgate upgrade finish again", s.Self)
	}
	news, problem := r.Weigh(s.Layout())
	if news {
		s.dirty.Put(layoutKey, &r.Layout)
	}
	return problem
}
