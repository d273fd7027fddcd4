package clocks

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// mostBystanders bounds what a shard asks and logs, however large its cluster is.
const mostBystanders = 12

// AskBystanders is Ask for machines that are no voters of a shard, and so may live through a blackout of those. No entry waits for them.
func (r *Reader) AskBystanders(t *domain.Topology, shard domain.ShardID, leads bool) {
	if now := r.Uptime().Since; now < r.bystandersAt || now-r.bystandersAt >= askSoon {
		r.bystandersAt = now
		r.Ask(bystanders(t, shard), leads)
	}
}

// bystanders are spread evenly over a large cluster. Doors are left out, since one false uptime would renew limits early.
func bystanders(t *domain.Topology, shard domain.ShardID) (some []domain.MachineID) {
	all := slices.DeleteFunc(slices.Clone(t.Holders()), func(id domain.MachineID) bool {
		return slices.Contains(t.MachinesOf(shard), id) || slices.Contains(t.Witnesses(shard), id)
	})
	count := min(len(all), mostBystanders)
	for i := range count {
		some = append(some, all[i*len(all)/count])
	}
	return some
}
