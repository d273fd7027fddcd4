//go:build knownissue

// Known issue: slow-rounds-hold-expiry-up

package leader

import (
	"testing"
	"time"
)

// With quick rounds, this leader would need 2.5 s.
func TestAFullRoomExpiresInTimeThoughRoundsAreSlow(t *testing.T) {
	r := rigWithAPileDue(350_000)
	for end := r.time + 5*time.Second; ; {
		open := r.shard.Coordinator.Open()
		r.slowRound(time.Second, 7*time.Microsecond)
		if open == 0 {
			return
		}
		if r.time > end {
			t.Fatalf("%d payments were left for a round that ended %v too late", open, r.time-end)
		}
	}
}
