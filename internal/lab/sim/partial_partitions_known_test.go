//go:build knownissue

// Known issue: partial-partitions-of-five-drained

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Both leaders keep their majorities, over paths that work one way. Servers 2 to 5 all reach each other.
func TestDrainedLeadersWithOneWayPathsReachEachOther(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 25 * time.Millisecond {
		cutAroundDrainedLeaders(t, phase)
	}
}

func cutAroundDrainedLeaders(t *testing.T, phase time.Duration) {
	s := newStory(t, calm(2, 3))
	for _, leader := range only(s.server(1), s.server(6)) {
		if old := s.leaderOf(leader.shard); old != leader {
			s.handTo(old, leader)
		}
	}
	for _, server := range s.servers {
		server.setDrained(true)
	}
	s.runFor(time.Second + phase)
	s.oracle.termination.start(s.oracle)
	for _, cut := range [][2]domain.ServerID{{1, 3}, {1, 5}, {1, 6}, {2, 1}, {3, 6}, {4, 1}, {5, 1}, {6, 1}, {6, 2}, {6, 5}} {
		s.network.partitionOneWay(only(s.server(cut[0])), only(s.server(cut[1])))
	}
	for range 8 {
		s.soon(time.Second, s.payAcross)
	}
	s.runFor(spellFor)
}
