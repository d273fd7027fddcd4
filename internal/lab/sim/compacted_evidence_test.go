package sim

import (
	"testing"
	"time"
)

func TestATrueDiskKeepsItsLogThoughTheShardHasLongRunWithoutIt(t *testing.T) {
	t.Parallel()
	shape := calm(1, 3)
	shape.keepEntries = 8
	s := newStory(t, shape)
	dead := s.vouchFalsely(5)
	end := dead.logEnd
	for s.leaderOf(0).node().Raft.Store.Log.Start().Index <= end.Index && s.now < 10*time.Minute {
		s.expect("committed", s.payWithin(s.leaderOf(0)))
	}
	dead.start()
	s.runFor(10 * time.Second)
	if got := dead.node().Raft.Store.Log.End(); got != end {
		t.Errorf("the true log ended at %v, and now ends at %v", end, got)
	}
}

// resumeAndCompact has a leader with no witnesses confirm some entries with a follower, which then dies. The leader
// is resumed from before those, and goes on in its term until its log has left them behind.
func resumeAndCompact(t *testing.T, entries uint64) (s *story, dead *server) {
	untilOneIsCutOff := func() (s *story, leader, aware *server, heal func()) {
		shape := calm(1, 3)
		shape.keepEntries = 8
		shape.exceedsBudget = true
		s = newStory(t, shape)
		s.expect("committed", s.payWithin(s.leaderOf(0)))
		leader, followers := s.cast(0)
		heal = s.network.isolate(followers[0])
		s.runFor(10 * time.Millisecond)
		return s, leader, followers[1], heal
	}
	_, twin, _, _ := untilOneIsCutOff()
	s, leader, dead, heal := untilOneIsCutOff()
	payUntil := func(done func() bool) {
		for !done() && s.now < 10*time.Minute {
			s.once(s.bob, leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)))
			s.runFor(20 * time.Millisecond)
		}
	}
	end := dead.logEnd.Index + entries
	payUntil(func() bool { return dead.logEnd.Index >= end })
	s.runFor(300 * time.Millisecond)
	dead.kill()
	s.unchecked = true
	s.oracle.retired = true
	leader.resume(twin.takeOut())
	heal()
	payUntil(func() bool { return leader.node().Raft.Store.Log.Start().Index > dead.logEnd.Index })
	return s, dead
}

func TestALongLossWithNoElectionIsShownByTheSample(t *testing.T) {
	t.Parallel()
	s, dead := resumeAndCompact(t, 300)
	dead.start()
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
}

func TestAShortLossWithNoElectionIsKeptWhenASnapshotReplacesIt(t *testing.T) {
	t.Parallel()
	s, dead := resumeAndCompact(t, 3)
	dead.start()
	s.within(10*time.Second, "it takes part", dead.takesPart)
	if s.counts["beyond the budget: dropped entries that were kept"] < 3 {
		t.Errorf("it has kept %v", dead.disk.image().matching("dropped/*"))
	}
}
