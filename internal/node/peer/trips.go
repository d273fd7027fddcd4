package peer

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A trip is worth a few more packets if a round trip takes dearFrom, and the processors are less than shortFrom per cent busy.
// Between distant sites it always is. journal/offers.md has the runs.
const dearFrom, shortFrom = time.Millisecond, 70

// TripsAreDear reports whether the port's shard should spend packets to save its entries a trip.
func (p *Port) TripsAreDear() bool {
	usual := make([]time.Duration, 0, 8)
	machines := p.topology.MachinesOf(p.topology.ShardOf(p.id))
	for _, id := range machines {
		path := p.path(id)
		path.sending.Lock()
		usual = append(usual, path.roundTrip)
		path.sending.Unlock()
	}
	slices.Sort(usual)
	toMost := usual[len(usual)/2]
	return toMost >= dearFrom && p.Busy() < shortFrom || p.distanceToMost(machines) >= domain.Far
}
