package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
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
	s := newStory(t, calm(1, 3))
	s.oracle = newOracle(s.world) // the first life is over
	swapWithoutReboot(newlyFormatted, s.servers...)
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
}

func TestFormattingMostOfAShardDoesNotMakeItForget(t *testing.T) {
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
