package drill

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// slowMachines does to a tenth of the servers what a busy host does to a virtual machine, and compares all payments with those of a quiet spell.
func slowMachines(r *run) {
	const burst = 50 * time.Millisecond
	w := r.workload()
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 10_000)))
	r.start(w, localcluster.Options{}, 10*time.Second)
	r.sleep(sized(r, 0, 5*time.Second))
	quiet := span{r.now(), r.now() + sized(r, 2*time.Second, 10*time.Second)}
	r.sleep(quiet.to - r.now() + time.Second) // so that their voters have thought

	random := rand.New(rand.NewPCG(r.Seed, 0))
	victims := r.tenthOfServers(r.leader(r.busiest(w)), random)
	terms, slow := r.terms(), span{r.now(), r.now() + sized(r, 8*time.Second, 40*time.Second)}
	phases := random.Perm(len(victims))
	healed := r.crowd(len(victims), func(i int) {
		r.sleep(2 * burst * time.Duration(phases[i]) / time.Duration(len(victims)))
		for r.now() < slow.to {
			r.cluster.Freeze(victims[i])
			time.Sleep(burst)
			r.cluster.Thaw(victims[i])
			r.sleep(burst)
		}
	})
	r.inject("servers %v are frozen for %v of each %v", victims, burst, 2*burst)
	ledByVictim := func(shard domain.ShardID) bool { return slices.Contains(victims, r.leader(shard)) }
	for r.now() < slow.to && slices.ContainsFunc(r.shards(), ledByVictim) {
		r.sleep(2 * burst)
	}
	r.figure("leaders_left_s", (r.now() - slow.from).Seconds())
	healed()
	r.figure("elections", float64(r.terms()-terms))

	r.finish()
	clean := r.load.clean
	usual := clean.dueIn(quiet).wait(0.99)
	r.figure("p99_quiet_ms", ms(usual))
	for key, s := range map[string]span{"p99": slow, "p99_settled": {(slow.from + slow.to) / 2, slow.to}} {
		p99 := clean.dueIn(s).wait(0.99)
		r.figure(key+"_ms", ms(p99))
		r.atMost(key+"_ratio", float64(p99)/float64(usual), 2)
	}
	r.atMost("failed", float64(clean.failed()), 0)
}

// tenthOfServers rounds up, and begins with the given one. It takes at most one replica of any shard, since no leader could do without a majority.
func (r *run) tenthOfServers(first domain.MachineID, random *rand.Rand) []domain.MachineID {
	all, chosen := r.cluster.Topology.Machines(), []domain.MachineID{first}
	for _, i := range random.Perm(len(all)) {
		shares := func(id domain.MachineID) bool {
			return id == all[i] || slices.Contains(r.cluster.Topology.Mates(id), all[i])
		}
		if 10*len(chosen) < len(all) && !slices.ContainsFunc(chosen, shares) {
			chosen = append(chosen, all[i])
		}
	}
	return chosen
}
