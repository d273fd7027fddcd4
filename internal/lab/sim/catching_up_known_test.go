//go:build knownissue

// Known issue: reboot-while-another-is-down

package sim

import (
	"testing"
	"time"
)

// This is what cannotElect excuses. The rebooted replica cannot know that its earlier self lacked the entry which only the dead one has.
func TestAShardGoesOnWhenItsLeaderDiesJustAfterAnotherHasRejoined(t *testing.T) {
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	rebooted, other := followers[0], followers[1]
	rebooted.powerOff()
	heal := s.network.isolate(other)
	s.clear(leader)
	rebooted.start()
	heal()
	s.within(5*time.Second, "it has rejoined", func() bool { return rebooted.status().Role == "catching up" })
	leader.kill()
	s.runFor(30 * time.Second)
	t.Log("cannotElect:", rebooted.cannotElect(other))
	s.expect("committed", s.clear(other))
}
