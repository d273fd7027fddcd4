package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// An activation reaches only the first shard, which archives all that it has inherited. The next reaches both.
func TestAnExportHasEveryShardAfterAnActivationThatMissedOne(t *testing.T) {
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows = 30
	limits.Terminal = limits.Gateway
	options := localcluster.Options{Shards: 2, Replicas: 1, Limits: &limits}
	l := &secondLife{Cluster: localtest.Start(t, options), t: t, backup: filepath.Join(t.TempDir(), "backup")}
	archived := func(ctx context.Context, ids ...domain.ServerID) error {
		for _, state := range l.States(ctx, ids...) {
			if m := state.GetMetrics(); m["segments_archived"] < max(m["segments_sealed"], 1) || m["segments_uncollected"] > 0 {
				return errors.New("too few segments are archived")
			}
		}
		return nil
	}
	localtest.Open(t, l.Cluster, client.AccountRun{First: 1, Count: 10, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	l.payer = localtest.Dial(t, l.Cluster, "1.1", client.Config{})
	localtest.Eventually(t, func(ctx context.Context) error {
		for range 5 {
			_, _ = payAtRandom(ctx, l.payer, 10)
		}
		for _, state := range l.States(ctx, 1, 2) {
			if state.GetMetrics()["segments_sealed"] == 0 {
				return errors.New("a shard has no history")
			}
		}
		return nil
	})
	if output, err := l.tollgate("backup", l.backup, "--cluster", l.Dir); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	l.Kill(1, 2)
	options.Restore = provision.Restore{Backup: l.backup, Replaces: l.Dir}
	l.Cluster = localtest.Start(t, options)
	l.refill()

	// This is tollgate activate, with the second shard lost just after its survey.
	operator := localtest.Operator(t, l.Cluster)
	l.Kill(2)
	check(t, os.WriteFile(filepath.Join(l.Dir, "generations", "2"), nil, 0o600))
	warrant, err := l.Authority.Warrant(codec.Append(nil, &call.Activate{Generation: 2}))
	check(t, err)
	localtest.Eventually(t, func(ctx context.Context) error {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = operator.Activate(attempt, 2, warrant...)
		return archived(ctx, 1)
	})
	l.Kill(1) // so that its door stops trying
	check(t, l.Restart(1, 2))
	check(t, l.WaitReady(t.Context()))
	_, err = l.Activate(t.Context(), identity.Operator(1).Terminal)
	check(t, err)

	localtest.Eventually(t, func(ctx context.Context) error { return archived(ctx, 1, 2) })
	to := t.TempDir()
	output, err := l.tollgate("export", filepath.Join(l.Dir, clusterfile.LocalArchive), to)
	check(t, err)
	for shard := range 2 {
		if paths, _ := filepath.Glob(filepath.Join(to, "payments", fmt.Sprintf("shard-%d-*", shard))); len(paths) == 0 {
			t.Errorf("the export has nothing of shard %d: %s", shard, output)
		}
	}
}
