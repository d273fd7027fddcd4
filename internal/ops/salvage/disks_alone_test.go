package salvage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// Shard 0's one disk has missed payments that crossed shards. Shard 1 runs on until all its replicas have flushed their rows.
func TestDisksWhoseLinksDisagreeNeedNoBackup(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	kept := s.pay(0, 1)
	s.fallBehind(3)
	missed := []client.PaymentID{s.pay(0, 1), s.pay(1, 0)}
	s.Kill(1, 2)
	time.Sleep(35 * time.Second)
	missed = append(missed, s.pay(1, 1))
	_, dir := s.mustSalvage("", 3, 4, 5, 6)
	for _, id := range missed {
		if !slices.ContainsFunc(later(t, dir, "payment"), func(l line) bool { return l.ID == id.String() }) {
			t.Errorf("payment %v is not listed", id)
		}
	}
	s.replace(provision.Restore{Backup: dir}).expect(true, kept)
}
