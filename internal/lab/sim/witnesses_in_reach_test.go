package sim

import (
	"testing"
	"time"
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
