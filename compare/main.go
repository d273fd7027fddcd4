// Command compare gives the same work to Tollgate and to other systems, in turn. Run it in this folder:
//
//	go run .            finds the best rates of etcd, PostgreSQL and four shards
//	go run . shard      gives TigerBeetle and one shard all that they will take
//	go run . locks      times the locks of etcd, ZooKeeper and Tollgate
//	go run . features   times Tollgate's other features, through each of its interfaces
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// A system is one of the things compared, set up for one workload.
type system interface {
	// try offers the workload at one rate.
	try(ctx context.Context, rate float64) (trial, error)
	// audit checks every balance against the payments that were confirmed.
	audit(ctx context.Context) error
}

type contender struct {
	name      string
	firstRate float64 // where the search starts; it goes either way
	start     func(context.Context, *yard, *workload.Workload) (system, error)
}

var contenders = []contender{
	{"etcd", 4_000, startEtcdLedger},
	{"postgres", 4_000, startPostgresLedger},
	{"tollgate", 32_000, startTollgate},
}

var (
	systems   = flag.String("systems", "etcd,postgres,tollgate", "the systems to run")
	workloads = flag.String("workloads", "uniform,zipf,uniform-vote,zipf-vote", "the files in workloads/ to run")
	duration  = flag.Duration("duration", 10*time.Second, "the measured length of each trial")
	fixedRate = flag.Float64("rate", 0, "offer only this rate, instead of searching")
	accounts  = flag.Int("accounts", 0, "use this many accounts, instead of the workload's")
)

func main() {
	log.SetFlags(log.Ltime)
	flag.Parse()
	debug.SetGCPercent(400) // keeps the generator's own pauses out of the figures
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	switch flag.Arg(0) {
	case "":
		return compareRates(ctx)
	case "shard":
		return compareShards(ctx, flag.Args()[1:])
	case "locks":
		return compareLocks(ctx, flag.Args()[1:])
	case "relay": // only for startBareLocks
		return relay(ctx, flag.Args()[1:])
	case "features":
		return compareInterfaces(ctx, flag.Args()[1:])
	}
	return fmt.Errorf("no comparison %q: choose shard, locks, features or none", flag.Arg(0))
}

func compareRates(ctx context.Context) error {
	var chosen []contender
	for _, name := range list(*systems) {
		i := slices.IndexFunc(contenders, func(c contender) bool { return c.name == name })
		if i < 0 {
			return fmt.Errorf("no system %q: choose from %s", name, flag.Lookup("systems").DefValue)
		}
		chosen = append(chosen, contenders[i])
	}

	var summary strings.Builder
	defer func() { fmt.Print(summary.String()) }()
	for _, name := range list(*workloads) {
		for _, c := range chosen {
			trials, err := measure(ctx, c, name)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", c.name, name, err)
			}
			fmt.Fprintf(&summary, "%-8s %-12s %s\n", c.name, name, summarise(trials))
		}
	}
	return nil
}

// measure runs one workload on a fresh copy of one system.
func measure(ctx context.Context, c contender, name string) ([]trial, error) {
	w, err := workload.Load(filepath.Join("workloads", name+".yaml"))
	if err != nil {
		return nil, err
	}
	w.Duration = *duration
	if *accounts > 0 {
		w.SetAccounts(*accounts)
	}

	y, err := newYard()
	if err != nil {
		return nil, err
	}
	defer y.close()
	s, err := c.start(ctx, y, w)
	if err != nil {
		return nil, err
	}
	syscall.Sync() // so that no trial waits for the setup's writes

	var trials []trial
	passes := func(rate float64) (bool, error) {
		t, err := s.try(ctx, rate)
		if err != nil {
			return false, err
		}
		t.Rate = rate
		log.Printf("%s %s: %v", c.name, name, t)
		trials = append(trials, t)
		return t.passed(), nil
	}
	if *fixedRate > 0 {
		_, err = passes(*fixedRate)
	} else {
		err = search(c.firstRate, passes)
	}
	if err != nil {
		return nil, err
	}
	return trials, s.audit(ctx)
}

func list(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ',' })
}
