package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
)

// refusesToRun waits for a server's advice, and fails if its shard elects a leader meanwhile.
func refusesToRun(t *testing.T, c *localcluster.Cluster, id domain.MachineID, advice string) {
	t.Helper()
	localtest.Eventually(t, func(ctx context.Context) error {
		s := c.States(ctx, id)[0]
		if s.GetLeader() != 0 {
			t.Fatal("the shard runs without what it confirmed")
		}
		if !says(s, advice) {
			return fmt.Errorf("server %d says %v", id, s.GetHealthProblems())
		}
		return nil
	})
}

func TestReplicasWhoseLogsWereDeletedCountAsLost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	c.Kill(3)
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR"})
	c.Kill(1, 2)
	check(t, errors.Join(os.RemoveAll(filepath.Join(c.DataDir(1), "log")), os.RemoveAll(filepath.Join(c.DataDir(2), "log")), c.Restart(1, 2, 3)))
	refusesToRun(t, c, 1, "most of this shard's disks are empty or old")
	if c.Vouch(t.Context(), 1, 0) == nil {
		t.Error("a vouch was taken")
	}
}

func TestWithNoWitnessesAnOldDiskAndALostOneStopTheShard(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{})
	c.Kill(2, 3)
	check(t, errors.Join(c.CopyDisk(2), c.Restart(2)))
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR"})
	c.Kill(1, 2)
	kept := filepath.Join(t.TempDir(), "true")
	check(t, errors.Join(os.CopyFS(kept, os.DirFS(c.DataDir(2))), c.RollBackDisk(2), c.DropSyncMarker(2), c.WipeDisk(1), c.Restart(1, 2, 3)))
	refusesToRun(t, c, 2, "tollgate vouch 2")
	refusesToRun(t, c, 1, "tollgate vouch 2")

	check(t, errors.Join(c.DropSyncMarker(2), os.RemoveAll(c.DataDir(2)), os.CopyFS(c.DataDir(2), os.DirFS(kept)), c.Restart(2)))
	localtest.Eventually(t, func(ctx context.Context) error { return c.Vouch(ctx, 2, 0) })
	check(t, c.WaitReady(t.Context()))
	_, err := localtest.Operator(t, c).Account(t.Context(), 2)
	check(t, err)
}

// Servers 1 and 4 stand for one host, 2 and 5 for a second, and 3 and 6 for the third.
func TestWitnessesThatGoBackWithTheirHostsSpeakForNoDisk(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2})
	localtest.Eventually(t, func(context.Context) error {
		for _, id := range c.Servers() {
			if said, err := witness.Read(vfs.Default, c.DataDir(id), c.Topology.Witnessed(id)[0]); err != nil || said.Standing == rejoin.Blank {
				return fmt.Errorf("the witness on server %d is blank: %v", id, err)
			}
		}
		return nil
	})
	c.Kill(2, 3, 5, 6)
	check(t, errors.Join(c.CopyDisk(2), c.CopyDisk(5), c.Restart(2, 5)))
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR"})
	c.Kill(1, 2, 4, 5)
	check(t, errors.Join(c.RollBackDisk(2), c.RollBackDisk(5), c.DropSyncMarker(2), c.DropSyncMarker(5), c.WipeDisk(1), c.WipeDisk(4), c.Restart(c.Servers()...)))
	refusesToRun(t, c, 1, "this shard has lost a disk")
	refusesToRun(t, c, 4, "this shard has lost a disk")
}
