//go:build knownissue

// Known issue: salvage-believes-an-old-copy

package salvage_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
)

// The copy of server 2 is made after server 3, the only true survivor of shard 0, has stopped.
func TestACopyThatNoSurvivorCanShowUpProvesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	s.fallBehind(3)
	old := s.snapshots()[s.DataDir(2)]
	check(t, s.Restart(1, 2, 4, 5, 6))
	s.pay(0, 0)
	report, _, err := s.salvage(salvage.Options{Disks: []string{old, s.withoutWitness(4), s.withoutWitness(5)}}, 3)
	check(t, err)
	if report.NothingLost {
		t.Errorf("it lacks a payment, and reports:\n%s", report)
	}
}
