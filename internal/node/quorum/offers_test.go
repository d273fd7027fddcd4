package quorum

import (
	"testing"
	"time"
)

func offering(t *testing.T) *script {
	s := leading(t, 3, 3)
	s.Offers = true
	return s
}

func TestALeaderOffersWhatItHasSyncedAndThenLeavesItToTheFollowers(t *testing.T) {
	s := offering(t)
	s.appendInMemory()
	s.asks("")
	s.acks(0, 7)
	s.asks("0: offer 6-7, 1: offer 6-7, 2: offer 6-7")
	s.append()
	s.asks("0: offer 6-8, 1: offer 6-8, 2: offer 6-8")
	s.acks(1, 8)
	s.asks("")
	s.says(0, proven(at(2, 8)))
	s.says(2, proven(at(2, 7)))
	s.passes(1, 7)
}

func TestFloorsSettleNothingUntilTheLeaderHasHeardAMajorityItself(t *testing.T) {
	s := offering(t)
	s.append()
	s.says(0, proven(at(2, 7)))
	s.says(1, proven(at(2, 7)))
	s.passes(0, 6)
	s.acks(2, 7)
	s.passes(0, 7)
}

func TestALeaderMarksWhatNobodyHasEndorsed(t *testing.T) {
	s := offering(t)
	s.append()
	s.requests()
	s.acks(1, 7)
	s.asks("")
	s.says(0, proven(at(2, 7)))
	s.now = s.due
	s.expect("it waits only a moment", s.now < 10*time.Millisecond)
	s.asks("1: mark 6-7, 2: mark 6-7")
}

func TestALeaderWhoseOwnDiskIsSlowMarksAtOnce(t *testing.T) {
	s := offering(t)
	s.appendInMemory()
	s.acks(1, 7)
	s.acks(2, 7)
	s.asks("0: mark 6-7, 1: mark 6-7, 2: mark 6-7")
	s.acks(0, 7)
	s.asks("")
}

func TestAWitnessThatIsUnprovenOrFarBehindIsOfferedNothing(t *testing.T) {
	s := offering(t)
	for range maxSums {
		s.append()
	}
	s.says(0, unproven(at(2, 7), 9))
	s.says(1, proven(at(2, 7)))
	s.append()
	s.asks("1: offer 7-135")
}

func TestAFollowerEndorsesOnlyNewEntriesOfItsLeadersTerm(t *testing.T) {
	s := newScript(t, 3, 3)
	s.appendInMemory()
	s.appendInMemory()
	s.expect("an earlier term's is left", s.Endorse(2, 5, 0) == nil)
	s.expect("a committed one is left", s.Endorse(2, 7, 7) == nil)
	e := s.Endorse(2, 7, 0)
	s.expect("it names both of this term", e.Names(at(2, 7)) && e.Names(at(2, 6)) && !e.Names(at(2, 5)) && !e.Names(forkedAt(2, 6)))
}
