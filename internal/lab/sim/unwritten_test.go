package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestAShardOutlivesOneFailedSyncOnEachDisk(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	for _, server := range s.servers {
		server.diskError = syscall.EIO
		s.alice.send(s.leaderOf(0), s.transfer(s.alice, s.account(0, 1), s.account(0, 2)), func(call.Answer) {})
		s.within(time.Second, "it stops", func() bool { return server.process == nil })
		server.diskError = nil
		s.within(5*time.Second, "every replica takes part", s.allTakePart)
		s.runFor(time.Second)
		s.expect("committed", s.clear(server))
	}
	// Unless the record was written again, the last one that each process found is now a hole in its log.
	for _, server := range s.servers {
		for path, offsets := range server.unwritten {
			if len(offsets) > 0 {
				t.Errorf("%v relies on %d bytes of %s that are not on its disk", server, len(offsets), path)
			}
		}
		server.powerOff()
		server.start()
	}
	s.end()
}

// The sync of a copy's last burst fails, so the next process finds all of the file in the cache.
func TestACopyWhoseSyncFailedIsWrittenAgain(t *testing.T) {
	t.Parallel()
	s := newSaga(t, 60)
	_, followers := s.cast(0)
	wiped := followers[0]
	s.restartOn(wiped, nil)
	wiped.trip = func(path string) {
		wiped.diskError = nil
		if strings.HasSuffix(path, ".partial") {
			wiped.diskError = syscall.EIO
		}
	}
	s.within(10*time.Second, "a sync fails", func() bool { return len(wiped.unwritten) > 0 })
	wiped.trip = nil
	wiped.diskError = nil
	wiped.kill()
	wiped.start()
	s.awaitReady(wiped)
	wiped.disk = wiped.unwritten.lose(wiped.disk)
	s.mustHaveHistory(wiped)
}
