package sim

import (
	"fmt"
	"testing"
	"time"
)

func (s *story) skewWitnesses(skew time.Duration) {
	for _, witness := range s.witnessesOf(0) {
		witness.skew = skew
	}
}

// The oracle checks each stamp.
func TestWrongWitnessesMoveNoStampWhileTimeIsMeasured(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *story, leader *server, followers []*server){
		"a follower dies": func(_ *story, _ *server, followers []*server) { followers[1].kill() },
		"the leader dies": func(_ *story, leader *server, _ []*server) { leader.kill() },
		"all die, and two come back": func(s *story, _ *server, followers []*server) {
			s.outage(5*time.Second, except(s.servers, followers[1])...)
		},
	} {
		for _, skew := range []time.Duration{-time.Hour, -time.Second, time.Second, time.Hour} {
			t.Run(fmt.Sprint(name, " ", skew), func(t *testing.T) {
				s := newStory(t, calm(2, 3))
				leader, followers := s.cast(0)
				s.runFor(2 * time.Second) // until the log has the uptimes
				began, open := s.now, s.pending(leader, 20*time.Second)
				followers[0].skew = skew
				s.skewWitnesses(skew)
				lose(s, leader, followers)
				s.expectDeadline(open.ID, began+20*time.Second)
				if !s.oracle.mostClocksAreRight(s.oracle.truths[0]) {
					t.Error("the oracle has stopped checking stamps")
				}
			})
		}
	}
}

func TestWrongWitnessesAloneMoveNoDeadlineAfterABlackout(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	replicas := s.replicasOf(0)
	began, open := s.now, s.pending(replicas[0], 40*time.Second)
	s.skewWitnesses(10 * time.Second)
	s.blackout(20*time.Second, except(s.servers, replicas[2])...)
	s.expectDeadline(open.ID, began+40*time.Second)
	if !s.oracle.mostClocksAreRight(s.oracle.truths[0]) {
		t.Error("the oracle has stopped checking stamps")
	}
}

// To the servers this is a blackout of 30 s, after which one clock is behind and must be outvoted.
func TestWitnessesThatAreWrongAsOneReplicaIsAreBelievedAfterABlackout(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	replicas := s.replicasOf(0)
	began, open := s.now, s.pending(replicas[0], 40*time.Second)
	replicas[0].skew = 10 * time.Second
	s.skewWitnesses(10 * time.Second)
	s.blackout(20*time.Second, except(s.servers, replicas[2])...)
	s.expectDeadline(open.ID, began+30*time.Second)
}
