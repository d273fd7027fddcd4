//go:build knownissue

// Known issue: vouched-apart-begin-two-lives

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// Two replicas serve in the earlier of two lives, and reboot before they have met the one that began the later.
func TestALifeThatNeverServedGivesWayAfterABlackout(t *testing.T) {
	t.Parallel()
	s := vouchedApart(t)
	a, b, c := s.servers[0], s.servers[1], s.servers[2]
	a.start()
	c.start()
	s.runFor(time.Second)
	s.obeys(a, (*replica.Replica).Vouch)
	s.obeys(c, (*replica.Replica).Vouch)
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	s.runFor(time.Second)
	a.powerOff()
	c.powerOff()
	b.corrupted = true // so it may be set aside
	b.abandoned = true
	for _, server := range s.servers {
		server.start()
	}
	s.within(10*time.Second, "every replica takes part", s.allTakePart)
}
