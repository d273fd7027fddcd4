package drill

import (
	"cmp"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// A blow is a way to take a leader out.
type blow struct {
	key, told  string
	deal, undo func(leader domain.MachineID)
}

func (r *run) blows(shard domain.ShardID) []blow {
	c := r.cluster
	heal := func(domain.MachineID) { c.Heal() }
	return []blow{
		{"killed", "killed", func(id domain.MachineID) { c.Kill(id) }, func(id domain.MachineID) { r.must(c.Restart(id)) }},
		{"frozen", "frozen", func(id domain.MachineID) { c.Freeze(id) }, func(id domain.MachineID) { c.Thaw(id) }},
		{"cut_off", "cut off from every server", c.Isolate, heal},
		{"deaf", "able to send but not hear", func(id domain.MachineID) {
			for _, other := range c.Servers() {
				c.PartitionOneWay(other, id)
			}
		}, heal},
		// No election follows this one, so only relaying can help.
		{"cut_from_leaders", "cut off from the other shards' leaders", func(id domain.MachineID) {
			for _, other := range r.shards() {
				if other != shard {
					c.Partition(id, r.leader(other))
				}
			}
		}, heal},
	}
}

// failover's outage is the longest time in which no clean payment that involves
// the shard committed, from a blow until after it is undone.
func failover(r *run) {
	w := r.workload()
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 40_000)))
	r.start(w, localcluster.Options{Partitionable: true}, 10*time.Second)
	shard := r.busiest(w)

	spans := map[string]span{}
	for _, blow := range r.blows(shard) {
		leader, from := r.leader(shard), r.now()
		blow.deal(leader)
		r.inject("server %d, the leader of shard %d, is %s", leader, shard, blow.told)
		r.sleep(sized(r, 2500*time.Millisecond, 4*time.Second))
		blow.undo(leader)
		r.ready()
		r.sleep(sized(r, time.Second, 2*time.Second))
		spans[blow.key] = span{from, r.now()}
	}

	rolling := span{from: r.now()}
	for _, first := range r.cluster.Topology.MachinesOf(0) {
		site := r.siteOf(first)
		r.must(r.cluster.Stop(site...))
		r.must(r.cluster.Restart(site...))
		r.inject("stopped and restarted servers %v", site)
		r.ready()
	}
	r.sleep(time.Second)
	rolling.to = r.now()

	r.finish()
	var worst time.Duration
	for key, s := range spans {
		outage := r.load.clean.involving(shard).outage(s)
		worst = max(worst, outage)
		r.figure("outage_"+key+"_ms", ms(outage))
		r.figure("p99_"+key+"_ms", ms(r.load.clean.dueIn(s).wait(0.99)))
	}
	r.atMost("outage_max_ms", ms(worst), 400)
	r.atMost("rolling_restart_failed", float64(r.load.clean.dueIn(rolling).failed()), 0)
	r.figure("rolling_restart_p99_ms", ms(r.load.clean.dueIn(rolling).wait(0.99)))
}
