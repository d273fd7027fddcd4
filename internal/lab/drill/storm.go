package drill

import (
	"runtime"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// storm gives each server one core. Otherwise the generator, which shares the
// machine, could not offer three times what they can take.
func storm(r *run) {
	r.startCluster(localcluster.Options{Shards: sized(r, 1, 2), OneCore: true, Env: []string{"GOMAXPROCS=1"}})
	r.parts = sized(r, max(1, min(runtime.NumCPU()/2, 4)), 8)
	best := r.capacity()

	calm, length := 2*time.Second, sized(r, 4*time.Second, 20*time.Second)
	storm := span{calm, calm + length}
	after := span{storm.to, storm.to + 14*time.Second}
	w := r.stormWorkload()
	w.Size.FirstAccount += 2 * w.Size.Accounts
	w.Payments.Rate = surge(storm, best/4, 3*best)
	w.Reads.Status = surge(storm, best/80, best/2)
	r.startLoad(w, 0)
	hostile := r.newHostile()
	terms := r.terms()

	r.sleep(storm.from - r.now())
	r.inject("the storm begins: %.0f payments/s and %.0f status polls/s", 3*best, best/2)
	stop := hostile.attack()
	r.sleep(length / 3)
	r.must(r.load.Reconnect())
	r.inject("every terminal reconnects")
	r.sleep(storm.to - r.now())
	r.count(stop())
	r.say("the storm is over")
	r.sleep(after.to - r.now())
	elections := r.terms() - terms

	result := r.finish()
	goodput := 0.0
	for _, second := range result.Seconds[storm.from/time.Second : storm.to/time.Second] {
		goodput += float64(second.Committed) / length.Seconds()
	}
	r.figure("best_per_s", best)
	r.figure("offered_per_s", 3*best)
	r.figure("goodput_per_s", goodput)
	r.atLeast("goodput_ratio", goodput/best, 0.8)
	r.figure("p99_before_ms", ms(r.load.clean.dueIn(span{0, calm / 2}).wait(0.99)))
	r.figure("p99_at_end_ms", ms(r.load.clean.dueIn(span{after.to - 3*time.Second, after.to}).wait(0.99)))
	r.atMost("recovery_s", r.load.clean.recovery(after, 100*time.Millisecond).Seconds(), 10)
	r.atMost("server_rss_max_mb", result.ServerRSSMaxMB, 1024)
	r.atMost("elections", float64(elections), 0)
}

// stormWorkload has no pools, whose names could not be used by two loads.
func (r *run) stormWorkload() *workload.Workload {
	w := r.workload()
	w.SetAccounts(sized(r, 20_000, 500_000))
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
	w.Size.FirstAccount += w.Size.Accounts
	w.Payments.Rate = workload.Rate{{PerSecond: rough * 0.9}, {At: length, PerSecond: rough * 1.7}}
	r.startLoad(w, 0)
	r.sleep(length - r.now())
	best := max(rough, r.finishForBest())
	r.say("the cluster can take %.0f payments/s; the steep rise found %.0f", best, rough)
	return best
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
	return r.finishForBest()
}

// finishForBest ends the load, and returns the commits a second in its best two seconds in a row.
func (r *run) finishForBest() (best float64) {
	seconds := r.finish().Seconds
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
		for _, state := range r.cluster.States(r.ctx, r.cluster.Topology.Replicas(shard)...) {
			terms = append(terms, state.GetTerm())
		}
		sum += slices.Max(terms)
	}
	return sum
}
