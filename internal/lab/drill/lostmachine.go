package drill

import (
	"cmp"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// lostMachine freezes the server that leads most shards. To the others that is a power cut: it neither speaks nor resets a connection.
func lostMachine(r *run) {
	w := r.workload()
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 40_000)))
	w.Standby = true
	r.start(w, localcluster.Options{}, 10*time.Second)
	window := sized(r, 2*time.Second, 10*time.Second)
	r.sleep(window / 2)

	led := map[domain.MachineID]int{}
	var victim domain.MachineID
	for _, shard := range r.shards() {
		id := r.leader(shard)
		led[id]++
		if led[id] > led[victim] {
			victim = id
		}
	}
	lost := span{r.now(), r.now() + window}
	r.cluster.Freeze(victim)
	r.inject("server %d, which leads %d shards, is frozen", victim, led[victim])
	r.sleep(window + w.Voters.Timeout) // so that no thaw rescues a payment
	r.cluster.Thaw(victim)
	r.ready()
	r.finish()

	var outage time.Duration
	for _, shard := range r.shards() {
		outage = max(outage, r.load.clean.involving(shard).outage(lost))
	}
	caught := r.load.clean.where(func(p payment) bool { return p.due < lost.to && p.done >= lost.from })
	r.figure("leaders_lost", float64(led[victim]))
	r.figure("p999_quiet_ms", ms(r.load.clean.committedIn(span{0, lost.from}).wait(0.999)))
	r.atMost("outage_max_ms", ms(outage), 400)
	r.atMost("p999_ms", ms(caught.wait(0.999)), 250)
	r.atMost("failed", float64(caught.failed()), 0)
}
