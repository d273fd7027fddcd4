package server

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/archive"
)

// markLives tells the archive of each life that may have had another before it, under the same cluster's id.
func (s *server) markLives(ctx context.Context) {
	segments, _ := s.node.Archive.(*archive.Segments)
	marked := s.current().FirstGeneration()
	if segments == nil || marked == 0 {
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
		if life <= marked {
			continue
		}
		if err := segments.MarkLife(ctx, life); err != nil {
			s.Log.Error("could not tell the archive of the restore", "error", err)
			pause = min(max(2*pause, time.Second), longest)
			continue
		}
		marked = life
		pause = usual
	}
}
