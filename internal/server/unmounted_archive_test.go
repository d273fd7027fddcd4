//go:build heavy

package server_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// After a blackout the servers start before the archive's share is mounted. Renames stand in for the mount.
func TestABareMountPointIsNotTakenForTheArchive(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	point, share, hidden := filepath.Join(dir, "archive"), filepath.Join(dir, "share"), filepath.Join(dir, "under-the-mount")
	check(t, os.Mkdir(point, 0o700))
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows = 30
	limits.Terminal = limits.Gateway
	c := localtest.Start(t, localcluster.Options{Limits: &limits, Archive: &clusterfile.Archive{KeepBytes: 32 << 30, KeepFor: 720 * time.Hour,
		Places: []clusterfile.Place{{Name: "share", Address: point, Replicated: true}}}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	payer := localtest.Dial(t, c, "1.1", client.Config{})
	var paid []client.PaymentID
	payUntil := func(metric string, more int64) {
		goal := c.States(t.Context(), 1)[0].GetMetrics()[metric] + more
		localtest.Eventually(t, func(ctx context.Context) error {
			terms := client.Transfer(1, 2, 1, "EUR")
			if p, err := payer.Pay(ctx, payer.NewID(terms), terms); err == nil && p.Committed() {
				paid = append(paid, p.ID)
			}
			time.Sleep(50 * time.Millisecond)
			if c.States(ctx, 1)[0].GetMetrics()[metric] < goal {
				return errors.New("too few " + metric)
			}
			return nil
		})
	}
	payUntil("segments_archived", 1)

	c.Kill(c.Servers()...)
	check(t, errors.Join(os.Rename(point, share), os.Mkdir(point, 0o700)))
	check(t, c.Restart(c.Servers()...))
	check(t, c.WaitReady(t.Context()))
	payUntil("segments_sealed", 4)

	time.Sleep(3 * time.Second) // for the last upload
	check(t, errors.Join(os.Rename(point, hidden), os.Rename(share, point)))
	payUntil("segments_archived", 1)
	astray, _ := filepath.Glob(filepath.Join(hidden, "*", "*", "*"))
	t.Logf("%d segments went under the mount point", len(astray))
	for _, state := range c.States(t.Context(), c.Servers()...) {
		t.Logf("server %d has these problems: %q", state.GetServer(), state.GetHealthProblems())
	}

	// docs/history.md: "disks can be replaced one after another, each when the last is ready".
	for _, id := range c.Servers() {
		check(t, c.WipeDisk(id))
		check(t, c.Restart(id))
		localtest.Eventually(t, func(ctx context.Context) error {
			response, err := http.Get("http://" + c.Config.Server(id).Monitor + "/readyz")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return errors.New(response.Status)
			}
			return nil
		})
	}
	for _, id := range paid {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		p, err := payer.Status(ctx, id)
		cancel()
		if !p.Committed() {
			t.Fatalf("a payment that was committed cannot be read: %v", err)
		}
	}
}
