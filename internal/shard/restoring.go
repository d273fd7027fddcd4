package shard

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Recovery is what a shard keeps of the restores that led to it. spec/history.pml has the model.
type Recovery struct {
	// Invariant (durability): an absent id that any earlier cluster may have committed is in a gap, so it is never called expired.
	Gaps domain.Gaps
	// AwaitsActivation lasts from a restore to the next activation, whose generation ends the last gap.
	// That is not known before, since the same servers may have been restored and activated already.
	AwaitsActivation bool
	// FloorWaits lasts until an operator closes the gap. Till then its ids can start their payments again.
	FloorWaits bool
}

func (r *Recovery) Fields(c *codec.Coder) {
	codec.Slice(c, (*[]domain.Gap)(&r.Gaps))
	c.Bool(&r.AwaitsActivation)
	c.Bool(&r.FloorWaits)
}

// RestoreHistory gives w the changes that a backup's catalogue needs, in a cluster that starts at a
// generation and knows of some gaps. It reads only the globals.
func RestoreHistory(backup rows.Disk, w rows.Writer, first domain.Generation, known domain.Gaps) {
	k, start := CatalogueOf(backup), domain.IDTimeAt(first, 0)
	k.Gaps = k.Gaps.With(known...).With(domain.Gap{From: k.Floor, To: start})
	k.AwaitsActivation = true
	k.FloorWaits = true
	k.marks = nil
	// So no new id is in the gap, and no lost one is refused for being ahead, even before the activation.
	k.IDClock = max(k.IDClock, start)
	// The archive's copies are the old cluster's, and this one may not have its places. It makes its own.
	for ; k.Archived > 0; k.Archived-- {
		w.Delete(rows.Archivals.Key(k.Archived))
	}
	dirty := rows.NewDirtySet(backup)
	dirty.Version = VersionOf(backup)
	dirty.Write(w, catalogueKey, k)
}

// activate makes no gap on a cluster that has not been restored since it was last activated.
func (s *Shard) activate(g domain.Generation) *domain.Problem {
	problem := s.Leases.Activate(g)
	if k := &s.Catalogue; problem == nil && k.AwaitsActivation {
		k.Gaps = k.Gaps.Until(g)
		k.AwaitsActivation = false
	}
	return problem
}

// closeGap lets the floor rise again, which it first does one window later.
func (s *Shard) closeGap() *domain.Problem {
	if s.Catalogue.AwaitsActivation {
		return domain.Refuse(domain.Busy, "shard %d has not been activated since it was restored: run tollgate activate first", s.Self)
	}
	s.Catalogue.FloorWaits = false
	s.markIfDue()
	return nil
}
