package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Both leaders keep their majorities, over paths that work one way. Servers 2 to 5 all reach each other.
func TestDrainedLeadersWithOneWayPathsReachEachOther(t *testing.T) {
	t.Parallel()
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
	for _, cut := range [][2]domain.MachineID{{1, 3}, {1, 5}, {1, 6}, {2, 1}, {3, 6}, {4, 1}, {5, 1}, {6, 1}, {6, 2}, {6, 5}} {
		s.network.partitionOneWay(only(s.server(cut[0])), only(s.server(cut[1])))
	}
	for range 8 {
		s.soon(time.Second, s.payAcross)
	}
	s.runFor(spellFor)
}

// A leader reaches one follower, and that one only its own shard. The other three of each shard all reach each other.
func TestDrainedLeadersThatAreFourRelaysApartReachEachOther(t *testing.T) {
	t.Parallel()
	for _, cutOff := range [][]domain.ShardID{{0}, {1}, {0, 1}} {
		s := newStory(t, calm(2, 5))
		for _, server := range s.servers {
			server.setDrained(true)
		}
		s.runFor(time.Second)
		for _, shard := range cutOff {
			leader, followers := s.cast(shard)
			s.network.partition(only(leader), except(s.servers, leader, followers[0]))
			s.network.partition(followers[:1], s.replicasOf(1-shard))
		}
		s.runFor(3 * time.Second)
		s.expect("committed", s.clear(s.leaderOf(0)))
	}
}

// The only follower with which the leader has a path both ways reaches nobody else.
func TestADrainedLeaderTriesARelayThatOnlyHearsIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 5))
	for _, server := range s.servers {
		server.setDrained(true)
	}
	s.runFor(time.Second)
	leader, followers := s.cast(0)
	s.network.partition(followers[:1], except(s.servers, followers[0], leader))
	s.network.partitionOneWay(only(leader), except(s.servers, leader, followers[0], followers[1]))
	s.network.partitionOneWay(except(s.servers, leader, followers[0], followers[2]), only(leader))
	s.runFor(3 * time.Second)
	s.expect("committed", s.clear(leader))
}
