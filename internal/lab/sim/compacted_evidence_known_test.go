//go:build knownissue

// Known issue: snapshot-overwrites-a-true-disk

package sim

import (
	"testing"
	"time"
)

func TestALossWithNoElectionIsShownThoughItFallsBetweenTwoLandmarks(t *testing.T) {
	s, dead := resumeAndCompact(t, 100)
	dead.start()
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
}
