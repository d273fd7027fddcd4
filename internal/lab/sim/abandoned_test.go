package sim

import (
	"fmt"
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
	t.Parallel()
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
	t.Parallel()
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

// beginLife formats every replica again, as a restore would whose clock is ahead by so much.
func beginLife(t *testing.T, w *world, ahead time.Duration, restored bool) *story {
	for _, server := range w.servers {
		server.powerOff()
		server.swapDisk(nil)
		options := server.storeOptions(server.disk, slog.New(slog.DiscardHandler))
		options.FormatTime = options.FormatTime.Add(ahead)
		if restored {
			options.FirstTerm = replica.TermAt(options.FormatTime)
		}
		must(store.Format(options, nil))
		server.start()
	}
	w.oracle = newOracle(w)
	return storyOf(t, newLoad(w))
}

// twoLives returns a shard in its second life, a payment of that life, and the disks of the first, which has more elections and entries.
func twoLives(t *testing.T, replicas int, ahead time.Duration, restored bool) (*story, *call.Status, map[*server]image) {
	w := emptyWorld(t, calm(1, replicas))
	s := beginLife(t, w, ahead, restored)
	a, followers := s.cast(0)
	s.handTo(a, followers[0])
	s.handTo(followers[0], a)
	for _, server := range followers {
		for range 2 {
			server.powerOff()
			server.start()
			s.within(5*time.Second, "every replica takes part", s.allTakePart)
		}
	}
	for range 50 {
		s.expect("committed", s.clear(a))
	}
	s.runFor(time.Minute)
	kept := map[*server]image{}
	for _, server := range s.servers {
		server.powerOff()
		kept[server] = server.disk.image()
	}

	s = beginLife(t, w, 0, restored)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.alice.await(pay))
	s.runFor(time.Second)
	return s, &call.Status{ID: pay.ID}, kept
}

// The earlier life has the higher terms: its clock was ahead, or both were formatted.
func TestADiskOfAnEarlierLifeIsSetAsideWhateverItsTerm(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, restored := range []bool{false, true} {
			for which := range 3 {
				s, status, kept := twoLives(t, replicas, 24*time.Hour, restored)
				s.bringBack(s.servers[which], kept[s.servers[which]])
				s.within(5*time.Second, "every replica takes part", s.allTakePart)
				s.servers[(which+1)%3].kill()
				s.expect("committed", s.alice.await(status))
			}
		}
	}
}

// No majority is running, so the clocks must agree with the numbers. If they do not, the operator empties the odd disk.
func TestADiskOfAnEarlierLifeComesBackInABlackout(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{0, 24 * time.Hour} {
		s, status, kept := twoLives(t, 3, ahead, true)
		for _, server := range s.servers {
			server.powerOff()
		}
		back := s.servers[0]
		back.corrupted = true
		back.abandoned = true
		back.swapDisk(kept[back])
		for _, server := range s.servers {
			server.start()
		}
		if ahead > 0 {
			s.staysLeaderless(0)
			if !s.says(s.servers[1], "[[2 3] [1]]") {
				t.Fatalf("server 2 is %+v", s.servers[1].status())
			}
			s.restartOn(back, nil)
		}
		s.within(10*time.Second, "every replica takes part", s.allTakePart)
		s.expect("committed", s.alice.await(status))
	}
}

func TestTwoDisksOfAnEarlierLifeDoNotOutvoteTheThird(t *testing.T) {
	t.Parallel()
	s, status, kept := twoLives(t, 3, 0, false)
	survivor := s.servers[2]
	s.servers[1].powerOff()
	present := s.servers[1].disk.image()
	for _, server := range s.servers[:2] {
		server.abandoned = true
		s.restartOn(server, kept[server])
	}
	s.runFor(2 * time.Second)
	s.staysLeaderless(0)
	if s.obeys(s.servers[0], (*replica.Replica).Vouch) || s.obeys(survivor, (*replica.Replica).AcceptLoss) {
		t.Fatal("an operator's word was taken while the disks were of two lives")
	}
	s.servers[0].corrupted = true
	s.restartOn(s.servers[1], present)
	s.within(10*time.Second, "every replica takes part", s.allTakePart)
	s.expect("committed", s.alice.await(status))
}

// Two servers of a new shard are vouched for before they have met. Each has heard only the third, which is then away.
func TestReplicasOfANewShardThatAreVouchedForApartShareALife(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	s := &story{load: &load{world: w}, t: t}
	third := w.servers[2]
	for _, server := range only(third, w.servers[0], w.servers[1]) { // so that each names its life after its own format
		server.format()
		w.runFor(time.Minute)
	}
	for _, server := range w.servers[:2] {
		server.start()
		third.start()
		w.runFor(time.Second)
		third.kill()
		if !s.obeys(server, (*replica.Replica).Vouch) {
			t.Fatal("the vouch was refused")
		}
		server.kill()
	}
	w.servers[0].start()
	w.servers[1].start()
	s.within(5*time.Second, "the shard has a leader", func() bool { return s.leaderOf(0) != nil })
	w.servers[2].start()
	storyOf(t, newLoad(w)).end()
}

// The disk is slow to hear from one of the others, and so to find out. Meanwhile doors bring it reads.
func TestADiskOfAnEarlierLifeAnswersNoStatement(t *testing.T) {
	t.Parallel()
	s, _, kept := twoLives(t, 3, 0, true)
	leader, followers := s.cast(0)
	back := followers[0]
	statement := func() string {
		return describe(s.once(s.prober, leader, &call.Statement{OnAccount: call.OnAccount{Account: s.account(0, 1)}, Limit: 10}))
	}
	want := statement()
	s.network.path(followers[1], back).delay = 2 * time.Second
	back.corrupted = true
	back.abandoned = true
	s.restartOn(back, kept[back])
	for range 20 {
		s.runFor(10 * time.Millisecond)
		if got := statement(); got != want {
			t.Fatalf("the statement was %s, and is now %s", want, got)
		}
	}
}

// A restored shard accepts a loss. Half an hour later all its disks are lost, and it accepts another, at a copy from before the first.
func TestASecondAcceptedLossOvertakesTheFirst(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	survivor := w.servers[0]
	s := beginLife(t, w, 0, true)
	s.runFor(2 * time.Second)
	survivor.powerOff()
	kept, end := survivor.disk.image(), survivor.logEnd.Index
	accept := func() (term uint64) {
		for _, server := range s.servers[1:] {
			s.restartOn(server, nil)
		}
		s.loseEntriesAfter(0, end)
		s.restartOn(survivor, kept)
		s.staysLeaderless(0)
		if !s.obeys(survivor, (*replica.Replica).AcceptLoss) {
			t.Fatalf("the loss was not accepted: %+v", survivor.status())
		}
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		return survivor.status().Term
	}
	first := accept()
	for _, server := range s.servers {
		server.powerOff()
	}
	s.runFor(30 * time.Minute)
	if second := accept(); second <= first {
		t.Errorf("the term was %d, and is now %d", first, second)
	}
}

// The machines have rebooted, so no sync marker knows that two disks were restored again. The third is still that of the lost life.
func TestARestoreThatMissesOneDiskWaitsForIt(t *testing.T) {
	t.Parallel()
	restore := func(server *server) {
		server.swapDisk(nil)
		options := server.storeOptions(server.disk, slog.New(slog.DiscardHandler))
		options.FirstTerm = replica.TermAt(options.FormatTime)
		must(store.Format(options, nil))
		server.start()
	}
	for which := range 3 {
		w := emptyWorld(t, calm(1, 3))
		s := beginLife(t, w, 0, true)
		s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(0, 1))))
		s.runFor(time.Second)
		missed := s.servers[which]
		for _, server := range s.servers {
			server.powerOff()
		}
		for _, server := range except(s.servers, missed) {
			restore(server)
		}
		missed.start()
		s.staysLeaderless(0)
		if !s.says(missed, fmt.Sprintf("but not servers [%d]", missed.id)) {
			t.Errorf("%v is %+v", missed, missed.status())
		}

		missed.powerOff()
		w.oracle = newOracle(w)
		restore(missed)
		storyOf(t, newLoad(w))
	}
}

// The lost life's disk remembers higher numbers for the others than they have in this life.
func TestADiskOfAnEarlierLifeHearsALeaderOfALowerIncarnation(t *testing.T) {
	t.Parallel()
	for which := range 3 {
		w := emptyWorld(t, calm(1, 3))
		s := beginLife(t, w, 0, true)
		for range 3 {
			for _, server := range s.servers {
				server.powerOff()
				server.start()
				s.within(5*time.Second, "every replica takes part", s.allTakePart)
			}
		}
		back := s.servers[which]
		back.powerOff()
		kept := back.disk.image()

		s = beginLife(t, w, 0, true)
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.alice.await(pay))
		s.bringBack(back, kept)
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		_, followers := s.cast(0)
		except(followers, back)[0].kill()
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	}
}

// A loss is accepted at an old copy, so the others' incarnations are numbered again. A disk that knew their higher numbers comes back.
func TestADiskThatComesBackAfterAnAcceptedLossHearsALeaderOfALowerIncarnation(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	back, followers := s.cast(0)
	leader, survivor := followers[0], followers[1]
	s.runFor(2 * time.Second)
	survivor.powerOff()
	old, end := survivor.disk.image(), survivor.logEnd.Index
	survivor.start()
	for range 4 {
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		leader.powerOff()
		leader.start()
	}
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	s.runFor(2 * time.Minute) // an idle leader logs the time
	for _, server := range s.servers {
		server.powerOff()
	}
	kept := back.disk.image()
	s.loseEntriesAfter(0, end)
	s.restartOn(back, nil)
	s.restartOn(leader, nil)
	s.restartOn(survivor, old)
	s.staysLeaderless(0)
	if !s.obeys(survivor, (*replica.Replica).AcceptLoss) {
		t.Fatalf("the loss was not accepted: %+v", survivor.status())
	}
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	s.runFor(time.Second)
	s.handTo(survivor, leader)

	back.corrupted = true
	back.abandoned = true
	s.restartOn(back, kept)
	s.runFor(time.Second)
	s.within(10*time.Second, "every replica takes part", s.allTakePart)
	survivor.kill()
	s.expect("committed", s.clear(back))
}
