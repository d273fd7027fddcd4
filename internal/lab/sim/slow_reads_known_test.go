//go:build knownissue

// Known issue: slow-shard-never-answers-a-repeat

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAShardWhoseSyncsTakeSecondsStillTellsWhoHoldsALock(t *testing.T) {
	s := steadilySyncing(t, 3)
	inspect := &call.Inspect{OnResource: on(domain.Resource{Owner: s.alice.id.Member(), Name: "lock"})}
	s.expect("done", s.once(s.alice, s.servers[0], inspect))
	for _, server := range s.servers {
		server.slowness = 1600 * time.Millisecond
	}
	s.runFor(20 * time.Second)
	s.expect("done", s.once(s.alice, s.servers[0], inspect))
}
