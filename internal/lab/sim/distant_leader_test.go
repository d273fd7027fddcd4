package sim

import (
	"fmt"
	"testing"
	"time"
)

// All that is sent to a leader waits in a queue that grows, as on a link that is too narrow. It does not hand over,
// since its followers' disks have lately been slow.
func TestALeaderThatHearsEverLaterIsReplaced(t *testing.T) {
	t.Parallel()
	for _, percent := range []time.Duration{50, 70} {
		t.Run(fmt.Sprintf("by %d%% of the time that passes", int(percent)), func(t *testing.T) {
			s := newStory(t, calm(2, 3))
			s.oracle.termination.start(s.oracle)
			leader, followers := s.cast(1)
			s.repeat(100*time.Millisecond, func() {
				pay := s.transfer(s.alice, s.account(0, 1), s.account(1, 2))
				pay.Terms.VoteTimeout = time.Second
				s.alice.send(s.servers[0], pay, ignore)
			})
			for _, follower := range followers {
				follower.slowness = 100 * time.Millisecond
				s.runFor(6 * time.Second)
				follower.slowness = 0
			}
			s.runFor(2 * time.Second)
			if s.leaderOf(1) != leader {
				t.Fatal("the leader changed too soon")
			}

			began := s.now
			s.repeat(20*time.Millisecond, func() {
				for _, from := range except(s.servers, leader) {
					s.network.path(from, leader).delay = min((s.now-began)*percent/100, 3400*time.Millisecond)
				}
			})
			s.awaitSuccessor(7*time.Second, leader)
			s.runFor(10 * time.Second)
		})
	}
}

func TestADrainedLeaderDoesNotHandOverToADistantReplica(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	distant, followers := s.cast(0)
	for _, follower := range followers {
		follower.setDrained(true)
		s.network.path(follower, distant).delay = 600 * time.Millisecond
		s.network.path(distant, follower).delay = 600 * time.Millisecond
	}
	s.runFor(20 * time.Second)
	term := followers[0].status().Term
	s.runFor(time.Minute)
	if later := followers[0].status().Term; later != term {
		t.Errorf("the term went from %d to %d", term, later)
	}
}
