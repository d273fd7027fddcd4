//go:build heavy

package server_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// giantSegmentStore is an S3 that, like the real one, refuses a request that is too large.
func giantSegmentStore(t *testing.T, limit int64, refused *atomic.Int64) clusterfile.Place {
	_, place := startS3(t)
	address, err := url.Parse(place.Address)
	check(t, err)
	settings := address.Query()
	target, err := url.Parse(settings.Get("endpoint"))
	check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > limit {
			refused.Store(r.ContentLength)
			http.Error(w, "<Error><Code>EntityTooLarge</Code><Message>Your proposed upload exceeds the maximum allowed size</Message></Error>", http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	settings.Set("endpoint", front.URL)
	address.RawQuery = settings.Encode()
	place.Address = address.String()
	return place
}

// Everything is at a thousandth of its real size: segment_rows, S3's limit of 5 GB, and the payments that
// one shard makes at the peak (2,500 a second) in the seven hours between a restore and close-gap.
func TestTheSegmentAfterAGapCanBeArchived(t *testing.T) {
	const accounts, payments = 100, 2500 * 7 * 3600 / 1000
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows /= 1000
	limits.Terminal = limits.Gateway
	limits.Budget.KeptBytes, limits.Budget.TerminalKeptBytes, limits.Total.KeptBytes = 1e9, 1e9, 1e9

	old := localtest.Start(t, localcluster.Options{Replicas: 1, Limits: &limits})
	localtest.Open(t, old, client.AccountRun{First: 1, Count: accounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	backup := filepath.Join(t.TempDir(), "backup")
	if output, err := exec.Command(old.Binary, "backup", backup, "--cluster", old.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	old.Kill(old.Servers()...)

	var refused atomic.Int64
	archive := clusterfile.Archive{Places: []clusterfile.Place{giantSegmentStore(t, 5e9/1000, &refused)}}
	c := localtest.Start(t, localcluster.Options{Replicas: 1, Limits: &limits, Archive: &archive, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	payer := localtest.Dial(t, c, "1.1", client.Config{})
	var paid atomic.Int64
	var group sync.WaitGroup
	for range 100 {
		group.Go(func() {
			for paid.Load() < payments && t.Context().Err() == nil {
				if p, _ := payAtRandom(t.Context(), payer, accounts); p.Committed() {
					paid.Add(1)
				}
			}
		})
	}
	group.Wait()
	check(t, localtest.Operator(t, c).CloseGap(t.Context()))

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	check(t, localcluster.Poll(ctx, func() error {
		for range 20 {
			_, _ = payAtRandom(t.Context(), payer, accounts)
		}
		state := c.States(t.Context(), 1)[0]
		if m := state.GetMetrics(); m["segments_archived"] < 2 {
			return fmt.Errorf("%d segments are sealed and %d archived. The store refuses one of %d bytes, after %d payments: %v",
				m["segments_sealed"], m["segments_archived"], refused.Load(), payments, state.GetHealthProblems())
		}
		return nil
	}))
}
