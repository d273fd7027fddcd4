package drill

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/bench"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/workloads"
)

// Most drills give a part one thread, which gets no more of a full machine than each of the
// servers' threads does. Faults bring it retries, and all its terminals' handshakes.
const paymentsPerPart, terminalsPerPart = 1250, 2500

// A load is the traffic that runs while a drill injects its faults.
type load struct {
	*bench.Load
	outages      *outages
	stopWatching func()
	clean        timeline // filled by finish
	timed        func()   // if set, finish calls it once clean is filled, and before the history has been checked
}

// workload returns the reference mix, at a rate that leaves room to recover. It
// runs until finish. A full run has the peak's servers but fewer accounts and
// terminals, so that it starts in seconds.
func (r *run) workload() *workload.Workload {
	w, err := workload.Parse(sized(r, workloads.Small, workloads.Peak))
	r.must(err)
	w.Seed = r.Seed
	w.Warmup = time.Second
	w.Duration = time.Hour
	w.Size.Shards = sized(r, 3, 16)
	w.Size.Terminals = sized(r, 120, 10_000)
	w.SetAccounts(sized(r, 20_000, 2_000_000))
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 10_000)))
	w.Voters.Timeout = sized(r, 3*time.Second, w.Voters.Timeout)
	w.Leases.TTL = sized(r, 2*time.Second, w.Leases.TTL)
	return w
}

// start starts a cluster and puts the workload on it. See startLoad for stall.
func (r *run) start(w *workload.Workload, options localcluster.Options, stall time.Duration) {
	options.Shards = w.Size.Shards
	options.Replicas = w.Size.Replicas
	r.startCluster(options)
	r.startLoad(w, stall)
}

// startLoad returns once the warm-up is over. Stall is the longest that the
// drill's faults may keep a shard from working, beyond which the checker calls
// a lease or a queue late; zero means that there is no bound. The 2 s and the 5 s need none.
func (r *run) startLoad(w *workload.Workload, stall time.Duration) {
	l, plan := new(load), workload.NewPlan(w)
	options := bench.Options{Workload: w, Cluster: r.cluster.Dir, Binary: r.Binary, Env: r.partEnv}
	options.Parts = cmp.Or(r.parts, sized(r, 1, max(8, int(w.Payments.Rate.Peak()/paymentsPerPart), w.Size.Terminals/terminalsPerPart)))
	options.Observe = func(t bench.Timed) { l.clean.add(t, plan, r.cluster.Topology) }
	options.Observed = func() {
		if l.timed != nil {
			l.timed()
		}
	}
	l.outages, l.stopWatching = r.watchOutages()
	if !r.Untimed {
		options.Check.Stall = stall
		options.Faults = l.outages.faults
	}
	if r.Dir != "" {
		options.Dir = filepath.Join(r.Dir, fmt.Sprint("load-from-account-", w.Size.FirstAccount))
	}
	var err error
	l.Load, err = bench.Start(r.ctx, options)
	r.must(err)
	r.load = l
	r.cleanups = append(r.cleanups, l.Close)
	r.sleep(time.Until(l.Origin()))
	r.say("%d terminals and %d gateways are paying", w.Size.Terminals, w.Size.Gateways)
}

// now returns the time since the warm-up ended, in which a timeline counts.
func (r *run) now() time.Duration { return time.Since(r.load.Origin()) }

// finish is finishLoad for a cluster's last load: it also audits the replicas.
func (r *run) finish() *bench.Result {
	result := r.finishLoad()
	r.auditHealed()
	return result
}

// auditHealed is needed because only leaders answer, so no history shows a follower that has gone wrong.
func (r *run) auditHealed() {
	r.audit(r.takeCut(), "healed")
	if err := r.cluster.Crashes(); err != nil {
		r.violate("%v", err)
	}
}

// finishLoad ends the load and checks its history. Every fault must be healed, and
// the script's own terminals are closed. First it sees that every shard works again.
func (r *run) finishLoad() *bench.Result {
	r.ready()
	for _, shard := range r.shards() {
		r.commitOn(shard)
	}
	r.must(r.dismissClients())
	r.must(r.load.Stop())
	r.say("draining, and checking the history")
	result, err := r.load.Finish(r.ctx)
	r.must(err)
	r.load.stopWatching()
	r.must(result.Save(filepath.Join(filepath.Dir(r.load.History()), "results.json")))

	r.result.Committed += result.Committed
	if result.Violations > 0 {
		r.result.Violations += result.Violations
		r.result.Breaches = append(r.result.Breaches, result.Report.String())
	}
	if r.Window != 0 {
		r.figure("segments_sealed", float64(r.cluster.Sum(r.ctx, "segments_sealed")))
	}
	r.figure("offered_per_s", result.OfferedPerS)
	r.figure("clean_commit_share", result.CleanCommitShare)
	r.validUpTo("send_lag_p99_ms", result.SendLagP99MS, 100) // beyond that, the load was not the one intended
	r.validUpTo("send_lag_max_ms", result.SendLagMaxMS, 500) // and it may have read as late an answer that came in time
	return result
}
