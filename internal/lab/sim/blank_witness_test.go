package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// fallDue makes a payment that its shard must abort in a second, and has the rules of termination watch it.
func (s *story) fallDue(door *server) *call.Pay {
	pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
	needing(pay, s.bob)
	pay.Terms.VoteTimeout = time.Second
	s.expect("pending", s.once(s.alice, door, pay))
	return pay
}

// These are the two runs of the proof in journal/bugs/majority-needs-its-witnesses.md. The four voters that are left cannot tell them apart.
func TestABlankWitnessBesideASilentOneIsWaitedFor(t *testing.T) {
	t.Parallel()
	for name, hidesAPayment := range map[string]bool{"nothing is hidden": false, "the leader has forgotten a payment": true} {
		t.Run(name, func(t *testing.T) {
			untilTwoAreCutOff := func() (s *story, leader, aware *server, heal func()) {
				s = newStory(t, calm(2, 3))
				s.oracle.termination.start(s.oracle)
				leader, followers := s.cast(0)
				s.fallDue(leader)
				heal = s.network.isolate(followers[0], s.witnessesOf(0)[1])
				s.runFor(10 * time.Millisecond)
				return s, leader, followers[1], heal
			}
			s, leader, aware, heal := untilTwoAreCutOff()
			hidden := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
			if hidesAPayment {
				s.expect("committed", s.once(s.alice, leader, hidden))
			}
			silent := []*server{aware, s.witnessesOf(0)[2]}
			forEach(silent, (*server).kill)
			s.restartOn(s.witnessesOf(0)[0], nil)
			if hidesAPayment {
				_, twin, _, _ := untilTwoAreCutOff()
				leader.resume(twin.takeOut())
			}
			heal()

			s.runFor(3 * decideWithin)
			s.expect("refused", s.payWithin(leader))
			forEach(silent, (*server).start)
			s.runFor(decideWithin)
			s.expect("committed", s.payWithin(aware))
			if hidesAPayment {
				s.expect("committed", s.alice.await(&call.Status{ID: hidden.ID}))
			}
		})
	}
}

// The replicas are a quorum by themselves for long enough, so nothing is hidden when one of them fails. Only the oracle judges this story.
func TestAWitnessThatCouldHaveBeenFilledCountsBesideASilentOne(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		s := newStory(t, shape)
		s.oracle.termination.start(s.oracle)
		leader, followers := s.cast(0)
		witnesses, minority := s.witnessesOf(0), s.replicas/2
		forEach(witnesses[:minority], (*server).kill)
		s.restartOn(witnesses[minority], nil)
		s.runFor(decideWithin + 2*time.Second)

		s.fallDue(leader)
		forEach(slices.Concat(only(leader), followers[1:minority]), (*server).kill)
		s.runFor(2 * decideWithin)
	})
}
