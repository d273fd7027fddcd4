package drill

import (
	"cmp"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// slowDisk judges the payments that involve the busiest shard, each spell against the quiet one before them.
func slowDisk(r *run) {
	const slowSync = 200 * time.Millisecond
	w := r.workload()
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 20_000)))
	r.start(w, localcluster.Options{NewDisk: localcluster.SlowableDisk}, 10*time.Second)
	shard := r.busiest(w)
	spell := func() span {
		from := r.now()
		r.sleep(sized(r, 2*time.Second, 10*time.Second))
		return span{from, r.now()}
	}

	quiet, spans := spell(), map[string]span{}
	r.sleep(time.Second) // so that their voters have thought
	for _, role := range []string{"follower", "leader"} {
		victim, follower, _ := r.replicas(shard)
		if role == "follower" {
			victim = follower
		}
		r.cluster.SlowSyncs(victim, slowSync)
		r.inject("every sync of server %d, a %s of shard %d, takes %v", victim, role, shard, slowSync)
		spans[role] = spell()
		r.cluster.SlowSyncs(victim, 0)
		r.ready()
		r.sleep(time.Second)
	}

	r.finish()
	clean := r.load.clean.involving(shard)
	usual := clean.dueIn(quiet).wait(0.99)
	r.figure("p99_quiet_ms", ms(usual))
	for role, s := range spans {
		p99 := clean.dueIn(s).wait(0.99)
		r.figure("p99_"+role+"_ms", ms(p99))
		r.atMost("p99_"+role+"_ratio", float64(p99)/float64(usual), 2)
	}
	r.atMost("failed", float64(r.load.clean.failed()), 0)
}
