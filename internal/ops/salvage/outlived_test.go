//go:build heavy

package salvage_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/node/fallback"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
)

// The copy of server 2 is made after server 3, the only true survivor of shard 0, has stopped. No witness of that shard is left.
func TestAnotherShardsDiskShowsUpAnOldCopy(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	last := func(dir string) store.Fallback {
		for ; ; time.Sleep(time.Second) {
			if all, _ := store.Fallbacks(dir); len(all) > 0 {
				return all[len(all)-1]
			}
		}
	}
	last(s.ReplicaDir(2))
	s.fallBehind(3)
	old := s.snapshots()[s.DataDir(2)]
	copied := last(s.ReplicaDir(2)).Made
	check(t, s.Restart(1, 2, 4, 5, 6))
	s.pay(0, 0)
	for last(s.ReplicaDir(4)).Abreast[2] <= copied.Add(3*fallback.Every) {
		time.Sleep(time.Second)
	}
	report, _, err := s.salvage(salvage.Options{Disks: []string{old, s.withoutWitness(4), s.withoutWitness(5)}}, 3)
	check(t, err)
	if report.NothingLost {
		t.Errorf("it lacks a payment, and reports:\n%s", report)
	}
}
