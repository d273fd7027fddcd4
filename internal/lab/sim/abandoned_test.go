package sim

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// bringBack starts a server on a disk of a history that its shard has given up. It may stop, to set that aside.
func (s *story) bringBack(back *server, files image) {
	back.corrupted = true
	back.abandoned = true
	s.restartOn(back, files)
	s.throughout(time.Second, "no other doubts its own disk", func() bool {
		return !slices.ContainsFunc(except(s.servers, back), func(other *server) bool { return rejoins(other)() })
	})
}

// The disk has applied entries that the shard went on without. Its log is longer than the leader's, or shorter.
func TestADiskThatComesBackAfterAnAcceptedLossIsSetAside(t *testing.T) {
	for _, since := range []int{0, 20} {
		s := newStory(t, calm(1, 3))
		a, followers := s.cast(0)
		b, survivor := followers[0], followers[1]
		s.runFor(2 * time.Second)
		survivor.kill()
		s.runFor(2 * time.Minute) // an idle leader logs the time
		a.powerOff()
		b.powerOff()
		kept := a.disk.image()
		s.restartOn(a, nil)
		s.restartOn(b, nil)
		survivor.start()
		s.staysLeaderless(0)
		s.loseEntriesAfter(0, survivor.logEnd.Index)
		if !s.obeys(survivor, (*replica.Replica).AcceptLoss) {
			t.Fatalf("the loss was not accepted: %+v", survivor.status())
		}
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		for range since {
			s.expect("committed", s.clear(survivor))
		}

		s.bringBack(a, kept)
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		b.kill()
		s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(0, 1))))
	}
}

// A shard is restored, loses its disks, and is restored again. Then one of those disks comes back, with more syncs and elections than the new ones.
func TestADiskOfAnEarlierRestoreIsSetAside(t *testing.T) {
	w := emptyWorld(t, calm(1, 3))
	restore := func() *story {
		for _, server := range w.servers {
			server.powerOff()
			server.swapDisk(nil)
			options := server.storeOptions(server.disk, slog.New(slog.DiscardHandler))
			options.FirstTerm = replica.TermAt(time.Unix(1e9, 0).Add(w.now))
			must(store.Format(options, nil))
			server.start()
		}
		w.oracle = newOracle(w)
		return storyOf(t, newLoad(w))
	}
	s := restore()
	a, followers := s.cast(0)
	s.handTo(a, followers[0])
	s.handTo(followers[0], a)
	for range 50 {
		s.expect("committed", s.clear(a))
	}
	s.runFor(time.Minute)
	a.powerOff()
	kept := a.disk.image()

	s = restore()
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.alice.await(pay))
	s.bringBack(a, kept)
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
}
