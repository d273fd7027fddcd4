package sim

import (
	"testing"
	"time"
)

// A splitWitnesses is a shard whose leader has been resumed from before a payment, and has marked its new side at one witness.
// Another has the payment's floor, and the third has lost its disk. The follower that has the payment is cut off until heal.
type splitWitnesses struct {
	*story
	leader *server
	heal   func()
}

// splitTheWitnesses leaves the follower some time to hear that the payment is committed.
func splitTheWitnesses(t *testing.T, toHear time.Duration) splitWitnesses {
	untilTwoAreCutOff := func() (s *story, leader, aware *server, heal func()) {
		s = newStory(t, calm(2, 3))
		leader, followers := s.cast(0)
		heal = s.network.isolate(followers[0], s.witnessesOf(0)[2])
		s.runFor(10 * time.Millisecond)
		return s, leader, followers[1], heal
	}
	_, twin, _, _ := untilTwoAreCutOff()
	s, leader, aware, heal := untilTwoAreCutOff()
	s.expect("committed", s.payWithin(leader))
	s.runFor(toHear)
	witnesses := s.witnessesOf(0)
	healAware := s.network.isolate(aware, witnesses[1])
	s.restartOn(witnesses[0], nil)
	leader.resume(twin.takeOut())
	heal()
	for range 12 {
		s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
		s.runFor(10 * time.Millisecond)
	}
	return splitWitnesses{s, leader, healAware}
}

func (s splitWitnesses) restartLeader() {
	s.leader.kill()
	s.leader.start()
}

// expectToGoOn leaves it to the oracle to check that the payment is kept.
func (s splitWitnesses) expectToGoOn() {
	s.t.Helper()
	s.runFor(2 * time.Second)
	s.heal()
	s.runFor(5 * time.Second)
	s.within(10*time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
	s.expect("committed", s.payWithin(s.leaderOf(0)))
}

func TestAShardGoesOnAfterAResumedLeaderAndAWitnessesLostDisk(t *testing.T) {
	t.Parallel()
	splitTheWitnesses(t, 0).expectToGoOn()
}

func TestAResumedLeaderThatRestartsAfterSteppingDownStillDisownsItsSide(t *testing.T) {
	t.Parallel()
	s := splitTheWitnesses(t, 0)
	s.within(5*time.Second, "it steps down", func() bool { return s.leaderOf(0) == nil })
	s.runFor(200 * time.Millisecond)
	s.restartLeader()
	s.expectToGoOn()
}

func TestACommittedEntryDecidesAForkWhoseLeaderDiedWhileItLed(t *testing.T) {
	t.Parallel()
	s := splitTheWitnesses(t, 300*time.Millisecond)
	s.restartLeader()
	s.expectToGoOn()
}

// The longer side has two replicas and two floors, and cannot win. It must leave the shorter side's trials the time to be answered.
func TestALongerLogThatLacksAFloorLetsTheShorterOneBeElected(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(8) {
		meetTheLongerSide(t, 2*time.Second+phase*20*time.Millisecond)
	}
}

func meetTheLongerSide(t *testing.T, after time.Duration) {
	untilFourAreCutOff := func() (s *story, leader *server, aware []*server, heal func()) {
		s = newStory(t, calm(2, 5))
		leader, followers := s.cast(0)
		witnesses := s.witnessesOf(0)
		heal = s.network.isolate(followers[0], followers[1], witnesses[3], witnesses[4])
		s.runFor(10 * time.Millisecond)
		return s, leader, followers[2:], heal
	}
	_, twin, _, _ := untilFourAreCutOff()
	s, leader, aware, heal := untilFourAreCutOff()
	s.expect("committed", s.payWithin(leader))
	witnesses := s.witnessesOf(0)
	healAware := s.network.isolate(aware[0], aware[1], witnesses[2])
	s.restartOn(witnesses[0], nil)
	s.restartOn(witnesses[1], nil)
	leader.resume(twin.takeOut())
	heal()
	for range 12 {
		s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(after)
	for _, witness := range witnesses {
		for _, replica := range aware {
			s.network.path(witness, replica).delay = 5 * time.Millisecond
		}
	}
	healAware()
	s.within(time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
	s.expect("committed", s.payWithin(s.leaderOf(0)))
}
