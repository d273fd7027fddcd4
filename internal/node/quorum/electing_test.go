package quorum

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAnElectionIsWonByAQuorumAndNoLess(t *testing.T) {
	for _, role := range []Role{Trying, Campaigning} {
		mixes(func(replicas, witnesses int, others, witnessing []int, quorum bool) {
			s := newScript(t, replicas, witnesses)
			s.Become(role, 2, s.now)
			s.requests()
			for _, rank := range others {
				s.votes(rank)
			}
			for _, w := range witnessing {
				s.grants(w, proven(at(1, 5)))
			}
			s.Tick(Patience)
			if s.Won() != quorum || !slices.Equal(s.Voters(), append([]int{0}, others...)) {
				t.Errorf("with voters %v of %d replicas, and witnesses %v of %d: won %v, by %v", others, replicas, witnessing, witnesses, s.Won(), s.Voters())
			}
		})
	}
}

func TestAGrantCountsOnlyInItsCampaignAndIfTheLogCoversTheFloor(t *testing.T) {
	s := newScript(t, 3, 1)
	s.append()
	s.Become(Campaigning, 3, s.now)
	s.asks("0: vote")
	s.Become(Campaigning, 4, s.now)
	s.votes(1)
	s.grants(0, proven(at(2, 6)))
	s.expect("the last campaign's grant does not count", !s.Won())
	s.asks("0: vote")
	s.says(0, proven(at(2, 6)))
	s.expect("nor does a refusal", !s.Won())
	s.grants(0, proven(forkedAt(2, 6)))
	s.expect("nor a floor that forks", !s.Won())
	s.grants(0, proven(at(1, 9)))
	s.expect("a floor of an earlier term is covered", s.Won())
	s.Forget(1)
	s.expect("an earlier incarnation's vote is dropped", !s.Won())
}

func TestACampaignNamesOnlyNoncesFromBeforeIt(t *testing.T) {
	s := newScript(t, 3, 3)
	s.Become(Trying, 2, s.now)
	s.asks("0: read, 1: read, 2: read")
	s.says(0, unproven(at(1, 5), 55))
	s.Become(Campaigning, 2, s.now)
	s.says(1, unproven(at(1, 5), 66))
	s.asks("0: vote nonce 55, 1: vote, 2: vote")
	s.Become(Campaigning, 3, s.now)
	s.asks("0: vote nonce 55, 1: vote nonce 66, 2: vote")
}

func TestAllTheReplicasDoNotElectALogBelowMostFloors(t *testing.T) {
	s := newScript(t, 3, 3)
	s.Become(Trying, 2, s.now)
	s.requests()
	s.votes(1)
	s.votes(2)
	s.says(1, proven(at(1, 5)))
	s.expect("it waits for a second witness", !s.Won())
	s.says(0, proven(at(1, 6)))
	s.says(2, proven(at(1, 5)))
	s.expect("one floor does not stop it", s.Won())
	s.says(1, proven(at(1, 6)))
	s.expect("two do", !s.Won() && s.BelowFloor() && !s.LostFork())
}

func TestAForkedVoteCountsOnlyIfTheFloorsArePastIt(t *testing.T) {
	for floor, wins := range map[uint64]bool{3: false, 4: true, 5: true} {
		s := newScript(t, 3, 3)
		s.Become(Campaigning, 2, s.now)
		s.requests()
		s.Vote(1, domain.Position{Term: 1, Index: 4})
		s.Vote(2, domain.Position{Term: 1, Index: 4})
		s.grants(0, proven(at(1, 5)))
		s.grants(1, proven(at(1, floor)))
		if s.Won() != wins {
			t.Errorf("with a second floor at %d: won %v", floor, s.Won())
		}
	}
}

func TestALogThatForksFromMostFloorsHasLost(t *testing.T) {
	s := newScript(t, 3, 3)
	s.Become(Waiting, 1, s.now)
	s.asks("0: read, 1: read, 2: read")
	s.says(0, proven(forkedAt(1, 4)))
	s.says(1, proven(at(1, 5)))
	s.expect("each side may have one floor", !s.LostFork())
	s.says(2, proven(forkedAt(1, 5)))
	s.expect("it has lost", s.LostFork())

	s.Become(Following, 2, s.now)
	s.now += AskEvery
	s.asks("")
}

func TestACandidateWinsOnlyOnceItsOwnVoteIsSynced(t *testing.T) {
	s := newScript(t, 5, 0)
	s.Gate.Become(Campaigning, 2, s.now)
	for rank := 1; rank < 5; rank++ {
		s.votes(rank)
	}
	s.expect("all the others' votes are not enough", !s.Won())
	s.votes(0)
	s.expect("it has won", s.Won())
}

func TestOneWitnessesObjectionStandsUntilMostHaveNone(t *testing.T) {
	s := newScript(t, 3, 3)
	s.Become(Trying, 2, s.now)
	s.requests()
	s.votes(1)
	s.votes(2)
	s.says(0, proven(at(1, 6)))
	s.says(1, proven(at(1, 5)))
	s.Tick(Patience)
	s.expect("the silent witness may have made a quorum with the first", !s.Won() && s.BelowFloor())
	s.says(2, proven(at(1, 5)))
	s.expect("it did not", s.Won())
}
