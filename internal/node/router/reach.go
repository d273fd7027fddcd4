package router

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// unreachedAfter counts from when the mesh has given a leader up. It leaves out a handover.
const unreachedAfter = 150 * time.Millisecond

// Unreached returns, in order, the shards that had no leader within reach at the last tick.
// It takes no lock, and the slice never changes.
func (r *Router) Unreached() []domain.ShardID { return *r.unreached.Load() }

func (r *Router) noteUnreached(now time.Duration) {
	var unreached []domain.ShardID
	for i := range r.shards {
		if now-r.shards[i].ledAt > unreachedAfter {
			unreached = append(unreached, domain.ShardID(i))
		}
	}
	if !slices.Equal(unreached, r.Unreached()) {
		r.unreached.Store(new(unreached))
	}
}
