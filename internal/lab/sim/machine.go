package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A machine has one power supply, clock and network card for all its servers.
type machine struct {
	id domain.MachineID
	// host runs the door and the witness. If every replica has a machine of its own, it is that replica's server.
	host  *server
	parts []*server // the host, and then any that hold only a replica

	// file is the cluster file as it last came here, and edition counts its changes.
	file    domain.Layout
	edition int

	release     version.Release
	boot        uint64 // how often it has lost power
	uptime      bootClock
	skew        time.Duration // of its wall clock
	clockJumped bool
	doorOnly    bool
	removed     bool
	duties      map[domain.ShardID]*duty // as a witness, now or earlier
}

// A bootClock is a machine's monotonic clock. It is named by when it began, and shows the world's time less behind.
type bootClock struct{ began, behind time.Duration }

func (m *machine) restartUptime() { m.uptime = bootClock{m.host.world.now, m.host.world.now} }

// shares reports whether replicas share machines.
func (s shape) shares() bool { return s.founding.Machines != nil }

// randomLayout puts the shards on groups of machines, or scatters them. It may leave machines that only witness, or hold nothing.
func randomLayout(rng *rand.Rand, s shape) (l domain.Layout) {
	witnessed := s.replicas > 1 && (s.onlyForgets || rng.IntN(6) > 0)
	holders := s.replicas + rng.IntN(2)
	if witnessed {
		holders += s.replicas
	}
	for id := range domain.MachineID(holders + rng.IntN(3)) {
		l.Machines = append(l.Machines, id+1)
	}
	l.Doors = l.Machines[holders:]
	l.Home.Order = slices.Clone(l.Machines[:holders])
	style := rng.IntN(4)
	for shard := range domain.ShardID(s.shards) {
		order := slices.Clone(l.Machines[:holders])
		switch {
		case style == 0:
			rng.Shuffle(holders, func(i, j int) { order[i], order[j] = order[j], order[i] })
		case style > 1 && shard%2 == 1 && witnessed: // two groups witness each other
			order = slices.Concat(order[s.replicas:2*s.replicas], order[:s.replicas])
		}
		turn := int(shard) / 2 % s.replicas
		for _, id := range slices.Concat(order[turn:s.replicas], order[:turn]) {
			l.Replicas = append(l.Replicas, domain.Place{Shard: shard, Machine: id})
		}
		if witnessed {
			l.Witnesses = append(l.Witnesses, order[s.replicas:2*s.replicas])
		}
	}
	return l
}

// layOut makes the machines and their servers.
func (w *world) layOut() {
	w.layout = w.founding
	if !w.shares() {
		var shardOf []domain.ShardID
		for i := range w.shards * w.replicas {
			shardOf = append(shardOf, domain.ShardID(i/w.replicas))
		}
		w.layout = domain.OneEach(shardOf)
	}
	w.topology = topologyOf(w.layout)
	for range w.layout.Machines {
		w.addMachine().file = onlyShards(w.layout, w.topology.Shards())
	}
	for i, place := range w.layout.Replicas {
		s := w.server(place.Machine)
		if w.shares() {
			s = w.addPart(s.machine)
		}
		s.replica = domain.ReplicaID(i + 1)
		s.shard = place.Shard
		s.listed = w.topology.Born(s.shard)
		w.servers = append(w.servers, s)
	}
	for shard := range domain.ShardID(w.shards) {
		for _, s := range w.witnessesOf(shard) {
			s.duties[shard] = &duty{seat: &seat{floors: highWater{}}}
			if s.replica == 0 {
				s.shard = shard
			}
		}
	}
}

func topologyOf(layout domain.Layout) *domain.Topology {
	topology, err := domain.TopologyOf(layout)
	must(err)
	return topology
}

// addMachine returns the host of a machine with the next number.
func (w *world) addMachine() *server {
	m := &machine{id: domain.MachineID(len(w.machines) + 1), file: w.layout, release: cmp.Or(w.firstRelease, version.This), duties: map[domain.ShardID]*duty{}}
	m.doorOnly = w.topology.DoorOnly(m.id)
	m.host = w.addPart(m)
	w.machines = append(w.machines, m)
	w.hosts = append(w.hosts, m.host)
	return m.host
}

func (w *world) addPart(m *machine) *server {
	s := &server{machine: m, world: w, disk: newDisk(), unwritten: unwritten{}, replicaTruth: &replicaTruth{synced: highWater{}}}
	m.parts = append(m.parts, s)
	return s
}

// hostsOf returns the hosts of the servers' machines, each once.
func hostsOf(servers []*server) (hosts []*server) {
	for _, s := range servers {
		if !slices.Contains(hosts, s.host) {
			hosts = append(hosts, s.host)
		}
	}
	return hosts
}

// disks returns the host, and the servers of the replicas that the cluster now has on the machine.
func (m *machine) disks() []*server {
	return slices.DeleteFunc(slices.Clone(m.parts), (*server).superseded)
}

// allDisks is disks for every machine.
func (w *world) allDisks() (all []*server) {
	for _, host := range w.hosts {
		all = append(all, host.disks()...)
	}
	return all
}

// groupsOf returns the replicas of a server's shard, and the witnesses of each shard that it witnesses.
func (w *world) groupsOf(s *server) (groups [][]*server) {
	if s.replica != 0 {
		groups = append(groups, w.replicasOf(s.shard))
	}
	for _, shard := range s.witnessed() {
		groups = append(groups, w.witnessesOf(shard))
	}
	return groups
}

// areAMinority reports whether every shard has most of its replicas, and of its witnesses, on other machines than these servers'.
func (w *world) areAMinority(servers []*server) bool {
	hosts := hostsOf(servers)
	among := func(s *server) bool { return slices.Contains(hosts, s.host) }
	for shard := range domain.ShardID(w.shards) {
		if max(count(w.replicasOf(shard), among), count(w.witnessesOf(shard), among)) >= w.majority() {
			return false
		}
	}
	return true
}
