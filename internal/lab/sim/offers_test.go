package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// storyOfOffers has machines so far apart that leaders make offers.
func storyOfOffers(t *testing.T) *story {
	shape := calm(2, 3)
	shape.latency = 2 * time.Millisecond
	s := newStory(t, shape)
	endorsements := overhear[*peer.Endorsement](s)
	s.expect("committed", s.payWithin(s.leaderOf(0)))
	if *endorsements == 0 {
		t.Fatal("no follower has endorsed the payment")
	}
	s.network.tap = nil
	s.runFor(time.Second)
	return s
}

func (s *story) floorsStayBelow(d time.Duration, entry domain.Position) {
	s.t.Helper()
	s.throughout(d, "no witness has taken the entry", func() bool {
		return !slices.ContainsFunc(s.witnessesOf(0), func(w *server) bool { return !w.floor(0).Behind(entry) })
	})
}

// awaitNextEntry returns the position of the next entry that a replica syncs, after one.
func (s *story) awaitNextEntry(replica *server, after domain.Position) domain.Position {
	s.t.Helper()
	s.within(20*time.Millisecond, "it has synced another entry", func() bool { return after.Behind(replica.logEnd) })
	return replica.logEnd
}

func TestWitnessesTakeAnEntryThatItsLeaderHasNotHeardAcknowledged(t *testing.T) {
	t.Parallel()
	s := storyOfOffers(t)
	leader, followers := s.cast(0)
	s.network.partitionOneWay(followers, only(leader))
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.alice.send(leader, pay, ignore)
	entry := s.awaitNextEntry(leader, leader.logEnd)
	s.within(15*time.Millisecond, "every floor has the entry", func() bool {
		return count(s.witnessesOf(0), func(w *server) bool { return w.floor(0) == entry }) == 3
	})
	leader.powerOff()
	s.expect("committed", s.once(s.alice, s.awaitSuccessor(2*time.Second, leader), pay))
}

// No relay has begun yet, and no periodic mark is needed.
func TestALeaderMarksAnEntryItselfIfTheEndorsementsAreLost(t *testing.T) {
	t.Parallel()
	s := storyOfOffers(t)
	leader, followers := s.cast(0)
	for range 5 {
		heal := s.network.partitionOneWay(followers, s.witnessesOf(0))
		began := s.now
		s.expect("committed", s.payWithin(leader))
		if took := s.now - began; took > 40*time.Millisecond {
			t.Fatalf("the payment took %v", took)
		}
		heal()
		s.runFor(1230 * time.Millisecond)
	}
}

// The followers endorse an entry whose offer is lost. Their leader is resumed from before it, and offers another that they never get.
func TestEndorsementsOfOneEntryDoNotCountForAResumedLeadersOther(t *testing.T) {
	t.Parallel()
	twin, s := storyOfOffers(t), storyOfOffers(t)
	leader, followers := s.cast(0)
	before := leader.logEnd
	heal := s.network.partitionOneWay(only(leader), s.witnessesOf(0))
	s.network.partitionOneWay(followers, only(leader))
	s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
	first := s.awaitNextEntry(followers[0], before)
	s.runFor(5 * time.Millisecond)

	s.network.partitionOneWay(only(leader), followers)
	leader.resume(twin.leaderOf(0).takeOut())
	heal()
	s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
	offers := overhear(s, func(m *peer.WitnessRequest) bool { return m.Purpose == peer.OfferedMark && m.At.Position == first })
	s.floorsStayBelow(30*time.Millisecond, first)
	if *offers == 0 {
		t.Error("the resumed leader offered nothing in the first entry's place")
	}
}

// One follower endorses an entry, and loses its disk. Only then does the leader's own write end.
func TestAnEndorsementDoesNotOutliveItsDisk(t *testing.T) {
	t.Parallel()
	s := storyOfOffers(t)
	leader, followers := s.cast(0)
	followers[1].powerOff()
	leader.stalledTo = s.now + 300*time.Millisecond
	s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
	entry := s.awaitNextEntry(followers[0], followers[0].logEnd)
	s.runFor(5 * time.Millisecond)

	followers[0].powerOff()
	followers[0].spoilDisk(nil)
	followers[0].start()
	offers := overhear(s, func(m *peer.WitnessRequest) bool { return m.Purpose == peer.OfferedMark && !m.At.Behind(entry) })
	s.floorsStayBelow(500*time.Millisecond, entry)
	if *offers == 0 {
		t.Error("the leader never offered the entry")
	}
}

func TestOffersAreMadeOnlyWhereTripsAreDear(t *testing.T) {
	for _, c := range []struct {
		latency time.Duration
		busy    int
		offers  bool
	}{{100 * time.Microsecond, 0, false}, {600 * time.Microsecond, 0, true}, {600 * time.Microsecond, 90, false}, {5 * time.Millisecond, 90, true}} {
		shape := calm(2, 3)
		shape.latency = c.latency
		s := newStory(t, shape)
		s.leaderOf(0).door().core.Mesh.NoteBusy(c.busy)
		s.runFor(3 * time.Second)
		endorsements := overhear(s, func(m *peer.Endorsement) bool { return m.Shard == 0 })
		s.expect("committed", s.payWithin(s.leaderOf(0)))
		if (*endorsements > 0) != c.offers {
			t.Errorf("with trips of %v and processors %d%% busy, there were %d endorsements", c.latency, c.busy, *endorsements)
		}
	}
}
