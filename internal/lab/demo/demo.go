// Package demo tells Tollgate's story on a real local cluster. Every line that
// it prints comes from the cluster's answers, and the history is checked at the end.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/bench"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/workloads"
)

const (
	shards, replicas = 4, 3
	crowdProcesses   = 2
)

// A Demo is a running cluster, with a crowd of terminals paying in the background.
type Demo struct {
	*localcluster.Cluster
	out io.Writer

	traffic *workload.Workload
	crowd   *bench.Load
	closers []func()
}

// Start starts the cluster and the crowd. Binary is the tollgate program, or
// empty for the one that is running.
func Start(ctx context.Context, binary string, out io.Writer) (*Demo, error) {
	traffic, err := workload.Parse(workloads.Small)
	if err != nil {
		return nil, err
	}
	traffic.Warmup = 0
	traffic.Duration = time.Hour
	traffic.Size.FirstAccount = 1000
	traffic.Size.Terminals = 100
	traffic.Liars.Terminals = 0
	traffic.SetAccounts(10_000)
	traffic.SetRate(100)

	d := &Demo{out: out, traffic: traffic}
	d.Cluster, err = localcluster.Start(ctx, localcluster.Options{Shards: shards, Replicas: replicas, Binary: binary})
	if err != nil {
		return nil, err
	}
	d.say("Made certificates and started %d shards x %d replicas: %d processes, with their disks in %s.", shards, replicas, shards*replicas, d.Dir)
	if err := d.startCrowd(ctx); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.say("Opened %d accounts. %d terminals in %d more processes are paying each other in the background.",
		traffic.Size.Accounts, traffic.Size.Parties(), crowdProcesses)
	return d, nil
}

func (d *Demo) startCrowd(ctx context.Context) (err error) {
	d.crowd, err = bench.Start(ctx, bench.Options{Workload: d.traffic, Cluster: d.Dir, Binary: d.Binary, Parts: crowdProcesses})
	return err
}

// verify ends the crowd, and checks all that it and the cast were told.
func (d *Demo) verify(ctx context.Context) error {
	// The crowd stops first. On a machine that it overloads, no replica is ever within a second of its leader, and so none is ready.
	if err := errors.Join(d.crowd.Stop(), d.WaitReady(ctx)); err != nil {
		return err
	}
	result, err := d.crowd.Finish(ctx)
	if err != nil {
		return err
	}
	d.say("\nChecked every request and answer against the five promises: %d payments committed, violations %d.", result.Committed, result.Violations)
	if result.Violations > 0 {
		return fmt.Errorf("a promise was broken:\n%s", result.Report)
	}
	return d.Crashes()
}

// KeepBusy starts a new crowd after the story. It pays for an hour, and is not checked.
func (d *Demo) KeepBusy(ctx context.Context) error {
	d.traffic.Size.FirstAccount += d.traffic.Size.Accounts
	// A lock that is often contended gives the console a queue to show.
	d.traffic.Pools.Count = 1
	d.traffic.Pools.Slots = 1
	d.traffic.Pools.Rate = workload.Steady(10)
	if err := d.crowd.Close(); err != nil {
		return err
	}
	return d.startCrowd(ctx)
}

// Close ends every process and removes every file.
func (d *Demo) Close() (err error) {
	for _, closer := range d.closers {
		closer()
	}
	if d.crowd != nil {
		err = d.crowd.Close()
	}
	return errors.Join(err, d.Cluster.Close())
}

func (d *Demo) say(format string, args ...any) { fmt.Fprintf(d.out, format+"\n", args...) }
