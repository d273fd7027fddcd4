package server

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// markLives tells the archive of each life that may have had another before it, under the same cluster's id.
func (s *server) markLives(ctx context.Context) {
	segments, _ := s.node.Archive.(*archive.Segments)
	marked := s.current().FirstGeneration()
	if segments == nil {
		return
	}
	const usual, longest = 100 * time.Millisecond, 5 * time.Minute
	for pause := usual; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		life := s.node.Life()
		if !life.LaterLife(marked) {
			continue
		}
		if err := s.markLife(ctx, segments, life); err != nil {
			s.Log.Error("could not tell the archive of the restore or the accepted loss", "error", err)
			pause = min(max(2*pause, time.Second), longest)
			continue
		}
		marked = life
		pause = usual
	}
}

func (s *server) markLife(ctx context.Context, segments *archive.Segments, life domain.Generation) error {
	if !life.FollowsLoss() {
		return segments.MarkLife(ctx, life)
	}
	last, err := onReplica(ctx, s, func() shard.Segment { return s.node.Shard.Catalogue.Sealed })
	if err != nil {
		return err
	}
	return segments.MarkLoss(ctx, life, last)
}
