package bench_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/bench"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

const mixed = `
warmup: 0s
duration: 2s
size: {members: 4, terminals: 40, gateways: 4}
payments: {rate: 150, by_gateway: 0.2, by_payee: 0.3, two_payers: 0.1, with_fee: 0.5, unfunded: 0.05}
voters: {shares: [0.3, 0.6, 0.1], think: {median: 10ms, sigma: 1, max: 100ms}, decline: 0.05, timeout: 3s}
leases: {payments: 0.1, ttl: 3s}
pools: {rate: 150, count: 4, slots: 30, write: 0.2}
reads: {status: 20, balance: 20}
`

func options(t *testing.T) bench.Options {
	t.Helper()
	w, err := workload.Parse([]byte(mixed))
	if err != nil {
		t.Fatal(err)
	}
	cluster := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	return bench.Options{Workload: w, Cluster: cluster.Dir, Binary: cluster.Binary}
}

func requireSound(t *testing.T, r *bench.Result, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if r.Violations > 0 || r.Clean == 0 || r.CleanFailed > 0 || r.Committed < r.Clean || r.MessagesPerCommit == 0 || r.ServerCPUUSPerCommit == 0 ||
		r.PacketsPerCommit == 0 || r.SyncsPerCommit == 0 {
		t.Fatalf("want every clean payment committed, checked and metered:\n%s%s", &r.Figures, r.Report)
	}
}

func TestTerminalsTellEveryLieWhenToldAndHurtNoCleanPayment(t *testing.T) {
	shorttest.Skip(t)
	o := options(t)
	o.Parts = 2
	o.Workload.Duration = time.Hour
	load, err := bench.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	defer load.Close()
	for lie := workload.Vanish; lie <= workload.Forge; lie++ {
		if err := load.Tell(lie, workload.Party(10+lie), workload.Party(20+lie)); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(time.Until(load.Origin().Add(time.Second)))
	for _, err := range []error{load.Crash(5), load.Reconnect(), load.Tell(workload.Honest, 5)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(time.Second)
	if err := load.Stop(); err != nil {
		t.Fatal(err)
	}
	r, err := load.Finish(t.Context())
	requireSound(t, r, err)
	for lie := workload.Vanish; lie <= workload.Forge; lie++ {
		if r.Lies[lie.String()] == 0 {
			t.Errorf("nobody was seen to %v: %v", lie, r.Lies)
		}
	}
	if r.Report.StaleWritesSent == 0 || r.Report.FencedWrites == 0 {
		t.Errorf("the history shows no stale write, or no good one:\n%s", r.Report)
	}
}

func TestACollectorMergesPartsFromElsewhere(t *testing.T) {
	o := options(t)
	// An idle cluster lends a port, which it keeps reserved. Any other could be taken before the collector listens.
	spare := localtest.Start(t, localcluster.Options{Replicas: 1})
	spare.Kill(1)
	o.Listen = spare.Config.Server(1).Monitor
	file := filepath.Join(t.TempDir(), "mixed.yaml")
	if err := os.WriteFile(file, []byte(mixed), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, part := range []string{"2/2", "1/2"} {
		cmd := exec.Command(o.Binary, "terminal", file, "--cluster", o.Cluster, "--part", part, "--collector", o.Listen)
		cmd.Stderr = os.Stderr
		process, err := localcluster.Spawn(cmd)
		if err != nil {
			t.Fatal(err)
		}
		defer process.Stop(5 * time.Second)
	}
	r, err := bench.Run(t.Context(), o)
	requireSound(t, r, err)

	o.Listen = ""
	if _, err := bench.Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "--first-account") {
		t.Errorf("a second run on the same accounts gave %v", err)
	}
	o.Workload.Size.FirstAccount = 1_000_000
	r, err = bench.Run(t.Context(), o)
	requireSound(t, r, err)
}

func TestTheLoadFollowsARotationOfTheAuthority(t *testing.T) {
	w, err := workload.Parse([]byte(mixed))
	if err != nil {
		t.Fatal(err)
	}
	w.Duration = time.Hour
	cluster := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	load, err := bench.Start(t.Context(), bench.Options{Workload: w, Cluster: cluster.Dir, Binary: cluster.Binary})
	if err != nil {
		t.Fatal(err)
	}
	defer load.Close()
	if err := errors.Join(cluster.RotateAuthority(t.Context()), load.Reconnect()); err != nil {
		t.Fatal(err)
	}
	requests := cluster.Sum(t.Context(), "requests_total")
	localtest.Eventually(t, func(ctx context.Context) error {
		if cluster.Sum(ctx, "sessions") < 44 || cluster.Sum(ctx, "requests_total") < requests+500 {
			return errors.New("the terminals have not all come back and carried on")
		}
		return nil
	})
	if err := load.Stop(); err != nil {
		t.Fatal(err)
	}
	r, err := load.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d of %d clean payments failed", r.CleanFailed, r.Clean)
	if r.Violations > 0 || r.Committed == 0 {
		t.Fatalf("want payments committed and checked:\n%s%s", &r.Figures, r.Report)
	}
}

func TestTheStagesOfPaymentsAndOfTheFloorAreTimed(t *testing.T) {
	shorttest.Skip(t)
	o := options(t)
	o.Floor = true
	o.Workload.Payments.Rate = workload.Rate{{PerSecond: 600}}
	result, err := bench.Run(t.Context(), o)
	requireSound(t, result, err)
	if result.Floor.Probes == 0 || result.Floor.Traced == 0 || result.Floor.P50MS == 0 {
		t.Fatalf("want probes, and payments that both a door and a leader sampled:\n%s", &result.Figures)
	}
	log := slices.IndexFunc(result.Floor.Stages, func(s bench.Stage) bool { return s.Name == "log" })
	if s := result.Floor.Stages[log]; s.P50MS == 0 || s.P99MS == 0 || s.FloorP50MS == 0 || s.FloorP99MS == 0 {
		t.Errorf("every payment and probe waits for the log, but that stage is %+v", s)
	}
}

func TestMoreConnectionsThanTheDoorsHaveFilesForAreRefusedAtOnce(t *testing.T) {
	shorttest.Skip(t)
	o := options(t)
	limited := filepath.Join(t.TempDir(), "tollgate")
	if err := os.WriteFile(limited, []byte("#!/bin/sh\nulimit -n 1000\nexec '"+o.Binary+"' \"$@\"\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	o.Workload.Size.Terminals = 2000
	o.Workload.Size.Replicas = 1
	_, err := bench.Run(t.Context(), bench.Options{Workload: o.Workload, Binary: limited})
	if err == nil || !strings.Contains(err.Error(), "needs 2004 connections, and the limit on open files lets 2 doors take only") {
		t.Fatalf("got %v", err)
	}
}
