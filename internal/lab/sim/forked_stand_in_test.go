package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// A standIn is an empty disk that has rejoined beside a fork. The leader was resumed from before a payment,
// and the true disk is its only copy. The other side is longer than the witnesses' floors, and has yet to hear of them.
type standIn struct {
	*story
	aware     *server
	trueDisk  image
	pay       *call.Pay
	showFloor func()
}

func rejoinBesideAFork(t *testing.T) *standIn {
	untilOneIsCutOff := func() (s *story, leader, aware *server, heal func()) {
		s = newStory(t, calm(2, 3))
		leader, followers := s.cast(0)
		heal = s.network.isolate(followers[0], s.witnessesOf(0)[2])
		s.runFor(10 * time.Millisecond)
		return s, leader, followers[1], heal
	}
	_, twin, _, _ := untilOneIsCutOff()
	s, leader, aware, heal := untilOneIsCutOff()
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, leader, pay))
	healWitnesses := s.network.isolate(s.witnessesOf(0)[:2]...)
	aware.kill()
	trueDisk := aware.disk.image()
	aware.spoilDisk(nil)
	leader.resume(twin.takeOut())
	heal()
	for range 12 {
		s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(2 * time.Second)
	showFloor := s.network.partition(s.witnessesOf(0)[:2], except(s.replicasOf(0), aware))
	healWitnesses()
	aware.start()
	s.within(2*time.Second, "the empty disk rejoins", func() bool { return aware.status().Role == "catching up" })
	return &standIn{s, aware, trueDisk, pay, showFloor}
}

// bringTheTrueDiskBack does so once the other side has been dropped, and wants the payment.
func (s *standIn) bringTheTrueDiskBack() {
	heal := s.network.isolate(s.aware)
	s.showFloor()
	s.runFor(3 * time.Second)
	s.aware.kill()
	s.aware.spoilDisk(s.trueDisk)
	heal()
	s.aware.start()
	s.within(recoverWithin, "the shard goes on", s.allTakePart)
	s.expect("committed", s.alice.await(&call.Status{ID: s.pay.ID}))
}

func TestATrueDiskIsTakenBackAfterItsStandInRejoinedBesideAFork(t *testing.T) {
	t.Parallel()
	rejoinBesideAFork(t).bringTheTrueDiskBack()
}
