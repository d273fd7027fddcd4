package quorum

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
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

func lacking(entries ...domain.SummedPosition) Ballot { return Ballot{Lacked: entries} }

func TestAForkedVoteCountsOnlyIfTheFloorsArePastIt(t *testing.T) {
	for floor, wins := range map[uint64]bool{3: false, 4: true, 5: true} {
		s := newScript(t, 3, 3)
		s.Become(Campaigning, 2, s.now)
		s.requests()
		s.Vote(1, lacking(forkedAt(1, 4)))
		s.Vote(2, lacking(forkedAt(1, 4)))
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

func TestABlankWitnessStandsInForNoOther(t *testing.T) {
	campaign := func() *script {
		s := newScript(t, 3, 3)
		s.Become(Campaigning, 2, s.now)
		s.requests()
		s.votes(1)
		s.grants(0, peer.Testimony{Standing: peer.Blank})
		s.grants(1, proven(at(1, 5)))
		s.expect("it waits for the silent witness", !s.Won())
		return s
	}
	s := campaign()
	s.says(2, proven(at(1, 6)))
	s.expect("the blank one does not outvote it", !s.Won() && s.BelowFloor())

	s = campaign()
	s.says(2, proven(at(1, 5)))
	s.expect("it counts once all have answered", s.Won())

	s = campaign()
	s.Vouched = true
	s.expect("or after a vouch", s.Won())
	s.says(1, peer.Testimony{Standing: peer.Blank})
	s.expect("which covers no disk that is lost later", !s.Won())
}

func TestAVoteForTheOtherSideCountsOnceThatSideCannotHaveBeenConfirmed(t *testing.T) {
	other, denies := forkedAt(1, 5), Ballot{Denies: true}
	standIn := lacking(other)
	disowns := func(kept domain.SummedPosition, sums ...uint64) Ballot {
		return Ballot{Disowned: rejoin.Disowned{Kept: kept, Term: 1, Sums: sums}}
	}
	for name, c := range map[string]struct {
		ballots []Ballot // the candidate's own comes first
		blank   bool     // one of the three witnesses that vote is
		wins    bool
	}{
		"one denies it":                 {[]Ballot{denies, {}, standIn}, false, false},
		"two deny it":                   {[]Ballot{denies, denies, standIn}, false, true},
		"a witness cannot deny it":      {[]Ballot{denies, denies, standIn}, true, false},
		"the candidate stands for it":   {[]Ballot{standIn, {}, {}, {}}, false, false},
		"it is disowned":                {[]Ballot{{}, disowns(at(1, 3), 0, 1), standIn}, false, true},
		"this side is disowned":         {[]Ballot{{}, disowns(at(1, 3), 0, 0), standIn}, false, false},
		"its leader kept that side":     {[]Ballot{{}, disowns(forkedAt(1, 4), 1), standIn}, false, false},
		"this side is committed there":  {[]Ballot{{}, {Committed: at(1, 5)}, standIn}, false, true},
		"it is committed only up to it": {[]Ballot{{}, {Committed: at(1, 4)}, standIn}, false, false},
	} {
		s := newScript(t, 5, 5)
		s.Become(Campaigning, 2, s.now)
		s.requests()
		for rank, ballot := range c.ballots {
			s.Vote(rank, ballot)
		}
		for w := range 3 {
			s.grants(w, proven(at(1, 3)))
		}
		if c.blank {
			s.grants(0, peer.Testimony{Standing: peer.Blank})
		}
		s.says(3, proven(at(1, 3)))
		s.says(4, proven(at(1, 3)))
		if s.Won() != c.wins {
			t.Errorf("%s: won is %v", name, s.Won())
		}
	}
}
