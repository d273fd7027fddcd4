//go:build knownissue

// Known issue: revocation-lost-with-its-disks

package server_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// The revocation does not go through the cluster's folder, and the only disk that has it goes back.
func TestARevocationOutlastsEveryDiskThatHadIt(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	stolen := localtest.Enrol(t, old, "1.2")
	old.Kill(1)
	check(t, old.CopyDisk(1))
	check(t, old.Restart(1))
	check(t, old.WaitReady(t.Context()))
	check(t, localtest.Operator(t, old).Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	check(t, old.RollBackDisk(1))
	if c := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r}); readsAccount(t.Context(), c, stolen) == nil {
		t.Error("the revoked terminal was served")
	}
}
