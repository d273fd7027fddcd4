package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// machineFaults are the further faults of a cluster whose replicas share machines. The rest
// strike a whole machine or, if they are of a disk, only one of its replicas or its witness.
var machineFaults = []fault{
	{"restart of one replica", (*nemesis).restartReplica},
	{"old or empty disk of one replica", (*nemesis).swapReplicasDisk},
	{"old or empty disks of a machine", (*nemesis).loseMachinesDisks},
	{"slow disks of a machine", (*nemesis).slowMachine},
	{"move of a replica", (*nemesis).moveReplica},
	{"move of a witness", (*nemesis).moveWitness},
	{"replacement of a door", (*nemesis).replaceDoor},
}

// fileTakes is the longest that a new cluster file takes to come to a machine.
const fileTakes = 2 * time.Second

// allFaults returns those that the world's layout can have.
func (w *world) allFaults() []fault {
	if w.shares() {
		return slices.Concat(faults, machineFaults)
	}
	return faults
}

func (n *nemesis) restartReplica(s *server) func() {
	if s == s.host || s.node() == nil {
		return nil
	}
	s.process.end()
	return s.start
}

// swapReplicasDisk leaves the machine and its other replicas running.
func (n *nemesis) swapReplicasDisk(s *server) func() {
	if s == s.host || s.node() == nil || !n.mayLose(s) {
		return nil
	}
	s.process.end()
	s.spoilDisk(pick(n.world, append(n.backups[s], backup{})...).files)
	return s.start
}

// loseMachinesDisks copies all of a machine's disks at one moment. Later it puts those back, or empty ones.
func (n *nemesis) loseMachinesDisks(s *server) func() {
	copies := map[*server]backup{}
	if n.chance(0.6) {
		for _, part := range s.disks() {
			copies[part] = part.backUp()
		}
	}
	return func() {
		if n.stopped || slices.ContainsFunc(s.disks(), func(part *server) bool { return !n.mayLose(part) }) {
			return
		}
		n.counts["machines that lost all their disks"]++
		s.powerOff()
		for _, part := range s.disks() {
			part.spoilDisk(copies[part].files)
			part.syncMarker = copies[part].syncMarker
		}
		s.start()
	}
}

func (n *nemesis) slowMachine(s *server) func() {
	var undo []func()
	for _, part := range s.disks() {
		undo = append(undo, n.slowDisk(part))
	}
	return all(undo)
}

// destination returns a machine that could take one of a shard's replicas or witnesses, or nil.
func (w *world) destination(shard domain.ShardID) *server {
	taken := hostsOf(slices.Concat(w.replicasOf(shard), w.witnessesOf(shard)))
	free := slices.DeleteFunc(except(w.hosts, taken...), func(s *server) bool { return s.doorOnly })
	if len(free) == 0 || w.filesOnTheWay > 0 {
		return nil
	}
	return pick(w, free...)
}

func (n *nemesis) moveReplica(s *server) func() {
	to := n.destination(s.shard)
	if s == s.host || to == nil || !n.mayLose(s) {
		return nil
	}
	s.moveTo(to.machine)
	n.sendFile(n.hosts...)
	return func() {}
}

// moveTo has a replica begin again on another machine. The old one runs until its machine has the new file.
func (s *server) moveTo(m *machine) {
	w := s.world
	w.note("%v moves to machine %d", s, m.id)
	next := w.addPart(m)
	next.replica = s.replica
	next.shard = s.shard
	next.replicaTruth = s.replicaTruth
	next.spoilDisk(nil)
	w.servers[s.replica-1] = next
	w.rearrange(func(l *domain.Layout) {
		l.Replicas[s.replica-1].Machine = m.id
		moves := map[domain.ReplicaID]uint32{}
		maps.Copy(moves, l.ReplicaMoves)
		moves[s.replica]++
		l.ReplicaMoves = moves
	})
}

func (n *nemesis) moveWitness(s *server) func() {
	if !n.hasWitnesses() {
		return nil
	}
	from, to := pick(n.world, n.witnessesOf(s.shard)...), n.destination(s.shard)
	if to == nil || !n.othersAreSound(n.witnessesOf(s.shard), from) {
		return nil
	}
	n.world.moveWitness(s.shard, from, to)
	return func() {}
}

// moveWitness has the old witness give up before any other machine hears of the move.
func (w *world) moveWitness(shard domain.ShardID, from, to *server) {
	w.note("shard %d's witness moves from %v to %v", shard, from, to)
	to.duties[shard] = &duty{seat: from.duties[shard].seat, forgot: true}
	w.rearrange(func(l *domain.Layout) {
		l.WitnessMoves = append(l.WitnessMoves, domain.WitnessMove{Shard: shard, From: from.id, To: to.id})
	})
	from.takeFile()
	w.filesOnTheWay++
	var await func()
	await = func() {
		if p := from.process; p != nil && p.followed != from.edition {
			w.after(10*time.Millisecond, await)
			return
		}
		w.filesOnTheWay--
		w.sendFile(w.hosts...)
	}
	await()
}

// replaceDoor adds a machine that is only a door, and removes one if there are two others.
func (n *nemesis) replaceDoor(*server) func() {
	if n.filesOnTheWay > 0 {
		return nil
	}
	doors := slices.DeleteFunc(slices.Clone(n.hosts), func(s *server) bool { return !s.doorOnly })
	added := n.addDoor()
	if len(doors) >= 2 {
		n.removeDoor(doors[0])
		n.soon(fileTakes, doors[0].kill)
	}
	n.sendFile(n.hosts...)
	return added.start
}

func (w *world) addDoor() *server {
	id := domain.MachineID(len(w.machines) + 1)
	w.rearrange(func(l *domain.Layout) {
		l.Machines = append(l.Machines, id)
		l.Doors = append(l.Doors, id)
	})
	door := w.addMachine()
	door.release = w.hosts[0].release
	return door
}

// removeDoor leaves the door running, but it never starts again.
func (w *world) removeDoor(door *server) {
	isIt := func(id domain.MachineID) bool { return id == door.id }
	w.rearrange(func(l *domain.Layout) {
		l.Machines = slices.DeleteFunc(l.Machines, isIt)
		l.Doors = slices.DeleteFunc(l.Doors, isIt)
	})
	w.hosts = except(w.hosts, door)
	door.removed = true
}

// rearrange changes the operator's cluster file. No machine has the new one yet.
func (w *world) rearrange(change func(*domain.Layout)) {
	w.layout.Machines = slices.Clone(w.layout.Machines)
	w.layout.Doors = slices.Clone(w.layout.Doors)
	w.layout.Replicas = slices.Clone(w.layout.Replicas)
	w.layout.WitnessMoves = slices.Clone(w.layout.WitnessMoves)
	change(&w.layout)
	must(w.topology.Rearrange(w.layout))
}

// sendFile gives each machine the cluster file at a time of its own.
func (w *world) sendFile(hosts ...*server) {
	within := pick(w, 10*time.Millisecond, fileTakes)
	for _, host := range hosts {
		w.filesOnTheWay++
		w.soon(within, func() {
			w.filesOnTheWay--
			host.takeFile()
		})
	}
}

func (s *server) takeFile() {
	s.file = s.world.layout
	s.edition++
	for _, part := range s.parts {
		part.listed = !part.superseded()
	}
	if p := s.host.process; p != nil {
		p.whenAwake(p.followFile)
	}
}

// followFile closes the replicas that have left the machine, and opens those that have come or have stopped.
func (p *process) followFile() {
	if p.core == nil {
		return // it will, once it has opened
	}
	for _, part := range p.parts[1:] {
		if !part.listed && part.node() != nil { // one that is opening leaves when it has
			part.process.end()
		}
	}
	if p.followed != p.edition {
		must(p.topology.Rearrange(p.file))
		p.followed = p.edition
	}
	p.startParts()
}

// mendDisks empties those that are damaged, one at a time. If machines are shared, a fault of any one could otherwise be some shard's second.
func (w *world) mendDisks() {
	for _, s := range w.allDisks() {
		if s.corrupted && w.failure == nil {
			s.kill()
			s.spoilDisk(nil)
			s.corrupted = false
			s.start()
			w.awaitRecovery()
		}
	}
}
