package drill

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// lostSite freezes the site with most leaders, whose servers then neither speak nor reset a
// connection. It does so to terminals without standbys, and then to terminals with.
func lostSite(r *run) {
	w := r.workload()
	w.Size.Terminals = sized(r, 600, 60_000) // so that most are idle
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 10_000)))
	r.startCluster(localcluster.Options{Shards: w.Size.Shards, Replicas: w.Size.Replicas})
	window := sized(r, 3*time.Second, 10*time.Second)

	freeze := func(standby bool) (frozen, thawed timeline, outage time.Duration) {
		w := *w
		w.Standby = standby
		if standby {
			w.Size.FirstAccount += w.Size.Accounts
			w.Seed++
		}
		r.startLoad(&w, 10*time.Second)
		r.sleep(sized(r, time.Second, 3*time.Second))
		site, from := r.siteWithMostLeaders(r.busiest(&w)), r.now()
		r.cluster.Freeze(site...)
		r.inject("servers %v are frozen; standbys: %t", site, standby)
		r.sleep(window + w.Voters.Timeout) // so that no thaw rescues a payment
		r.cluster.Thaw(site...)
		back := r.now()
		r.sleep(window / 2)
		r.finish()
		for _, shard := range r.shards() {
			outage = max(outage, r.load.clean.involving(shard).outage(span{from, from + window}))
		}
		return r.load.clean.dueIn(span{from, from + window}), r.load.clean.dueIn(span{back, r.now()}), outage
	}

	without, _, _ := freeze(false)
	r.figure("clean_without_standbys", float64(len(without)))
	r.figure("failed_without_standbys", float64(without.failed()))
	with, thawed, outage := freeze(true)
	r.figure("clean", float64(len(with)))
	r.atMost("failed", float64(with.failed()), 0)
	r.atMost("outage_max_ms", ms(outage), 400)
	r.atMost("p999_ms", ms(with.wait(0.999)), 400)
	r.atMost("failed_after_thaw", float64(thawed.failed()), 0)
}

// siteWithMostLeaders gives a tie to the site that leads a shard.
func (r *run) siteWithMostLeaders(tie domain.ShardID) []domain.MachineID {
	leaders, count := []domain.MachineID{r.leader(tie)}, map[string]int{}
	site := func(id domain.MachineID) string { return r.cluster.Config.Server(id).Site }
	for _, shard := range r.shards() {
		leader := r.leader(shard)
		leaders = append(leaders, leader)
		count[site(leader)]++
	}
	return r.siteOf(slices.MaxFunc(leaders, func(a, b domain.MachineID) int { return cmp.Compare(count[site(a)], count[site(b)]) }))
}

func (r *run) siteOf(id domain.MachineID) (site []domain.MachineID) {
	for _, s := range r.cluster.Config.Servers {
		if s.Site == r.cluster.Config.Server(id).Site {
			site = append(site, s.ID)
		}
	}
	return site
}
