//go:build heavy

package server_test

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestAMovedServerCountsThoughItsOldMachineHasReturned(t *testing.T) {
	checkMovedServerCounts(t, func(string) {})
}

// A server listens on all its interfaces, whatever its host is called. Here the two share a machine, so the old one keeps its ports, and takes only the count.
func TestAMovedServerCountsThoughItsOldMachineHasTheNewClusterFile(t *testing.T) {
	checkMovedServerCounts(t, func(oldFile string) {
		config, err := clusterfile.LoadAsWritten(oldFile)
		check(t, err)
		config.Servers[0].Moves++
		check(t, config.Save(oldFile))
	})
}

// Server 1 dials the others, so both its machines reach them.
func checkMovedServerCounts(t *testing.T, edit func(oldFile string)) {
	c := oneShard(t, 100, time.Hour, 100_000)
	spare := localtest.Start(t, localcluster.Options{Replicas: 1}) // it lends its ports
	spare.Kill(1)
	host, door, _ := net.SplitHostPort(spare.Config.Server(1).Door)
	port, _ := strconv.Atoi(door)

	c.Kill(1)
	oldBundle, oldDoor := t.TempDir(), c.Config.Server(1).Door // its ports stay reserved for this cluster
	check(t, os.CopyFS(oldBundle, os.DirFS(c.Bundle(1))))
	edit(filepath.Join(oldBundle, clusterfile.FileName))
	check(t, errors.Join(c.WipeDisk(1), c.DropSyncMarker(1), c.Move(1, clusterfile.Host{Name: host}, port), c.Restart(1)))
	moved, err := client.OpenServer(c.Config.Server(1).Door, client.Config{TLS: c.Operator.ClientTLS()})
	check(t, err)
	defer moved.Close()
	localtest.Eventually(t, func(ctx context.Context) error {
		state, err := moved.Describe(ctx)
		if err == nil && state.Metrics["accounts"] != 100 {
			return errors.New("the moved server has not caught up")
		}
		return err
	})
	payer := localtest.Dial(t, c, "1.1", client.Config{First: c.Config.Server(2).Door})

	var oldLog strings.Builder
	start := exec.Command(c.Binary, "server", "--bundle", oldBundle, "--sync-marker", t.TempDir())
	start.Stderr = &oldLog
	old, err := localcluster.Spawn(start)
	check(t, err)
	defer old.Kill()
	returned, err := client.OpenServer(oldDoor, client.Config{TLS: c.Operator.ClientTLS()})
	check(t, err)
	defer returned.Close()
	needOld := func() {
		if !old.Running() {
			t.Fatalf("the old machine has stopped: %v\n%s", old.Wait(), &oldLog)
		}
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		needOld()
		_, err := returned.Describe(ctx)
		return err
	})
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		_, _ = payAtRandom(t.Context(), payer, 100) // so that the log grows
	}
	needOld()
	c.Kill(3)
	time.Sleep(3 * time.Second) // one of the two may be in service, until the other next connects
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if p, err := payAtRandom(ctx, payer, 100); !p.Committed() {
		t.Errorf("with servers 1 and 2 up, a payment gave error %v", err)
	}
}
