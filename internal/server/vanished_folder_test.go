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
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// twoReplicasEach starts six servers, which also witness two shards each.
func twoReplicasEach(t *testing.T) *localcluster.Cluster {
	config, err := clusterfile.New(clusterfile.Layout{Shards: 4, Replicas: 3, Machines: 6, Port: clusterfile.DefaultPort, Hosts: []clusterfile.Host{{Name: "127.0.0.1"}}})
	check(t, err)
	c := localtest.Start(t, localcluster.Options{Config: config})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Currency: "EUR"})
	return c
}

func awaitFirstServersRecord(t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	localtest.Eventually(t, func(context.Context) error {
		if said, err := witness.Read(vfs.Default, c.DataDir(1), c.Topology.Witnessed(1)[0]); err != nil || said.Standing == rejoin.Blank {
			return fmt.Errorf("the witness's record is blank: %v", err)
		}
		return nil
	})
}

func TestAServerWhoseFolderVanishesFillsItAgain(t *testing.T) {
	t.Parallel()
	c := twoReplicasEach(t)
	check(t, os.Rename(c.DataDir(1), c.DataDir(1)+"-gone"))
	for _, r := range c.Config.ReplicasOn(1) {
		localtest.Eventually(t, func(context.Context) error {
			_, err := store.ReadLabel(r.Folder(c.DataDir(1)))
			return err
		})
	}
	awaitFirstServersRecord(t, c)
	check(t, c.WaitReady(t.Context()))
}

func TestAReplicaWhoseLogVanishesIsCopiedAgain(t *testing.T) {
	t.Parallel()
	c := twoReplicasEach(t)
	folder := c.Config.ReplicasOn(1)[0].Folder(c.DataDir(1))
	check(t, os.Rename(filepath.Join(folder, "log"), filepath.Join(folder, "gone")))
	localtest.Eventually(t, func(context.Context) error {
		_, err := os.Stat(filepath.Join(folder, "log"))
		return err
	})
	check(t, c.WaitReady(t.Context()))
}

// So it is when a volume is mounted over them.
func TestAServerLeavesFilesThatOthersHaveReplaced(t *testing.T) {
	t.Parallel()
	c := twoReplicasEach(t)
	data, folder := c.DataDir(1), c.Config.ReplicasOn(1)[0].Folder(c.DataDir(1))
	log, empty := filepath.Join(folder, "log"), filepath.Join(data, "empty")
	check(t, errors.Join(os.Rename(log, filepath.Join(folder, "hidden")), os.MkdirAll(log, 0o700),
		os.WriteFile(empty, nil, 0o600), os.Rename(empty, filepath.Join(data, store.WitnessDir, "records.witness"))))
	localtest.Eventually(t, func(context.Context) error {
		if files, err := os.ReadDir(log); len(files) == 0 {
			return fmt.Errorf("the new folder is not in use: %v", err)
		}
		return nil
	})
	awaitFirstServersRecord(t, c)
	check(t, c.WaitReady(t.Context()))
}

func TestAServerStartsThoughItsWitnessCannotRead(t *testing.T) {
	t.Parallel()
	c := twoReplicasEach(t)
	c.Kill(1)
	records := filepath.Join(c.DataDir(1), store.WitnessDir, "records.witness")
	check(t, errors.Join(os.RemoveAll(records), os.MkdirAll(records, 0o700), c.Restart(1)))
	localtest.Eventually(t, func(ctx context.Context) error {
		if s := c.States(ctx, 1)[0]; !says(s, "it witnesses nothing") {
			return fmt.Errorf("server 1 says %v", s.GetHealthProblems())
		}
		return nil
	})
	check(t, os.Remove(records))
	awaitFirstServersRecord(t, c)
	check(t, c.WaitReady(t.Context()))
}
