package sim

import (
	"testing"
	"time"
)

func TestDrainedShardsOfFiveDecideThroughPartialPartitions(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(3, 5))
	s.oracle.termination.start(s.oracle)
	n := &nemesis{world: s.world}
	for _, server := range s.servers {
		server.setDrained(true)
	}
	for i := 0; i < 40 && s.failure == nil; i++ {
		for range 12 {
			s.payAcross()
		}
		s.runFor(lookEvery)
		heal := n.partialPartitions(nil)
		s.runFor(spellFor)
		heal()
		s.awaitRecovery()
	}
}

// Only one follower hears the leader, and its answers go by the other. No replica of a drained shard would take over.
func TestADrainedLeaderWithOnlyOneWayPathsReachesOtherShards(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(3, 3))
	for _, server := range s.servers {
		server.setDrained(true)
	}
	s.runFor(5 * time.Second)
	leader, followers := s.cast(0)
	s.expect("committed", s.clear(leader))
	s.network.partitionOneWay(only(leader), except(s.servers, leader, followers[0]))
	s.network.partitionOneWay(followers[:1], only(leader))
	s.runFor(3 * time.Second)
	s.expect("committed", s.clear(leader))
}

// The leader hears everybody, and only one follower hears it. The others need that one's vote, which it withholds for as long as the leader goes on.
func TestAShardDecidesThoughMostDoNotHearItsLeader(t *testing.T) {
	t.Parallel()
	for _, drained := range []bool{false, true} {
		s := newStory(t, calm(1, 5))
		s.oracle.termination.start(s.oracle)
		for _, server := range s.servers {
			server.setDrained(drained)
		}
		s.runFor(3 * time.Second)
		leader, followers := s.cast(0)
		pay := s.small()
		needing(pay, s.bob)
		pay.Terms.VoteTimeout = time.Second
		s.expect("pending", s.once(s.alice, leader, pay))
		s.runFor(900 * time.Millisecond)
		followers[3].kill()
		s.network.partitionOneWay(only(leader), followers[1:])
		s.network.partitionOneWay(followers[:1], only(leader))
		s.runFor(2 * decideWithin)
	}
}

// They are too few to elect another, so only its own timeout can end its term.
func TestALeaderThatMostDoNotHearStepsDown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 5))
	leader, followers := s.cast(0)
	followers[0].kill()
	followers[1].kill()
	s.network.partitionOneWay(only(leader), followers)
	s.within(3*time.Second, "it steps down", func() bool { return leader.status().Leader == 0 })
}
