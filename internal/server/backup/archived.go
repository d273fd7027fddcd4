package backup

import (
	"context"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A Listing has each object in an archive, by its place's name and its own.
type Listing map[[2]string]listed

type listed struct {
	size       int64
	replicated bool // as the cluster file says of its place now
}

// ListArchive leaves out a place that lies in a cluster's own folder, since that may be deleted once the cluster is replaced.
func ListArchive(ctx context.Context, a clusterfile.Archive) (Listing, error) {
	listing := Listing{}
	for _, p := range a.Lasting() {
		if err := listing.add(ctx, p); err != nil {
			return nil, err
		}
	}
	return listing, nil
}

func (l Listing) add(ctx context.Context, p clusterfile.Place) error {
	place, err := archive.Open(p.Address)
	if err != nil {
		return err
	}
	for o, err := range place.Each(ctx, ".", "") {
		if err != nil {
			return err
		}
		l[[2]string{p.Name, o.Name}] = listed{o.Size, p.Replicated}
	}
	return nil
}

// ArchivedIn returns the segment through which an archive still has enough of the copies that the shard logged.
//
// Invariant (durability): a restore leaves no other segment to the archive. The disaster may have taken one of its places too.
func (c *Contents) ArchivedIn(l Listing) (through uint64) {
	for _, a := range c.archivals {
		var left shard.Archival
		for _, c := range a.Copies {
			if found := l[[2]string{c.Place, c.Name}]; found.size == c.Size {
				c.Replicated = found.replicated
				left.Copies = append(left.Copies, c)
			}
		}
		if !left.Enough() {
			break
		}
		through = a.Number
	}
	return through
}

// LeaveInArchive takes the place of WriteSegment, for a shard's oldest segments.
func (w *Writer) LeaveInArchive(id domain.ShardID, g *shard.Segment) {
	w.manifest.History[id][g.Number-1] = Segment{Name: history.Name(g.Number, g.Hash), Archived: true}
}
