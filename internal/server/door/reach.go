package door

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Once a shard has been missing for lastResortAfter, every door that misses it too has stopped saying that it is open. So terminals
// are told of any that still does. Failing all doors, they are told of the shard's own servers, whose ports may be closed to them.
const lastResortAfter = 4 * time.Second

// findReach returns nil if no shard is missing. It also reports whether the fault may be this
// door's own: it does not hear some shard's servers, and most doors are not known to fare the same.
//
// Invariant (termination): a reach points nowhere only if what the other doors report, or what this one hears, shows that none does better.
func (l *Lookout) findReach(now time.Duration) (_ *pb.Reach, blame bool) {
	if l.mesh.Unlisted() > 0 { // so it serves no call
		reach := &pb.Reach{CutOff: true}
		for shard := range uint32(l.mesh.Growth().Shards) {
			reach.Missing = append(reach.Missing, shard)
		}
		return reach, true
	}
	unreached, before := l.router.Unreached(), l.unreachedAt
	l.unreachedAt = nil
	if len(unreached) == 0 {
		return nil, false
	}
	l.unreachedAt = map[domain.ShardID]time.Duration{}
	reach, others := new(pb.Reach), l.otherDoors()
	alike := slices.DeleteFunc(slices.Clone(others), func(id domain.MachineID) bool { return !l.mesh.Alive(id) })
	var instead, lastResort []domain.MachineID
	for _, shard := range unreached {
		better, deaf := l.mayReach(shard, others)
		blame = blame || deaf
		alike = slices.DeleteFunc(alike, func(id domain.MachineID) bool { return slices.Contains(better, id) })
		l.unreachedAt[shard] = cmp.Or(before[shard], now)
		if now-l.unreachedAt[shard] >= missingAfter {
			reach.Missing = append(reach.Missing, uint32(shard))
			instead = append(instead, better...)
		}
		if now-l.unreachedAt[shard] < lastResortAfter {
			continue
		}
		open := slices.DeleteFunc(slices.Clone(others), func(id domain.MachineID) bool { return !l.isOpen(id) })
		instead = append(instead, open...)
		if deaf && len(open) == 0 && !slices.ContainsFunc(better, l.mesh.Alive) && l.mayLead(shard, l.silentOf(shard)) {
			lastResort = append(lastResort, l.silentOf(shard)...)
		}
	}
	blame = blame && (len(alike) == 0 || 2*len(alike) < len(others))
	switch {
	case len(reach.Missing) == 0:
		return nil, blame
	case blame && len(reach.Missing) == l.door.Topology.Shards():
		reach.CutOff = true
	default:
		reach.Instead = l.addressesOf(instead, lastResort)
	}
	return reach, blame
}

// otherDoors returns the other machines that terminals are to use: those that are only doors or, if none of those is heard, the rest.
func (l *Lookout) otherDoors() []domain.MachineID {
	t := l.door.Topology
	doorOnly := slices.ContainsFunc(t.Machines(), func(id domain.MachineID) bool { return t.DoorOnly(id) && l.mesh.Alive(id) })
	return slices.DeleteFunc(slices.Clone(t.Machines()), func(id domain.MachineID) bool { return id == l.door.Server || t.DoorOnly(id) != doorOnly })
}

// mayReach returns those of some doors that may reach a shard which this one does not, and whether this one is deaf to most of its machines.
// Those would pass its packets on. So if most of them hear it directly, a door of which it knows nothing does no better.
func (l *Lookout) mayReach(shard domain.ShardID, doors []domain.MachineID) (_ []domain.MachineID, deaf bool) {
	machines, silent := l.door.Topology.MachinesOf(shard), l.silentOf(shard)
	deaf = 2*len(silent) > len(machines)
	if deaf && !l.mayLead(shard, silent) {
		return nil, deaf
	}
	ways := slices.Clone(silent) // and whatever may relay to them
	for _, id := range l.door.Topology.Holders() {
		if deaf && !l.mesh.Alive(id) || l.hearsAny(id, silent) {
			ways = append(ways, id)
		}
	}
	// A try at the wrong door costs a terminal seconds, so it is spared guesses if the shard's own machines are doors.
	distant := slices.DeleteFunc(slices.Clone(machines), func(id domain.MachineID) bool { return id == l.door.Server || l.mesh.Hears(id, l.door.Server) })
	guess := 2*len(distant) > len(machines) && !slices.Contains(doors, distant[0])
	return slices.DeleteFunc(slices.Clone(doors), func(id domain.MachineID) bool {
		if !l.mesh.Alive(id) {
			return !guess && !(deaf && slices.Contains(silent, id))
		}
		return !l.hearsAny(id, ways)
	}), deaf
}

func (l *Lookout) isOpen(id domain.MachineID) bool {
	health, report := l.mesh.DoorHealth(id)
	return health.Alive && report.Open
}

func (l *Lookout) silentOf(shard domain.ShardID) []domain.MachineID {
	return slices.DeleteFunc(slices.Clone(l.door.Topology.MachinesOf(shard)), l.mesh.Alive)
}

// hearsAny goes by a machine's last report.
func (l *Lookout) hearsAny(id domain.MachineID, others []domain.MachineID) bool {
	return slices.ContainsFunc(others, func(other domain.MachineID) bool { return l.mesh.Hears(id, other) })
}

// mayLead reports whether a majority of a shard's machines, which this one does not hear, may have a leader among them.
// A bare majority needs one more replica, or most witnesses. Those that this machine hears have said whom they hear.
func (l *Lookout) mayLead(shard domain.ShardID, silent []domain.MachineID) bool {
	helpers := func(machines []domain.MachineID) (n int) {
		for _, id := range machines {
			if !l.mesh.Alive(id) || l.hearsAny(id, silent) {
				n++
			}
		}
		return n
	}
	replicas, witnesses := l.door.Topology.MachinesOf(shard), l.door.Topology.Witnesses(shard)
	return len(witnesses) == 0 || helpers(replicas) >= min(len(replicas)/2+2, len(replicas)) || 2*helpers(witnesses) > len(witnesses)
}

// addressesOf returns those of some doors. Behind a balancer, one may be this door's own. Otherwise it adds
// those of some servers behind the doors, which take terminals while they hear no door.
func (l *Lookout) addressesOf(doors, holders []domain.MachineID) []string {
	d := l.door
	addresses := appendAddresses(nil, d.Addresses(false), doors)
	if d.Topology.DoorOnly(d.Server) && !d.isAmong(addresses) {
		return appendAddresses(addresses, d.Addresses(true), holders)
	}
	return addresses
}

// appendAddresses adds each once.
func appendAddresses(addresses, all []string, machines []domain.MachineID) []string {
	for _, id := range machines {
		if int(id) <= len(all) && !slices.Contains(addresses, all[id-1]) {
			addresses = append(addresses, all[id-1])
		}
	}
	return addresses
}

func (d *Door) isAmong(addresses []string) bool {
	all := d.Addresses(false)
	return int(d.Server) <= len(all) && slices.Contains(addresses, all[d.Server-1])
}
