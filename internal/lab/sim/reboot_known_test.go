//go:build knownissue

// Known issue: reboot-while-another-is-down

package sim

import (
	"testing"
	"time"
)

// Two of three are up, on their true disks.
func TestAShardGoesOnWhenOneRebootsWhileAnotherIsDown(t *testing.T) {
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	followers[0].powerOff()
	followers[1].powerOff()
	followers[1].start()
	s.runFor(30 * time.Second)
	s.expect("committed", s.clear(leader))
}
