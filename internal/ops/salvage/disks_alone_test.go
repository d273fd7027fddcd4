//go:build knownissue

// Known issue: disks-alone-cannot-be-salvaged

package salvage_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// Shard 0's one disk has missed a payment that crossed shards. Shard 1 runs on until all its replicas have flushed their rows.
func TestDisksWhoseLinksDisagreeNeedNoBackup(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	kept := s.pay(0, 1)
	s.fallBehind(3)
	s.pay(0, 1)
	s.pay(1, 0)
	s.Kill(1, 2)
	time.Sleep(35 * time.Second)
	_, dir := s.mustSalvage("", 3, 4, 5, 6)
	s.replace(provision.Restore{Backup: dir}).expect(true, kept)
}
