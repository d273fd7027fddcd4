package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// newShippingStory has shards whose logs are compacted after a few entries, and that have each taken a base.
func newShippingStory(t *testing.T, shards int) *story {
	shape := calm(shards, 3)
	shape.keepEntries = 30
	shape.ships = true
	s := newStory(t, shape)
	s.awaitBackups()
	return s
}

func (s *story) payAcrossShards(every time.Duration) {
	s.repeat(every, func() {
		s.alice.send(pick(s.world, s.servers...), s.transfer(s.alice, s.account(0, 1), s.account(s.shards-1, 2)), ignore)
	})
}

func (s *story) restorableAge(server *server) time.Duration {
	_, readings := server.node().Describe()
	for _, r := range readings {
		if r.Name == "restorable_age_ms" {
			return time.Duration(r.Value) * time.Millisecond
		}
	}
	s.t.Fatal("there is no such metric")
	return 0
}

func (s *story) expectBases(want int) {
	s.t.Helper()
	s.awaitBackups()
	if got := len(s.backupsOf(0).bases); got != want {
		s.t.Errorf("shard 0 has taken %d bases, want %d", got, want)
	}
}

func TestShippingLeavesNoHoleAcrossElectionsAndRestarts(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 2)
	s.payAcrossShards(50 * time.Millisecond)
	for round := range 6 {
		s.place(backupPlace).down = round%2 == 1
		s.runFor(2300 * time.Millisecond)
		leader := s.leaderOf(0)
		leader.powerOff()
		s.awaitSuccessor(2*time.Second, leader)
		leader.start()
		if round%3 == 0 {
			s.restartAll()
		}
		s.place(backupPlace).down = false
		s.expectBases(1)
	}
	if first, _ := s.leaderOf(0).node().Raft.Store.Log.FirstIndex(); first < 100 {
		t.Errorf("the log still begins at %d, so compaction was not tried", first)
	}
	s.end()
}

func TestPaymentsGoOnWhileThePlaceHangsAndABaseMendsTheHole(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 2)
	s.payAcrossShards(20 * time.Millisecond)
	s.place(backupPlace).hangs = true
	for range 30 {
		s.runFor(time.Second)
		s.probe("the place of the backups hangs")
	}
	for _, server := range s.replicasOf(0) {
		log := server.node().Raft.Store.Log
		if first, _ := log.FirstIndex(); log.Bytes(first-1, log.End().Index) > server.node().LogBytes/4 {
			t.Errorf("%v's log has grown to %d bytes", server, log.Bytes(first-1, log.End().Index))
		}
		if age := s.restorableAge(server); age < 30*time.Second {
			t.Errorf("%v says that the backup is %v old", server, age)
		}
	}
	if !s.says(s.leaderOf(0), "behind: context deadline exceeded") {
		t.Error("the leader reports no lag")
	}
	s.restartAll() // which loses what the leader had in memory
	s.place(backupPlace).hangs = false
	s.expectBases(2)
	s.within(15*time.Second, "the leader is content", func() bool { return !s.says(s.leaderOf(0), "backup") })
	s.end()
}

func TestTheLogDoesNotWaitForThePlaceOnADiskThatIsNearlyFull(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	_, followers := s.cast(0)
	s.setShortOfRoom(true, followers[0])
	s.place(backupPlace).down = true
	for range 150 {
		s.clear(followers[1])
	}
	shipped := s.oracle.truths[0].Catalogue.Shipped.Index
	for i, wantKept := range []bool{false, true} {
		if first, _ := followers[i].node().Raft.Store.Log.FirstIndex(); first <= shipped+1 != wantKept {
			t.Errorf("%d entries were shipped, and follower %d's log begins at %d", shipped, i, first)
		}
	}
}

func TestAnIdleClustersRestorablePointStaysFresh(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 2)
	for range 300 {
		s.runFor(100 * time.Millisecond)
		for _, server := range s.servers {
			if age := s.restorableAge(server); age < 0 || age > 2500*time.Millisecond {
				t.Fatalf("%v says that the backup is %v old", server, age)
			}
		}
	}
}

func TestABaseIsTakenAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.install(version.This.Next(), s.servers...)
	s.expectBases(1)
	s.expect("done", s.finishUpgrade())
	s.within(time.Second, "there is a base of the new version", func() bool { return s.backupsOf(0).newest().Version == version.Trial })
	s.expectBases(2)
}
