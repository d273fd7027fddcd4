package overload

import (
	"slices"
	"strconv"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// addressesFor gives operators each server's own address, which is its number. The balancer's is 0.
func (w *world) addressesFor(operator bool) (addresses []string) {
	if !operator {
		return w.addresses
	}
	for _, id := range w.topology.Machines() {
		addresses = append(addresses, strconv.Itoa(int(id)))
	}
	return addresses
}

// balance chooses the door for a connection to the balancer.
func (w *world) balance() domain.MachineID {
	doors := slices.DeleteFunc(slices.Clone(w.doors), func(id domain.MachineID) bool {
		return w.scene.HealthChecks && w.now-w.servers[id-1].healthyAt > 2*time.Second
	})
	if len(doors) == 0 {
		doors = w.doors
	}
	return doors[w.random.IntN(len(doors))]
}
