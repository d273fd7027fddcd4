package shard

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A leaseCeiling keeps a raised max_lease from counting until the place of the backups has the entry that raised it.
//
// Invariant (exclusion): a shard that ships its log grants no lease longer than a restore from that place would wait out.
type leaseCeiling struct {
	// most is 0 if there is no ceiling.
	most time.Duration
	// until is how many entries must have been shipped.
	until uint64
}

func (l *leaseCeiling) Fields(c *codec.Coder) {
	codec.Int(c, &l.most)
	codec.Uint(c, &l.until)
}

// keepCeiling comes before an entry's limits are taken.
func (s *Shard) keepCeiling(next *domain.ShardLimits) {
	k := &s.Catalogue
	switch {
	case s.Version < version.Fourth:
	case next != nil && next.MaxLease > s.Limits.MaxLease:
		k.ceiling = leaseCeiling{most: s.underCeiling(s.Limits.MaxLease), until: s.Progress.Entries + 1}
	case k.Shipped.To.Entries >= k.ceiling.until:
		k.ceiling = leaseCeiling{}
	}
}

// underCeiling returns as much of a lease's time as may be granted now. A shard that ships nothing has no ceiling.
func (s *Shard) underCeiling(ttl time.Duration) time.Duration {
	if k := &s.Catalogue; k.ceiling.most != 0 && k.Shipped.Index != 0 {
		return min(ttl, k.ceiling.most)
	}
	return ttl
}
