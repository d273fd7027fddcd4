package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
)

// A stageSummary is one stage on all servers together.
type stageSummary struct {
	Stage  string  `json:"stage"`
	Count  uint64  `json:"count"`
	MeanMS float64 `json:"mean_ms"`
	P50MS  float64 `json:"p50_ms"`
	P99MS  float64 `json:"p99_ms"`
}

func slowCommand() *cobra.Command {
	var (
		watch    time.Duration
		limit    uint16
		byVoters bool
		meanings strings.Builder
	)
	for _, stage := range trace.Stages {
		fmt.Fprintf(&meanings, "  %-12s %s\n", stage.Name, stage.Meaning)
	}
	cmd := configured(&cobra.Command{
		Use:   "slow",
		Short: "Show where payments' waits go, and the slowest payments",
		Long: `Watch the cluster for a few seconds, and show how long payments spent in each stage.
Then list the slowest of the last 30 to 60 s. The stages are:

` + meanings.String() + `
A door times the first stage of each proposal. The leader times the rest, for payments
that commit. No server sees the way between a terminal and its door.`,
		Example: "  tollgate slow\n  tollgate slow --voters\n  tollgate slow --for 1m --json",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		stages, slowest, err := r.watchWaits(watch)
		if err != nil {
			return err
		}
		measure := func(p client.SlowPayment) int64 {
			if byVoters {
				return p.StagesUS[trace.Stages[trace.Voters].Name]
			}
			return p.WaitUS
		}
		slowest = slices.DeleteFunc(slowest, func(p client.SlowPayment) bool { return measure(p) == 0 })
		slices.SortStableFunc(slowest, func(a, b client.SlowPayment) int { return cmp.Compare(measure(b), measure(a)) })
		slowest = slowest[:min(len(slowest), int(limit))]
		return r.print(object{"stages": stages, "slowest": orEmpty(slowest)}, func(w io.Writer) { writeWaits(w, stages, slowest) })
	})
	cmd.Flags().DurationVar(&watch, "for", 3*time.Second, "how long to watch; 0 for all since each server started")
	cmd.Flags().Uint16Var(&limit, "limit", 10, "how many payments to list")
	cmd.Flags().BoolVar(&byVoters, "voters", false, "list the payments with the slowest voters instead")
	return cmd
}

// watchWaits adds up the servers that answer before and after, and names those that do not.
func (r *run) watchWaits(watch time.Duration) (stages []stageSummary, slowest []client.SlowPayment, _ error) {
	addresses, err := r.addresses()
	if err != nil {
		return nil, nil, err
	}
	addresses = distinct(addresses)
	waits, errs := make([]client.Waits, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() { waits[i], errs[i] = r.watchServer(address, watch) })
	}
	group.Wait()
	if !slices.Contains(errs, nil) {
		return nil, nil, cmp.Or(cmp.Or(errs...), errors.New("no server to ask: give --servers"))
	}
	for i, err := range errs {
		if err != nil {
			r.note("%s is left out: %v", addresses[i], err)
		}
		slowest = append(slowest, waits[i].Slowest...)
	}
	inMS := func(seconds float64) float64 { return math.Round(1e6*seconds) / 1e3 }
	for _, stage := range trace.Stages {
		var all client.Histogram
		for _, w := range waits {
			all = all.Plus(w.Stages[stage.Name])
		}
		stages = append(stages, stageSummary{stage.Name, all.Count(), inMS(all.Mean()), inMS(all.Quantile(0.5)), inMS(all.Quantile(0.99))})
	}
	return stages, slowest, nil
}

// watchServer returns what a server has counted in a time, or since it started if that is zero.
func (r *run) watchServer(address string, watch time.Duration) (client.Waits, error) {
	server, err := r.openServer(address)
	if err != nil {
		return client.Waits{}, err
	}
	defer server.Close()
	ask := func() (client.Waits, error) {
		ctx, cancel := context.WithTimeout(r.ctx, describeTime)
		defer cancel()
		return server.Waits(ctx)
	}
	before, err := ask()
	if err != nil || watch == 0 {
		return before, err
	}
	select {
	case <-time.After(watch):
	case <-r.ctx.Done():
	}
	after, err := ask()
	for name, stage := range after.Stages {
		after.Stages[name] = stage.Since(before.Stages[name])
	}
	return after, err
}

func writeWaits(w io.Writer, stages []stageSummary, slowest []client.SlowPayment) {
	fmt.Fprintln(w, "STAGE\tCOUNT\tMEAN MS\tMEDIAN MS\tP99 MS")
	for _, s := range stages {
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\t%.1f\n", s.Stage, s.Count, s.MeanMS, s.P50MS, s.P99MS)
	}
	fmt.Fprintln(w, "\nPAYMENT\tENDED\tSERVER\tWAIT MS\tLONGEST STAGES\tWAITED FOR\tVOTERS MS\tLAST VOTER")
	voters := trace.Stages[trace.Voters].Name
	for _, p := range slowest {
		shards, thinking, voter := "-", "-", "-"
		if len(p.AwaitedShards) > 0 {
			shards = "shard " + list(p.AwaitedShards)
		}
		if p.LastVoter != nil {
			thinking = fmt.Sprintf("%.1f", float64(p.StagesUS[voters])/1000)
			voter = p.LastVoter.String()
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%.1f\t%s\t%s\t%s\t%s\n", p.ID, p.Ended.UTC().Format("15:04:05.000Z"), p.Server,
			float64(p.WaitUS)/1000, longestStages(p), shards, thinking, voter)
	}
}

// longestStages names, in order, those that took a tenth of the wait or more.
func longestStages(p client.SlowPayment) string {
	var long []string
	for stage, about := range trace.Stages {
		if took := p.StagesUS[about.Name]; trace.Stage(stage) != trace.Voters && took > 0 && 10*took >= p.WaitUS {
			long = append(long, fmt.Sprintf("%s %.1f", about.Name, float64(took)/1000))
		}
	}
	return list(long)
}
