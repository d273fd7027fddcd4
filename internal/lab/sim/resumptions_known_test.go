//go:build knownissue

// Known issue: fork-and-blackout-stop-a-shard

package sim

import (
	"testing"
	"time"
)

// Each follower has one side of the fork, and the witnesses have heard of neither, so nothing on them was confirmed.
func TestAShardWhoseLogForkedJustBeforeABlackoutGoesOn(t *testing.T) {
	untilTheSnapshot := func() (s *story, leader *server, followers []*server, heal func()) {
		s = newStory(t, calm(2, 3))
		leader, followers = s.cast(0)
		return s, leader, followers, s.network.isolate(s.replicasOf(1)...)
	}
	_, twin, _, _ := untilTheSnapshot()
	s, leader, followers, healWitnesses := untilTheSnapshot()
	payWithout := func(follower *server, payments int) {
		heal := s.network.isolate(follower)
		for range payments {
			s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
			s.runFor(20 * time.Millisecond)
		}
		heal()
	}
	payWithout(followers[0], 4)
	leader.resume(twin.takeOut())
	payWithout(followers[1], 1)
	forEach(s.servers, (*server).powerOff)
	healWitnesses()
	forEach(s.servers, (*server).start)
	s.runFor(5 * time.Second)
	s.expect("committed", s.clear(leader))
}
