package server

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// markLives tells the archive of each life that a restore has begun, even of one that has no segment yet.
// Otherwise: the archive shows only the cluster that was replaced, and an export gives the payments that the restore undid.
func (h *hosted) markLives(ctx context.Context, r *run) {
	s := h.server
	segments, _ := r.Archive.(*archive.Segments)
	if segments == nil {
		return
	}
	inherited := s.current().LeftInArchive(h.Shard)
	var marked domain.Generation
	usual, longest := 100*time.Millisecond, 5*time.Minute
	if s.current().Restore == nil { // no new life is expected, and each of many idle replicas would wake for it
		usual = 2 * time.Second
	}
	for pause := usual; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		life := r.Life()
		if !life.LaterLife(marked) || life.FollowsLoss() { // the first release marked its own accepted losses
			continue
		}
		last, err := onReplica(ctx, h, func(r *run) shard.Segment { return shard.SegmentOn(r.Raft.Store.State, inherited) })
		if err == nil {
			err = segments.MarkLife(ctx, life, last)
		}
		if err != nil {
			h.log.Error("could not tell the archive of the restore", "error", err)
			pause = min(max(2*pause, time.Second), longest)
			continue
		}
		marked = life
		pause = usual
	}
}
