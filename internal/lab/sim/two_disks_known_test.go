//go:build knownissue

// Known issue: old-disk-then-lost-disk

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// A and B commit while C is cut off, and A restarts at once. B comes back, with a reboot, as it was just before.
// It has rejoined, and not caught up, when A loses its disk. The shard must refuse.
func TestAnUnnoticedOldDiskAndThenALostOneForgetNothing(t *testing.T) {
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	s.runFor(2 * time.Second)
	old := b.disk.image()
	heal := s.network.isolate(c)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, a, pay))
	b.powerOff()
	a.kill()
	a.start()
	s.restartOn(b, old)
	s.runFor(time.Second)
	a.powerOff()
	s.runFor(time.Second)
	heal()
	s.within(time.Second, "B has rejoined", func() bool { return !rejoins(b)() })
	s.restartOn(a, nil)
	s.runFor(5 * time.Second)
	if s.leaderOf(0) != nil {
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	}
}
