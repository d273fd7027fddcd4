package quorum

import (
	"math/bits"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// mixes visits every set of other replicas and of witnesses, in shards of every size, and says whether it is a quorum.
func mixes(visit func(replicas, witnesses int, others, witnessing []int, quorum bool)) {
	members := func(set uint) (ranks []int) {
		for ; set != 0; set &= set - 1 {
			ranks = append(ranks, bits.TrailingZeros(set))
		}
		return ranks
	}
	for _, size := range []struct{ replicas, witnesses, alone, helped, most int }{
		{3, 3, 3, 2, 2}, {5, 5, 4, 3, 3}, {5, 3, 4, 3, 2}, {3, 1, 3, 2, 1}, {3, 0, 2, 2, 0}, {5, 0, 3, 3, 0},
	} {
		for r := range uint(1) << (size.replicas - 1) {
			for w := range uint(1) << size.witnesses {
				others, witnessing := members(r<<1), members(w)
				count := 1 + len(others)
				visit(size.replicas, size.witnesses, others, witnessing, count >= size.alone || count >= size.helped && len(witnessing) >= size.most)
			}
		}
	}
}

func TestAnEntryIsSettledByAQuorumAndNoLess(t *testing.T) {
	mixes(func(replicas, witnesses int, others, witnessing []int, quorum bool) {
		if witnesses == 0 || len(others) == 0 { // Raft does the counting
			return
		}
		s := leading(t, replicas, witnesses)
		s.append()
		for _, rank := range others {
			s.acks(rank, 7)
		}
		if s.requests() != "" {
			for _, w := range witnessing {
				s.grants(w, proven(at(2, 7)))
			}
		}
		s.Tick(Patience)
		if index, _ := s.Pass(others[0]); index == 7 != quorum {
			t.Errorf("with followers %v of %d replicas, and witnesses %v of %d, Raft is shown %d", others, replicas, witnessing, witnesses, index)
		}
	})
}

func TestALeaderIsConfirmedAndStaysByAQuorumAndNoLess(t *testing.T) {
	mixes(func(replicas, witnesses int, others, witnessing []int, quorum bool) {
		s := leading(t, replicas, witnesses)
		s.CheckQuorum()
		s.Question(s.now)
		s.requests()
		for _, rank := range others {
			s.StandsBy(rank, s.Round(), 6)
		}
		for _, w := range witnessing {
			s.says(w, proven(at(2, 6)))
		}
		if confirmed, stays := s.Confirmed(6), s.CheckQuorum(); confirmed != quorum || stays != quorum {
			t.Errorf("with followers %v of %d replicas, and witnesses %v of %d: confirmed %v, stays %v", others, replicas, witnessing, witnesses, confirmed, stays)
		}
		s.expect("it steps down if nobody answers again", !s.CheckQuorum())
	})
}

func TestWithoutWitnessesAcknowledgementsPassAtOnce(t *testing.T) {
	s := leading(t, 3, 0)
	s.append()
	s.acks(1, 7)
	s.passes(1, 7)
}

func TestAnEntryThatEveryReplicaHasWaitsForMostWitnesses(t *testing.T) {
	s := leading(t, 3, 3)
	s.Tick(10 * Patience) // an idle leader loses none
	s.append()
	s.acks(1, 7)
	s.asks("0: mark 6-7, 1: mark 6-7, 2: mark 6-7")
	s.acks(2, 7)
	s.grants(0, proven(at(2, 7)))
	s.Tick(Patience - 1)
	s.passes(1, 6)
	s.grants(1, proven(at(2, 7)))
	s.passes(1, 7)

	// The last witness has a mark in flight.
	s.append()
	s.acks(1, 8)
	s.acks(2, 8)
	s.asks("0: mark 7-8, 1: mark 7-8")
	s.Tick(Patience - 1)
	s.passes(1, 7)
}

func TestWitnessesThatAreOutOfReachAreWaitedForOnceAndAgainWhenTheyAreBack(t *testing.T) {
	s := leading(t, 3, 1)
	replicate := func(index uint64) {
		s.append()
		s.acks(1, index)
		s.acks(2, index)
	}
	replicate(7)
	s.Tick(Patience)
	s.passes(1, 7)
	replicate(8)
	s.passes(1, 8)
	s.grants(0, proven(at(2, 7)))
	replicate(9)
	s.passes(1, 8)
}

func TestALostOrRefusedMarkIsRepeatedOnlyAfterAWhile(t *testing.T) {
	s := leading(t, 3, 3)
	s.append()
	s.acks(1, 7)
	s.requests()
	s.says(0, proven(at(2, 6)))
	s.asks("")
	s.now += AskEvery
	s.asks("0: mark 6-7, 1: mark 6-7, 2: mark 6-7")
	s.says(1, proven(at(2, 7))) // only its first answer was lost
	s.grants(2, proven(at(2, 7)))
	s.passes(1, 7)
}

func TestEntriesOfEarlierTermsPassAtOnceAndAreNeverMarked(t *testing.T) {
	s := newScript(t, 3, 1)
	s.append()
	s.Become(Leading, 2, s.now)
	s.asks("0: read")
	s.says(0, proven(at(1, 2)))
	s.acks(1, 5)
	s.passes(1, 5)
	s.now += AskEvery
	s.asks("0: read")
	s.acks(1, 6)
	s.passes(1, 5)
}

func TestANewIncarnationsAcknowledgementsBeginFromNothing(t *testing.T) {
	s := leading(t, 3, 1)
	s.append()
	s.acks(1, 7)
	s.Forget(1)
	s.asks("0: read")
	s.acks(2, 7)
	s.passes(2, 6)
	s.passes(1, 0)
}

func TestAWitnessIsProvedOnlyWithAnEntryFromAfterItsNonce(t *testing.T) {
	s := leading(t, 3, 1)
	s.append()
	s.acks(1, 7)
	s.CheckQuorum()
	s.says(0, unproven(at(2, 7), 55))
	s.passes(1, 6)
	s.now += AskEvery
	s.says(0, unproven(at(2, 6), 56))
	s.asks("0: read")
	s.StandsBy(1, 0, 6)
	s.expect("the witness is no help while an entry waits", !s.CheckQuorum())

	s.expect("it wants an entry", s.WantsEntry())
	s.append()
	s.expect("one is enough", !s.WantsEntry())
	s.says(0, unproven(at(2, 6), 56))
	s.acks(1, 8)
	s.asks("0: mark 6-8 nonce 56")
	s.grants(0, proven(at(2, 8)))
	s.passes(1, 8)
}

func TestAResumedLeaderGetsNothingFromItsOtherSelfsFloor(t *testing.T) {
	s := leading(t, 3, 1)
	s.append()
	s.append()
	s.acks(1, 8)
	s.Question(s.now)
	s.requests()
	s.says(0, proven(forkedAt(2, 7)))
	s.now += AskEvery
	s.asks("0: read")
	s.passes(1, 6)
	s.StandsBy(1, s.Round(), 6)
	s.expect("it is not confirmed", !s.Confirmed(6))
}

func TestOnlyAnswersToTheQuestionConfirm(t *testing.T) {
	s := leading(t, 3, 1)
	before := s.Round()
	s.Question(s.now)
	s.StandsBy(1, s.Round(), 6)
	s.StandsBy(2, before, 6)
	s.says(0, proven(at(2, 6)))
	s.expect("earlier answers do not count", !s.Confirmed(6))

	s.asks("0: read")
	later, foreign := proven(at(2, 6)), proven(at(2, 6))
	later.Term++
	foreign.Life++
	s.says(0, foreign)
	s.says(0, later)
	s.says(0, unproven(at(2, 6), 55))
	s.expect("nor does another life, a later term or an unproven record", !s.Confirmed(6))
	s.says(0, proven(at(2, 6)))
	s.expect("it is confirmed", s.Confirmed(6))
}

func TestALeaderThatLacksMostFloorsSaysSo(t *testing.T) {
	s := newScript(t, 3, 3)
	s.append()
	s.Become(Leading, 2, s.now)
	s.requests()
	s.says(0, proven(at(1, 9)))
	s.says(1, proven(at(1, 5)))
	s.expect("one floor may have been rightly dropped", !s.LostFloor())
	s.says(2, proven(at(1, 8)))
	s.expect("two were not", s.LostFloor())
}

func TestNoMarkReplacesAFloorThatMayShowALoss(t *testing.T) {
	for third, want := range map[uint64]string{5: "mark", 8: "read"} {
		s := newScript(t, 3, 3)
		s.append()
		s.Become(Leading, 2, s.now)
		s.Acknowledge(0, 6)
		s.Acknowledge(1, 6)
		purpose := func() string {
			request, _ := s.mark(&s.witnesses[0])
			return map[peer.Purpose]string{peer.Mark: "mark", peer.Read: "read"}[request.Purpose]
		}
		s.says(0, proven(at(1, 9)))
		s.says(1, proven(at(1, 5)))
		s.expect("the floor stays while the third witness is silent", purpose() == "read")
		s.says(2, proven(at(1, third)))
		s.expect("the third decides", purpose() == want)
	}
}

func TestALeaderCountsItsOwnCopyOnlyOnceThatIsSynced(t *testing.T) {
	s := leading(t, 3, 3)
	s.appendInMemory()
	s.acks(1, 7)
	s.asks("")
	s.acks(2, 7)
	s.passes(1, 6)
	s.asks("0: mark 6-7, 1: mark 6-7, 2: mark 6-7")
	s.grants(0, proven(at(2, 7)))
	s.grants(1, proven(at(2, 7)))
	s.passes(1, 7)
	s.passes(0, 6)
}

func TestAReadWaitsOnlyForEntriesThatMayHaveBeenSettled(t *testing.T) {
	for _, c := range []struct {
		synced  []uint64 // by the followers that answer
		floor   uint64
		through uint64
	}{
		{[]uint64{6, 6}, 6, 6},
		{[]uint64{8, 6}, 6, 6},
		{[]uint64{8, 7}, 6, 7},
		{[]uint64{8, 6}, 7, 7},
		{[]uint64{7}, 6, 7},
		{[]uint64{6}, 8, 8},
		{[]uint64{20}, 6, 9}, // its log has a tail from an earlier term
	} {
		s := leading(t, 3, 1)
		for range 3 {
			s.append()
		}
		s.Question(s.now)
		s.requests()
		s.says(0, proven(at(2, c.floor)))
		for i, synced := range c.synced {
			s.StandsBy(i+1, s.Round(), synced)
		}
		if s.Confirmed(c.through-1) || !s.Confirmed(c.through) {
			t.Errorf("with %v synced and the floor at %d, a read should wait for just %d", c.synced, c.floor, c.through)
		}
	}
}

func TestABlankWitnessIsProvedOnlyByAQuorumWithoutIt(t *testing.T) {
	s := newScript(t, 3, 3)
	s.append()
	s.Become(Leading, 2, s.now)
	s.says(0, peer.Testimony{Standing: peer.Blank, Nonce: 55})
	s.says(1, proven(at(1, 5)))
	s.append()
	marks := func() bool {
		request, _ := s.mark(&s.witnesses[0])
		return request.Purpose == peer.Mark
	}
	s.Acknowledge(0, 7)
	s.Acknowledge(1, 7)
	s.expect("a majority and one witness are too few", !marks())
	s.Acknowledge(2, 7)
	s.expect("all the replicas are enough", marks())
}

func TestMostWitnessesAreBlankOnlyIfAllHaveAnsweredSinceTheLastWasFoundSo(t *testing.T) {
	s := newScript(t, 3, 3)
	s.append()
	s.Become(Leading, 2, s.now)
	long := peer.Testimony{Standing: peer.Blank, Nonce: 11}
	s.says(0, long)
	s.says(1, proven(at(1, 5)))
	s.says(2, proven(at(1, 5)))
	s.requests()

	lately := peer.Testimony{Standing: peer.Blank, Nonce: 55}
	marks := func() bool {
		request, _ := s.mark(&s.witnesses[2])
		return request.Purpose == peer.Mark
	}
	s.says(2, lately)
	s.append()
	s.Acknowledge(0, 7)
	s.Acknowledge(1, 7)
	s.expect("what the others said earlier does not count", !marks())
	s.says(0, long)
	s.says(1, proven(at(1, 5)))
	s.says(2, lately)
	s.expect("nor do their answers to earlier requests", !marks())
	s.requests()
	s.says(0, long)
	s.says(2, lately)
	s.expect("one is still silent", !marks())
	s.says(1, proven(at(1, 5)))
	s.expect("all have answered", marks())
}

func TestAVouchCoversOnlyTheBlankWitnessesThatWereKnownAtTheElection(t *testing.T) {
	s := newScript(t, 3, 3)
	s.says(0, peer.Testimony{Standing: peer.Blank, Nonce: 55})
	s.says(1, proven(at(1, 5)))
	s.Vouched = true
	s.append()
	s.Become(Leading, 2, s.now)
	marksAfterAnEntry := func() bool {
		s.append()
		s.Acknowledge(0, s.Log.SummedEnd().Index)
		s.Acknowledge(1, s.Log.SummedEnd().Index)
		request, _ := s.mark(&s.witnesses[0])
		return request.Purpose == peer.Mark
	}
	s.expect("it is marked on the operator's word", marksAfterAnEntry())
	s.says(0, peer.Testimony{Standing: peer.Blank, Nonce: 77})
	s.expect("but not once it has lost another disk", !marksAfterAnEntry())
}
