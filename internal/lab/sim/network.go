package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A network carries packets between machines, each named by any of its servers. In fair weather it keeps them in order, as TCP does.
type network struct {
	world *world
	weather
	tap   func(to *server, packet []byte) // if set, sees every packet that is sent
	paths map[[2]domain.MachineID]*path
}

// weather is the chance that a packet is lost, repeated, or held up while others pass it.
type weather struct{ loss, duplication, reordering float64 }

// A path runs one way between two machines.
type path struct {
	partitions int
	delay      time.Duration
	clearAt    time.Duration // when its last packet arrives
}

func newNetwork(w *world) network { return network{world: w, paths: map[[2]domain.MachineID]*path{}} }

func (n *network) path(from, to *server) *path {
	key := [2]domain.MachineID{from.id, to.id}
	if n.paths[key] == nil {
		n.paths[key] = new(path)
	}
	return n.paths[key]
}

func (n *network) send(from, to *server, packet []byte) {
	w, p := n.world, n.path(from, to)
	w.digest.Write(binary.AppendVarint(nil, int64(w.now)))
	w.digest.Write(packet)
	if n.tap != nil {
		n.tap(to, packet)
	}
	arrive := func() { to.receive(from.id, packet) }
	if p.partitions > 0 || w.chance(n.loss) {
		return
	}
	if w.chance(n.duplication) {
		w.after(w.between(0, 3*time.Second), arrive)
	}
	if w.chance(n.reordering) {
		w.after(w.between(0, pick(w, 10*time.Millisecond, time.Second)), arrive)
		return
	}
	p.clearAt = max(p.clearAt, w.now+p.delay+w.between(w.latency, 2*w.latency))
	w.after(p.clearAt-w.now, arrive)
}

// partitionOneWay loses whatever the senders send to the receivers, until heal is called.
func (n *network) partitionOneWay(senders, receivers []*server) (heal func()) {
	add := func(partitions int) {
		for _, from := range senders {
			for _, to := range receivers {
				n.path(from, to).partitions += partitions
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

func (n *network) partition(these, those []*server) (heal func()) {
	out, in := n.partitionOneWay(these, those), n.partitionOneWay(those, these)
	return func() { out(); in() }
}

func (n *network) isolate(servers ...*server) (heal func()) {
	return n.partition(servers, n.world.apartFrom(servers...))
}

// apartFrom returns the hosts of all machines but these servers'.
func (w *world) apartFrom(servers ...*server) []*server { return except(w.hosts, hostsOf(servers)...) }

func only(servers ...*server) []*server { return servers }

func except(all []*server, these ...*server) []*server {
	return slices.DeleteFunc(slices.Clone(all), func(s *server) bool { return slices.Contains(these, s) })
}
