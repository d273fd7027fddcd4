//go:build knownissue

// Known issue: returned-disk-exports-lost-segments

package sim

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/ops/export"
	places "github.com/tollgate-clearing/tollgate/internal/server/archive"
)

func TestAFolderThatHasNotHeardOfALossExportsNothingThatWasLost(t *testing.T) {
	s := newSaga(t, 10)
	back := s.servers[2]
	var kept image
	s.losing(0, func() {
		for lost := s.collected(back) + 8; s.collected(back) < lost; {
			s.payOnce(s.leaderOf(0))
		}
		kept = back.disk.image()
	})
	s.acceptLossAt(0)
	s.within(20*time.Second, "every replica takes part", s.allTakePart)
	var objects []places.Object
	for _, file := range kept.matching("history/*") {
		objects = append(objects, places.Object{Name: filepath.Base(file)})
	}
	parts, err := export.InFolder(objects, 0)
	if lost := unnamed(kept, s.leaderOf(0)); err == nil && len(lost) > 0 {
		t.Errorf("an export takes %d segments, of which %d were given up", len(parts), len(lost))
	}
}
