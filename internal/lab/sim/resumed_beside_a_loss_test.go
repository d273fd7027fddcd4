package sim

import (
	"testing"
	"time"
)

// resumeBesideALostDisk has a leader and one follower confirm a payment that soon falls due. Then the leader
// loses its disk, and that follower is resumed from before the payment. The third replica has it only if it heard.
func resumeBesideALostDisk(t *testing.T, thirdHears bool) (s *story, emptied *server, trueDisk image) {
	untilTheSnapshot := func() (s *story, leader, follower *server, heal func()) {
		s = newStory(t, calm(2, 3))
		leader, followers := s.cast(0)
		heal = func() {}
		if !thirdHears {
			heal = s.network.isolate(followers[0])
		}
		s.runFor(10 * time.Millisecond)
		return s, leader, followers[1], heal
	}
	_, _, twin, _ := untilTheSnapshot()
	s, leader, follower, heal := untilTheSnapshot()
	s.oracle.termination.start(s.oracle)
	pay := s.transfer(s.alice, s.account(0, 1), s.account(0, 2))
	needing(pay, s.bob)
	pay.Terms.VoteTimeout = time.Second
	s.expect("pending", s.once(s.alice, leader, pay))
	s.runFor(300 * time.Millisecond)

	leader.kill()
	trueDisk = leader.disk.image()
	s.restartOn(leader, nil)
	follower.resume(twin.takeOut())
	heal()
	return s, leader, trueDisk
}

// Two replicas run and have lost no disk, but they are no sound majority, so the payment's 5 s have not begun.
func TestAResumedReplicaAndALaggardWaitForATrueDisk(t *testing.T) {
	t.Parallel()
	s, emptied, trueDisk := resumeBesideALostDisk(t, false)
	s.runFor(time.Second)
	s.throughout(2*decideWithin, "nobody leads", func() bool { return s.leaderOf(0) == nil })
	s.restartOn(emptied, trueDisk)
	s.end()
}

func TestAResumedReplicaIsNotExcusedWhileAnotherHasEverything(t *testing.T) {
	t.Parallel()
	s, _, _ := resumeBesideALostDisk(t, true)
	s.throughout(decideWithin, "nobody is excused", func() bool { return count(s.servers, (*server).awaitsWhatItForgot) == 0 })
	s.end()
}
