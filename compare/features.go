package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// accountsPerCall is what a program that uses gRPC itself might open at once.
	accountsPerCall = 1 << 15
	// segmentsPerTour is about how many each shard seals, of a payment's four rows.
	segmentsPerTour = 8
)

// A tour times features on a cluster of size accounts.
type tour struct {
	*shard
	ctx     context.Context
	yard    *yard
	size    uint64
	counter *counter
	err     error
}

// compareInterfaces times each feature through each interface that has it.
func compareInterfaces(ctx context.Context, args []string) error {
	var (
		flags   = flag.NewFlagSet("features", flag.ExitOnError)
		sizes   = flags.String("sizes", "1000,1000000", "how many accounts, and as many payments, each cluster has")
		parts   = flags.String("parts", "paying,files,books", "which features to time, each on a fresh cluster")
		options localcluster.Options
	)
	declareTollgate(flags, &options)
	flags.IntVar(&options.Shards, "shards", 2, "how many shards, each of three servers")
	_ = flags.Parse(args) // it exits on an error
	if options.Shards < 1 {
		return errors.New("give at least one shard")
	}
	steps := [][]string{{"ci", "--ignore-scripts"}, {"run", "build"}}
	if _, err := os.Stat(filepath.Join(nodeClient, "node_modules")); err == nil {
		steps = steps[1:]
	}
	for _, step := range steps {
		if err := runQuietly(exec.CommandContext(ctx, "npm", append([]string{"--prefix", nodeClient}, step...)...)); err != nil {
			return err
		}
	}
	for _, text := range list(*sizes) {
		size, _ := strconv.ParseUint(text, 10, 32)
		if size < 1000 {
			return fmt.Errorf("-sizes has %q: give numbers from 1000 up", text)
		}
		for _, part := range list(*parts) {
			if err := takeTour(ctx, options, size, part); err != nil {
				return fmt.Errorf("size %d: %w", size, err)
			}
		}
	}
	return nil
}

func takeTour(ctx context.Context, options localcluster.Options, size uint64, part string) error {
	visit := map[string]func(*tour){"paying": (*tour).payEveryWay, "files": (*tour).useFiles, "books": (*tour).keepBooks}[part]
	if visit == nil {
		return fmt.Errorf("-parts has %q: choose from paying, files and books", part)
	}
	y, err := newYard()
	if err != nil {
		return err
	}
	defer y.close()
	options.Dir = y.path("cluster")
	options.Backups = clusterfile.Backups{Address: y.path("logs")}
	if err := os.Mkdir(options.Backups.Address, 0o700); err != nil {
		return err
	}
	settings := shardSettings{options: options, gateways: 16, callers: 1, batch: 250, window: time.Hour}
	if part == "books" {
		settings.window = 3 * time.Second
		settings.segmentRows = int(4 * size / uint64(options.Shards) / segmentsPerTour)
	}
	t := &tour{ctx: ctx, yard: y, size: size}
	t.shard, err = settings.open(ctx, y, newMarket(withFee, size))
	if err != nil {
		return err
	}
	t.counter, err = t.openCounter()
	if err != nil {
		return err
	}
	visit(t)
	return errors.Join(t.err, t.cluster.Crashes())
}

// keepBooks makes size payments, and then reads, checks and copies them.
func (t *tour) keepBooks() {
	ctx, y := t.ctx, t.yard
	t.time("pay", "Go", t.fill)
	sleep(ctx, 2*t.window) // so that most of it is sealed, and all is shipped
	t.settle()
	t.read()
	t.command("audit", "audit", "--timeout", "10m")
	t.command("audit --full", "audit", "--full", "--timeout", "10m")
	t.command("backup", "backup", y.path("backup"), "--timeout", "10m")
	t.command("export", "export", filepath.Join(t.cluster.Dir, "archive"), y.path("parquet"))
	t.openAccounts()
	t.err = errors.Join(t.err, t.audit(ctx, t.shard))
	t.cluster.Kill(t.cluster.Servers()...)
	t.restore("logs")
	t.restore("backup")
}

// time does nothing once a step has failed.
func (t *tour) time(feature, way string, do func() error) {
	if t.err != nil {
		return
	}
	began := time.Now()
	if err := do(); err != nil {
		t.err = fmt.Errorf("%s, by %s: %w", feature, way, err)
		return
	}
	t.print(feature, way, "%9.1f ms", time.Since(began).Seconds()*1e3)
}

func (t *tour) print(feature, way, format string, args ...any) {
	fmt.Printf("%-9d %-22s %-8s %s\n", t.size, feature, way, fmt.Sprintf(format, args...))
}

// program is the command line, as the operator unless it is told otherwise.
func (t *tour) program(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.ctx, t.cluster.Binary, args...)
	cmd.Env = append(os.Environ(), "TOLLGATE_CLUSTER="+t.cluster.Dir)
	return cmd
}

func (t *tour) command(feature string, args ...string) {
	t.time(feature, "command", func() error { return runQuietly(t.program(args...)) })
}

func (t *tour) fill() error {
	return each(int(t.size)/t.batch, t.gateways, func(i int) error { return t.payBatch(t.ctx, i%t.gateways, t.newBatch(i%t.gateways)) })
}

// restore times a new cluster's folder, and then one server's. The other servers would work at the same time, on their own machines.
func (t *tour) restore(from string) {
	dir := t.yard.path("from-" + from)
	t.command("init from "+from, "init", "--dir", dir, "--shards", fmt.Sprint(t.options.Shards), "--restore", t.yard.path(from), "--generation", "2", "--copy-history", "--stopped")
	t.command("restore from "+from, "restore", "--bundle", filepath.Join(dir, "servers", "1"))
}

// settle leaves every payment in period 1.
func (t *tour) settle() {
	t.time("settle", "Go", func() error {
		_, err := t.operator.Settle(t.ctx, 1)
		return err
	})
	t.time("settle", "gRPC", func() error {
		_, err := t.cluster.Operate(1).ClosePeriod(t.ctx, &pb.ClosePeriodRequest{Period: 2})
		return err
	})
	t.command("settle", "settle", "3")
}

func (t *tour) openAccounts() {
	t.time("open accounts", "Go", func() error {
		run := client.AccountRun{First: 10 * t.size, Count: t.size, Owner: 1, Currency: currency, OpeningBalance: 100}
		return t.operator.OpenInBulk(t.ctx, slices.Values([]client.AccountRun{run}), nil)
	})
	t.time("open accounts", "gRPC", func() (err error) {
		for done := uint64(0); done < t.size && err == nil; done += accountsPerCall {
			run := &pb.AccountRun{First: 20*t.size + done, Count: uint32(min(t.size-done, accountsPerCall)), Owner: 1, Currency: currency, OpeningBalance: 100}
			_, err = t.cluster.Operate(1).OpenAccounts(t.ctx, &pb.OpenAccountsRequest{Runs: []*pb.AccountRun{run}})
		}
		return err
	})
	t.command("open accounts", "account", "open", fmt.Sprint(30*t.size), "--count", fmt.Sprint(t.size), "--owner", "1", "--currency", currency, "--balance", "1.00")
}
