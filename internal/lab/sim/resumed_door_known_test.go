//go:build knownissue

// Known issue: resumed-door-repeats-a-refused-call

package sim

import (
	"testing"
	"time"
)

func TestADoorThatIsResumedAtOnceDoesNotRepeatACallThatItRefused(t *testing.T) {
	resumeAnUnheardDoor(t, 3*time.Second, 600*time.Millisecond, leaveUnread)
}
