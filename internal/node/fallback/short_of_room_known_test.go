//go:build knownissue

// Known issue: disks-alone-cannot-be-salvaged

package fallback

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func TestAShardThatWasShortOfRoomReachesTheTimeAtWhichAnothersReplicaStopped(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s := newScene(t, 0)
		s.run(12)
		s.behind = true
		stoppedAt := s.index
		s.short = true
		s.run(2)
		s.short = false
		s.run(12)
		if !s.disks[0].reaches(stoppedAt) {
			t.Error("no fallback has that time")
		}
	})
}
