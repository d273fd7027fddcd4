package server

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// markLives tells the archive of each life that may have had another before it, under the same cluster's id, or that has inherited some of its segments.
func (s *server) markLives(ctx context.Context) {
	segments, _ := s.replica.Archive.(*archive.Segments)
	marked := s.current().FirstGeneration()
	if segments == nil {
		return
	}
	inherited := s.current().LeftInArchive(s.self.Shard)
	if inherited > 0 {
		marked = 0
	}
	const usual, longest = 100 * time.Millisecond, 5 * time.Minute
	for pause := usual; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		life := s.replica.Life()
		if !life.LaterLife(marked) || life.FollowsLoss() { // the first release marked its own accepted losses
			continue
		}
		last, err := onReplica(ctx, s, func() shard.Segment { return shard.SegmentOn(s.replica.Raft.Store.State, inherited) })
		if err == nil {
			err = segments.MarkLife(ctx, life, last)
		}
		if err != nil {
			s.Log.Error("could not tell the archive of the restore", "error", err)
			pause = min(max(2*pause, time.Second), longest)
			continue
		}
		marked = life
		pause = usual
	}
}
