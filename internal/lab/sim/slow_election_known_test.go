//go:build knownissue

// Known issue: slow-election-misses-the-deadline

package sim

import (
	"testing"
	"time"
)

// Its death is known after half a round trip and 700 ms. The trial, the vote, the first entry and the abort take four more round trips.
func TestAShardWithVerySlowPathsWhoseLeaderDiesDecidesInTime(t *testing.T) {
	s := crawlingStory(t, 3, func(s *story) { s.slowPaths(990 * time.Millisecond) })
	s.soleLeader().kill()
	s.runFor(8 * time.Second)
}
