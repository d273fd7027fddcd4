//go:build knownissue

// Known issue: slow-election-misses-the-deadline

package sim

import (
	"testing"
	"time"
)

// The followers allow a leader three syncs, and the election and the abort take four more.
func TestASlowShardWhoseLeadersDiskHangsDecidesInTime(t *testing.T) {
	s := crawlingStory(t, 3, func(s *story) { s.slowDisks(900 * time.Millisecond) })
	s.soleLeader().stalledTo = s.now + time.Hour
	s.runFor(15 * time.Second)
}

// This is what load.crawl excuses. Nobody dies: the leader is drained, and hands over just as the others' disks turn slow.
func TestASlowShardThatChangesItsLeaderDecidesInTime(t *testing.T) {
	for phase := range time.Duration(10) {
		crawlingStory(t, 5, func(s *story) {
			leader := s.leaderOf(0)
			s.runFor(2 * time.Second)
			s.slowDisks(990 * time.Millisecond)
			leader.slowness = 0
			s.runFor(phase * 100 * time.Millisecond)
			leader.setDrained(true)
		})
	}
}
