package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// forkAwayFromAPayment resumes a leader from before a payment, and lets it make another side with the followers that missed that.
// Of the witnesses that have its floor, one reboots and the rest lose their disks. The other followers are cut off until heal.
func forkAwayFromAPayment(t *testing.T, shape shape) (s *story, leader *server, misled []*server, heal func()) {
	minority := shape.replicas / 2
	untilTheSnapshot := func() (s *story, leader *server, followers []*server, heal func()) {
		s = newStory(t, shape)
		leader, followers = s.cast(0)
		heal = s.network.isolate(slices.Concat(followers[:minority], s.witnessesOf(0)[:minority])...)
		s.runFor(10 * time.Millisecond)
		return s, leader, followers, heal
	}
	_, twin, _, _ := untilTheSnapshot()
	s, leader, followers, healMisled := untilTheSnapshot()
	for range 12 { // so this side is the longer
		s.expect("committed", s.payWithin(leader))
	}
	knowing := s.witnessesOf(0)[minority:]
	heal = s.network.isolate(slices.Concat(followers[minority:], knowing)...)
	knowing[0].powerOff()
	knowing[0].start()
	for _, witness := range knowing[1:] {
		s.restartOn(witness, nil)
	}
	leader.resume(twin.takeOut())
	healMisled()
	s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
	s.runFor(2 * time.Second)
	return s, leader, followers[:minority], heal
}

// The leader and its followers all drop their tails. The oracle checks that the payments are kept.
func TestAShardNeedsNoVouchAfterAForkThatCostsMostLogs(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		for _, reboots := range []bool{false, true} {
			t.Run(fmt.Sprint("a follower reboots: ", reboots), func(t *testing.T) {
				s, leader, misled, heal := forkAwayFromAPayment(t, shape)
				if reboots {
					misled[0].powerOff()
					misled[0].start()
				}
				for _, witness := range s.witnessesOf(0) { // so the leader has yet to rejoin when its followers drop their side
					s.network.path(witness, leader).delay = 40 * time.Millisecond
				}
				heal()
				s.within(10*time.Second, "every replica takes part", func() bool {
					return s.leaderOf(0) != nil && count(s.replicasOf(0), (*server).takesPart) == shape.replicas
				})
				s.runFor(2 * time.Second)
				s.within(10*time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
				s.expect("committed", s.payWithin(s.leaderOf(0)))
			})
		}
	})
}
