package layout

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Keepers returns the servers that must keep a change of layout outside their data folders.
// They have a seat, afterwards, in a shard of which a seat has changed hands, or a server has moved to another host.
// One that only gives its seat up need keep nothing, so a move can still empty a full disk.
func Keepers(before, after *clusterfile.Config) (keepers []domain.MachineID) {
	was, now := before.Topology(), after.Topology()
	rehoused := func(id domain.MachineID) bool {
		return int(id) <= len(before.Servers) && after.Server(id).Moves > before.Server(id).Moves
	}
	for shard := range domain.ShardID(now.ListedShards()) {
		seats, holders := now.Seats(shard), slices.Concat(now.MachinesOf(shard), now.Witnesses(shard))
		moved := seats.Moved()
		if int(shard) < was.ListedShards() {
			moved = seats.Supersedes(was.Seats(shard))
		}
		if moved || slices.ContainsFunc(holders, rehoused) {
			keepers = append(keepers, holders...)
		}
	}
	slices.Sort(keepers)
	return slices.Compact(keepers)
}
