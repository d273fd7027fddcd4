//go:build heavy

package server_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// One bit flips on one disk of three, between `tollgate restore` and the server's first start.
func TestOneBadBitOnOneRestoredDiskLosesNothing(t *testing.T) {
	const accounts, payments = 100, 60_000 // enough rows for Pebble to flush more than once
	old := oneShard(t, accounts, time.Hour, 1_000_000)
	payer := localtest.Dial(t, old, "1.1", client.Config{})
	var mu sync.Mutex
	var paid []client.PaymentID
	var group sync.WaitGroup
	for range 200 {
		group.Go(func() {
			for range payments / 200 {
				if p, _ := payAtRandom(t.Context(), payer, accounts); p.Committed() {
					mu.Lock()
					paid = append(paid, p.ID)
					mu.Unlock()
				}
			}
		})
	}
	group.Wait()
	tollgate := func(args ...string) {
		t.Helper()
		if output, err := exec.Command(old.Binary, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	tollgate("backup", backup, "--cluster", old.Dir)
	old.Kill(old.Servers()...)

	// Start makes the new cluster's folder, and also restores and starts it. So those two steps are done again by hand.
	c := localtest.Start(t, localcluster.Options{Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	for _, id := range c.Servers() {
		check(t, c.WipeDisk(id))
		check(t, c.DropSyncMarker(id))
	}
	for _, id := range c.Servers() {
		tollgate("restore", "--bundle", c.Bundle(id), "--from", backup)
	}
	manifests, err := filepath.Glob(filepath.Join(c.DataDir(2), "state", "MANIFEST-*"))
	check(t, err)
	manifest := slices.Max(manifests)
	content, err := os.ReadFile(manifest)
	check(t, err)
	content[len(content)-20] ^= 1
	check(t, os.WriteFile(manifest, content, 0o600))
	check(t, c.Restart(c.Servers()...))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	check(t, c.WaitReady(ctx))

	payer = localtest.Dial(t, c, "1.1", client.Config{})
	missing := 0
	for i := 0; i < len(paid); i += 100 {
		if p, _ := payer.Status(ctx, paid[i]); !p.Committed() {
			missing++
		}
	}
	if missing > 0 {
		for _, s := range c.States(ctx, c.Servers()...) {
			t.Logf("server %d is %s in term %d at entry %d, with problems %v", s.GetServer(), s.GetRole(), s.GetTerm(), s.GetAppliedIndex(), s.GetHealthProblems())
		}
		output, _ := exec.Command(c.Binary, "audit", "--cluster", c.Dir).CombinedOutput()
		t.Errorf("of %d sampled payments that the backup has as committed, the cluster has lost %d. The audit says:\n%s", len(paid)/100, missing, output)
	}
}
