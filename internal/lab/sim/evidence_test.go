package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// These stories go beyond the budget of faults, so the shard runs without a confirmed payment until something shows that.

func (s *story) expectToStayStopped() {
	s.t.Helper()
	for range 2 {
		s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
		s.expect("unknown", s.once(s.alice, s.leaderOf(0), &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 1)}}))
		forEach(s.servers, (*server).kill)
		forEach(s.servers, (*server).start)
	}
}

func TestAShardStopsOnceItsWitnessesShowALoss(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.runFor(time.Second)
	end := s.leaderOf(0).status().LastIndex
	old := map[*server]backup{}
	forEach(s.replicasOf(0), func(r *server) { old[r] = r.backUp() })
	for range 5 {
		s.expect("committed", s.payWithin(s.leaderOf(0)))
	}
	heal := s.network.isolate(s.witnessesOf(0)...)
	s.unchecked = true
	forEach(s.replicasOf(0), (*server).kill)
	s.loseEntriesAfter(0, end)
	forEach(s.replicasOf(0), func(r *server) { restoreWithMemory(r, old[r]) })
	s.within(5*time.Second, "the replicas elect one", func() bool { return s.leaderOf(0) != nil })
	heal()
	s.expectToStayStopped()
}

// vouchFalsely has two replicas confirm some payments. One dies, and the other is vouched for on an old copy of its disk.
func (s *story) vouchFalsely(payments int) (dead *server) {
	return s.vouchFalselyAfter(payments, (*server).powerOff)
}

func (s *story) vouchFalselyAfter(payments int, death func(*server)) (dead *server) {
	s.runFor(time.Second)
	dead, followers := s.cast(0)
	heal := s.network.isolate(followers[1])
	end, old := dead.status().LastIndex, followers[0].disk.image()
	for range payments {
		s.expect("committed", s.payWithin(dead))
	}
	s.unchecked = true
	death(dead)
	followers[0].powerOff()
	s.loseEntriesAfter(0, end)
	s.restartOn(followers[0], old)
	heal()
	s.runFor(time.Second)
	if !s.obeys(followers[0], (*replica.Replica).Vouch) {
		s.t.Fatalf("the vouch was refused: %+v", followers[0].status())
	}
	s.within(5*time.Second, "the two elect one", func() bool { return s.leaderOf(0) != nil })
	return dead
}

func TestATrueDiskKeepsItsLogAndStopsAShardThatLacksIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	dead := s.vouchFalsely(5)
	end := dead.logEnd
	dead.start()
	s.expectToStayStopped()
	s.within(5*time.Second, "it says why", func() bool { return s.says(dead, "may be their only copy") })
	if got := dead.node().Raft.Store.Log.End(); got != end {
		t.Errorf("the true log ended at %v, and now ends at %v", end, got)
	}
}

// The power fails before any disk has noted that the last entry is committed.
func TestARejoinerKeepsATailThatItDrops(t *testing.T) {
	t.Parallel()
	keepsATail(t, (*server).powerOff)
}

func TestAReplicaThatWasOnlyKilledKeepsATailThatItDrops(t *testing.T) {
	t.Parallel()
	keepsATail(t, (*server).kill)
}

func keepsATail(t *testing.T, death func(*server)) {
	s := newStory(t, calm(1, 3))
	dead := s.vouchFalselyAfter(1, death)
	dead.start()
	s.within(5*time.Second, "it takes part", dead.takesPart)
	dead.powerOff()
	files := dead.disk.image()
	if kept := files.matching(store.DroppedDir + "/*"); len(kept) != 1 || len(files[kept[0]]) == 0 {
		t.Errorf("it has kept %v", kept)
	}
}
