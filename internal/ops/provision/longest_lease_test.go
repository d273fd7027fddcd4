package provision

import (
	"math"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A backup of an earlier release may have any max_lease.
func TestTheLargestMaxLeaseDoesNotOverflowTheWaitAfterARestore(t *testing.T) {
	f := &Folder{Config: &clusterfile.Config{Restore: &clusterfile.Restore{LongestLease: math.MaxInt64}}}
	now := domain.LeaseTime(0).Add(time.Hour)
	if from := now.Add(f.longestLease(false)); from < now.Add(domain.NoMaxHold) {
		t.Errorf("at %d, leases are granted from %d", now, from)
	}
}
