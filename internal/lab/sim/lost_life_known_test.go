//go:build knownissue

// Known issue: disk-of-a-lost-life-wins

package sim

import (
	"testing"
	"time"
)

func TestTwoDisksOfALifeWhoseClockWasAheadDoNotOutvoteTheThird(t *testing.T) {
	s, _, kept := twoLives(t, 3, 24*time.Hour, true)
	s.servers[2].corrupted = true
	for _, server := range s.servers[:2] {
		server.abandoned = true
		s.restartOn(server, kept[server])
	}
	s.runFor(2 * time.Second)
	s.staysLeaderless(0)
}
