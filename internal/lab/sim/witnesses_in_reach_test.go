package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// payAndGoBack puts every replica of the first shard back, with its sync marker, as soon as a payment is confirmed.
func (s *story) payAndGoBack() {
	old := map[*server]backup{}
	forEach(s.replicasOf(0), func(r *server) { old[r] = r.backUp() })
	s.expect("committed", s.payWithin(s.leaderOf(0)))
	forEach(s.replicasOf(0), (*server).powerOff)
	forEach(s.replicasOf(0), func(r *server) { restoreWithMemory(r, old[r]) })
}

func TestAShardWhoseDisksAllGoBackJustAfterAPaymentRefusesToRun(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		s := newStory(t, shape)
		s.payAndGoBack()
		s.staysLeaderless(0)
	})
}

func TestWitnessesThatHaveBeenAwayAreWaitedForAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	heal := s.network.isolate(s.witnessesOf(0)...)
	s.expect("committed", s.payWithin(s.leaderOf(0)))
	heal()
	s.runFor(2 * time.Second)
	s.payAndGoBack()
	s.staysLeaderless(0)
}

// The witnesses are proven, but were away for a payment. Only the replica that is cut off still has it.
func TestTwoOldDisksDoNotRejoinOnTheWordOfMostWitnessesAlone(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	old := []image{followers[0].disk.image(), followers[1].disk.image()}
	healWitnesses := s.network.isolate(s.witnessesOf(0)...)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, leader, pay))
	heal := s.network.isolate(leader)
	for i, follower := range followers {
		follower.powerOff()
		follower.swapDisk(old[i])
	}
	s.witnessesOf(0)[0].kill()
	healWitnesses()
	forEach(followers, (*server).start)
	s.throughout(5*time.Second, "neither leads", func() bool { return s.leaderOf(0) == nil || s.leaderOf(0) == leader })
	heal()
	s.witnessesOf(0)[0].start() // two disks are lost, and one of the two witnesses may have been resumed
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
}
