//go:build knownissue

// Known issue: slow-shard-never-answers-a-repeat

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestAShardWhoseSyncsTakeSecondsStillTellsAnOutcome(t *testing.T) {
	s := steadilySyncing(t, 3)
	pay := s.small()
	s.expect("committed", s.alice.await(pay))
	for _, server := range s.servers {
		server.slowness = 1600 * time.Millisecond
	}
	s.runFor(20 * time.Second)
	s.expect("committed", s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID}))
}
