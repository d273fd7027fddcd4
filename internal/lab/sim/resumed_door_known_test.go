//go:build knownissue

// Known issue: resumed-door-repeats-a-refused-call

package sim

import (
	"testing"
	"time"
)

func TestADoorThatForgetsOnlyAMomentDoesNotRepeatACallThatItRefused(t *testing.T) {
	resumeAnUnheardDoor(t, 3*time.Second, 230*time.Millisecond, leaveUnread(500*time.Millisecond, 280*time.Millisecond))
}
