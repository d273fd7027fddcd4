//go:build knownissue

// Known issue: late-replica-keeps-its-term

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// The late replica is vouched for after the others' life has begun, and before its first entry.
func TestALateReplicaThatHearsOnlyDisksWithNoEntriesIsNoAcceptedLoss(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		s, late := restoredAnHourApart(t, replicas)
		majority := s.servers[:replicas/2+1]
		s.vouchBeside(majority[0], majority[1:]...)
		s.vouchBeside(late, majority[:replicas/2]...)
		late.kill()
		for _, server := range majority {
			server.start()
		}
		s.runFor(time.Second)
		for _, server := range majority[1:] {
			s.obeys(server, (*replica.Replica).Vouch)
		}
		s.expectNoLossWhenItReturns(late)
	}
}
