//go:build !release

package main

import (
	"time"

	"github.com/spf13/pflag"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// workloadFlags adds the flags that override a workload file, and returns what reads the file and applies them.
func workloadFlags(flags *pflag.FlagSet) func(path string) (*workload.Workload, error) {
	var edits []func(*workload.Workload)
	whenSet := func(name string, edit func(*workload.Workload)) {
		edits = append(edits, func(w *workload.Workload) {
			if flags.Changed(name) {
				edit(w)
			}
		})
	}
	number := func(name, usage string, set func(*workload.Workload, int)) {
		n := flags.Int(name, 0, usage)
		whenSet(name, func(w *workload.Workload) { set(w, *n) })
	}
	period := func(name, usage string, set func(*workload.Workload, time.Duration)) {
		d := flags.Duration(name, 0, usage)
		whenSet(name, func(w *workload.Workload) { set(w, *d) })
	}
	number("rate", "payments a second; reads and pool leases change in proportion", func(w *workload.Workload, n int) { w.SetRate(float64(n)) })
	period("duration", "how long to time", func(w *workload.Workload, d time.Duration) { w.Duration = d })
	period("warmup", "how long to run before timing", func(w *workload.Workload, d time.Duration) { w.Warmup = d })
	number("seed", "draw other payments from the same mix", func(w *workload.Workload, n int) { w.Seed = uint64(n) })
	number("shards", "shards of a fresh cluster", func(w *workload.Workload, n int) { w.Size.Shards = n })
	number("replicas", "replicas of each shard of a fresh cluster", func(w *workload.Workload, n int) { w.Size.Replicas = n })
	number("accounts", "number of accounts", (*workload.Workload).SetAccounts)
	number("first-account", "lowest account number; each run on a cluster needs new accounts", func(w *workload.Workload, n int) { w.Size.FirstAccount = n })
	number("terminals", "number of terminals", func(w *workload.Workload, n int) { w.Size.Terminals = n })
	number("gateways", "number of gateways", func(w *workload.Workload, n int) { w.Size.Gateways = n })
	previews := flags.Bool("previews", false, "have voters think from when they are shown a preview, which default clients do not ask for")
	whenSet("previews", func(w *workload.Workload) { w.Previews = *previews })
	standby := flags.Bool("standby", false, "keep a second connection for each terminal, in another site (default: as the file says)")
	whenSet("standby", func(w *workload.Workload) { w.Standby = *standby })

	return func(path string) (*workload.Workload, error) {
		w, err := workload.Load(path)
		if err != nil {
			return nil, err
		}
		for _, edit := range edits {
			edit(w)
		}
		return w, w.Validate()
	}
}
