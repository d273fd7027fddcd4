package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// swapWithoutReboot starts servers on other disks, with their sync markers as they were.
func swapWithoutReboot(disk func(*server) image, servers ...*server) {
	for _, server := range servers {
		server.kill()
	}
	for _, server := range servers {
		server.swapDisk(disk(server))
		server.start()
	}
}

func newlyFormatted(s *server) image {
	s.swapDisk(nil)
	s.format()
	return s.disk.image()
}

// Two servers start while their volumes are not mounted, and then on their true disks.
func TestTrueDisksThatComeBackAreNotLost(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.alice.await(pay))
	unmounted := map[*server]image{}
	swapWithoutReboot(func(server *server) image {
		unmounted[server] = server.disk.image()
		return nil
	}, s.servers[:2]...)
	s.runFor(2 * time.Second)
	s.staysLeaderless(0)

	swapWithoutReboot(func(server *server) image { return unmounted[server] }, s.servers[:2]...)
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	s.end()
}

func TestAShardThatIsFormattedAgainStartsWithoutAReboot(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	s.oracle = newOracle(s.world) // the first life is over
	swapWithoutReboot(newlyFormatted, s.servers...)
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
}

func TestFormattingMostOfAShardDoesNotMakeItForget(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	heal := s.network.isolate(followers[1])
	s.expect("committed", s.clear(a))
	swapWithoutReboot(newlyFormatted, a, followers[0])
	s.runFor(2 * time.Second)
	heal()
	s.staysLeaderless(0)
}

func TestCopiesOfNewlyFormattedDisksAreOld(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	copies := map[*server]image{}
	for _, server := range w.servers {
		server.format()
		copies[server] = server.disk.image()
		server.start()
	}
	s := storyOf(t, newLoad(w))
	swapWithoutReboot(func(server *server) image { return copies[server] }, s.servers...)
	s.staysLeaderless(0)
}

// restoreWithMemory puts a machine back as it was, in the same boot.
func restoreWithMemory(s *server, old backup) {
	s.kill()
	s.swapDisk(old.files)
	s.syncMarker = old.syncMarker
	s.start()
}

// A and B commit while C is cut off. B goes back with its sync marker, and A tells it so before A is cut off.
func TestAPeerShowsUpAMachineThatWentBackWithItsMemory(t *testing.T) {
	t.Parallel()
	for _, restartA := range []bool{false, true} {
		s := newStory(t, calm(1, 3))
		a, followers := s.cast(0)
		b, c := followers[0], followers[1]
		old := b.backUp()
		heal := s.network.isolate(c)
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.once(s.alice, a, pay))
		s.expect("committed", s.clear(a))
		if restartA {
			a.kill()
			a.start()
		}
		restoreWithMemory(b, old)
		s.within(2*time.Second, "B has found out", rejoins(b))
		s.runFor(time.Second)
		a.kill()
		s.runFor(time.Second)
		heal()
		s.runFor(3 * time.Second)
		if answer, ok := s.once(s.alice, c, &call.Status{ID: pay.ID}).(*domain.Payment); ok && answer.State != domain.Committed {
			t.Fatalf("the payment is %v", answer.State)
		}
		a.start()
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
		s.end()
	}
}

// B goes back with a reboot, so has no sync marker. A has restarted, and does not know how much was replicated.
// It tells B that its disk is old, and then loses its own.
func TestAPeerShowsUpAnOldDiskAfterAReboot(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	old := b.disk.image()
	heal := s.network.isolate(c)
	s.expect("committed", s.clear(a))
	s.expect("committed", s.clear(a))
	a.powerOff()
	a.start()
	s.restartOn(b, old)
	s.runFor(time.Second)
	if s.obeys(b, (*replica.Replica).Vouch) {
		t.Fatal("the old disk was vouched for")
	}
	s.obeys(a, (*replica.Replica).Vouch)
	s.runFor(time.Second)
	a.powerOff()
	s.runFor(time.Second)
	heal()
	s.within(time.Second, "B has rejoined", func() bool { return !rejoins(b)() })
	s.restartOn(a, nil)
	s.staysLeaderless(0)
}
