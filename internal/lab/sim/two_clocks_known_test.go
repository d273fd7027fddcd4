//go:build knownissue

// Known issue: one-clock-behind-moves-deadlines

package sim

import (
	"testing"
	"time"
)

// The shard has no witnesses. It sees the same if the blackout is 15 s shorter, and the other clock is ahead.
func TestOneWrongClockMovesNoDeadlineAfterABlackoutWhileAReplicaStaysDown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	began, open := s.now, s.pending(s.servers[0], 40*time.Second)
	s.servers[0].skew = -15 * time.Second
	s.blackout(20*time.Second, s.servers[:2]...)
	s.expectDeadline(open.ID, began+40*time.Second)
}
