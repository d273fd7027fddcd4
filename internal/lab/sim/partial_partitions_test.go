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

// The leader hears everybody, and only one follower hears it. The others need that one's vote, which it withholds for as long as the leader goes on.
func TestALeaderThatMostDoNotHearStepsDown(t *testing.T) {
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
		s.awaitSuccessor(decideWithin, leader)
		s.runFor(decideWithin)
	}
}
