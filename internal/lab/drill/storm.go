package drill

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/bench"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// storm gives each server one core. Otherwise the generator, which shares the
// machine, could not offer three times what they can take.
func storm(r *run) {
	r.startCluster(localcluster.Options{Shards: sized(r, 1, 2), OneCore: true, Env: []string{"GOMAXPROCS=1"}})
	r.parts = sized(r, max(1, min(runtime.NumCPU()/2, 4)), 8)
	best := r.capacity()
	length := sized(r, 4*time.Second, 20*time.Second)
	sustained := r.sustainedCapacity(best, length)
	r.figure("best_per_s", best)
	r.figure("sustained_per_s", sustained)

	const calm = 2 * time.Second
	storm := span{calm, calm + length}
	after := span{storm.to, storm.to + 14*time.Second}
	result, elections := r.weather(r.stormWorkload(), best, storm, after.to)
	goodput := commitRate(result, storm)
	r.figure("goodput_per_s", goodput)
	r.atLeast("goodput_ratio", goodput/best, 0.8)
	r.atLeast("sustained_goodput_ratio", goodput/sustained, 0.9)
	r.figure("storm_timely_per_s", timelyRate(result, storm))
	r.figure("timely_ratio", timelyRate(result, storm)/sustained)
	r.figure("p99_before_ms", ms(r.load.clean.dueIn(span{0, calm / 2}).wait(0.99)))
	r.figure("p99_at_end_ms", ms(r.load.clean.dueIn(span{after.to - 3*time.Second, after.to}).wait(0.99)))
	r.atMost("recovery_s", r.load.clean.recovery(after, 100*time.Millisecond).Seconds(), 10)
	r.atMost("server_rss_max_mb", result.ServerRSSMaxMB, 1024)
	r.atMost("elections", float64(elections), 0)
	cleanShare := result.CleanCommitShare

	r.say("again, with clients that ignore the window and every hint")
	w := r.stormWorkload()
	w.Impolite = 1
	result, elections = r.weather(w, best, storm, storm.to)
	r.atLeast("impolite_goodput_ratio", commitRate(result, storm)/sustained, 0.8)
	r.figure("impolite_timely_ratio", timelyRate(result, storm)/sustained)
	r.atMost("impolite_server_rss_max_mb", result.ServerRSSMaxMB, 1024)
	r.atMost("impolite_elections", float64(elections), 0)
	r.auditHealed() // once, since each audit reads all that the earlier loads left
	// The last load has left figures of its own under these names.
	r.figure("offered_per_s", 3*best)
	r.figure("clean_commit_share", cleanShare)
}

// weather runs a load until end, with three times the best rate during the storm.
func (r *run) weather(w *workload.Workload, best float64, storm span, end time.Duration) (_ *bench.Result, elections uint64) {
	w.Payments.Rate = surge(storm, best/4, 3*best)
	w.Reads.Status = surge(storm, best/80, best/2)
	r.startLoad(w, 0)
	hostile := r.newHostile()
	terms := r.terms()

	r.sleep(storm.from - r.now())
	r.inject("the storm begins: %.0f payments/s and %.0f status polls/s", 3*best, best/2)
	stop := hostile.attack()
	r.sleep((storm.to - storm.from) / 3)
	r.must(r.load.Reconnect())
	r.inject("every terminal reconnects")
	r.sleep(storm.to - r.now())
	r.count(stop())
	r.say("the storm is over")
	r.sleep(end - r.now())
	elections = r.terms() - terms
	return r.finishLoad(), elections
}

// commitRate returns the commits a second in a span of whole seconds.
func commitRate(result *bench.Result, s span) float64 {
	return meanOf(result, s, func(second bench.Second) int { return second.Committed })
}

// timelyRate counts only the commits that came within a second of being due.
func timelyRate(result *bench.Result, s span) float64 {
	return meanOf(result, s, func(second bench.Second) int { return second.Timely })
}

func meanOf(result *bench.Result, s span, count func(bench.Second) int) (rate float64) {
	for _, second := range result.Seconds[s.from/time.Second : s.to/time.Second] {
		rate += float64(count(second)) / (s.to - s.from).Seconds()
	}
	return rate
}

// stormWorkload has accounts that no earlier load has used. It has no pools, whose names could not be used by two loads.
func (r *run) stormWorkload() *workload.Workload {
	w := r.workload()
	w.SetAccounts(sized(r, 20_000, 500_000))
	w.Size.FirstAccount += r.stormLoads * w.Size.Accounts
	r.stormLoads++
	w.Size.Terminals = sized(r, 120, 4000)
	w.Pools.Rate = nil
	w.Reads = workload.Reads{}
	// If nobody gave up, each second of the storm would leave nearly three of backlog, whatever the servers did.
	w.Patience = 5 * time.Second
	return w
}

// capacity returns the most that the cluster commits in a second. A steep rise
// finds it roughly, and too low, so a gentle one then starts from there.
func (r *run) capacity() float64 {
	rough, length := r.roughCapacity(), sized(r, 5*time.Second, 12*time.Second)
	w := r.stormWorkload()
	w.Payments.Rate = workload.Rate{{PerSecond: rough * 0.9}, {At: length, PerSecond: rough * 1.7}}
	r.startLoad(w, 0)
	r.sleep(length - r.now())
	best := max(rough, bestRate(r.finishOverload()))
	r.say("the cluster can take %.0f payments/s; the steep rise found %.0f", best, rough)
	return best
}

// sustainedCapacity returns the most that the cluster commits a second over a whole length, with
// no hostile gateway. It offers steady loads: first the best rate, and then more if the cluster
// kept up, or less if it did not, for as long as that could give a higher figure.
func (r *run) sustainedCapacity(best float64, length time.Duration) (sustained float64) {
	offered := best
	for range sized(r, 2, 3) {
		w := r.stormWorkload()
		w.Payments.Rate = workload.Steady(offered)
		r.startLoad(w, 0)
		r.sleep(length - r.now())
		committed := commitRate(r.finishOverload(), span{0, length})
		r.say("offered %.0f payments/s for %v, the cluster commits %.0f", offered, length, committed)
		sustained = max(sustained, committed)
		switch {
		case committed >= 0.95*offered && offered >= best:
			offered *= 1.15
		case sustained < 0.95*offered:
			offered = (offered + sustained) / 2
		default:
			return sustained
		}
	}
	return sustained
}

// roughCapacity raises the load each second until the cluster falls behind.
func (r *run) roughCapacity() float64 {
	const first, growth, ceiling = 1000, 1.4, 300_000
	w := r.stormWorkload()
	w.Payments.Rate = nil
	for rate := float64(first); rate < ceiling; rate *= growth {
		at := time.Duration(len(w.Payments.Rate)) * time.Second
		w.Payments.Rate = append(w.Payments.Rate, workload.Point{At: at, PerSecond: rate})
	}
	// A starved load may be stopped late, and then still makes every payment that was due. So the top rate does not last.
	top := w.Payments.Rate[len(w.Payments.Rate)-1]
	w.Payments.Rate = append(w.Payments.Rate, workload.Point{At: top.At, PerSecond: first})
	r.startLoad(w, 0)
	for behind := 0; behind < 2; {
		began, before := r.now(), r.cluster.Sum(r.ctx, "committed_total")
		r.sleep(time.Second / 2)
		committed := float64(r.cluster.Sum(r.ctx, "committed_total")-before) / (r.now() - began).Seconds()
		behind++
		if committed > 0.7*w.Payments.Rate.At(began) && began < w.Payments.Rate[len(w.Payments.Rate)-1].At {
			behind = 0
		}
	}
	r.sleep(time.Second) // so that the cluster has two whole seconds at its limit
	// Finishing first waits for a commit. Meanwhile the rise would go on, and make that wait ever longer.
	r.must(r.load.Stop())
	return bestRate(r.finishLoad())
}

// finishOverload is finishLoad for a load that is meant to be all that the cluster can take, or more. While it lasts, every server must
// answer and every shard commit. But a shard goes as fast as its quickest majority can, so a slower replica can catch up only afterwards.
func (r *run) finishOverload() *bench.Result {
	for _, id := range r.cluster.Servers() {
		r.must(localcluster.Poll(r.ctx, func() error {
			if _, err := r.cluster.Describe(r.ctx, id); err != nil {
				return fmt.Errorf("under the load, %w:\n%s", err, r.cluster.LogTail(id))
			}
			return nil
		}))
	}
	for _, shard := range r.shards() {
		r.commitOn(shard)
	}
	r.must(r.load.Stop())
	return r.finishLoad()
}

// bestRate returns the commits a second in a load's best two seconds in a row.
func bestRate(result *bench.Result) (best float64) {
	seconds := result.Seconds
	for i := 1; i < len(seconds); i++ {
		best = max(best, float64(seconds[i-1].Committed+seconds[i].Committed)/2)
	}
	return best
}

// surge returns a rate that is low outside a span and high within it.
func surge(s span, low, high float64) workload.Rate {
	return workload.Rate{{At: s.from, PerSecond: low}, {At: s.from, PerSecond: high}, {At: s.to, PerSecond: high}, {At: s.to, PerSecond: low}}
}

// terms adds up the shards' Raft terms, so that it grows with each election.
func (r *run) terms() (sum uint64) {
	for _, shard := range r.shards() {
		var terms []uint64
		for _, state := range r.cluster.ShardStates(r.ctx, shard) {
			terms = append(terms, state.GetTerm())
		}
		sum += slices.Max(terms)
	}
	return sum
}
