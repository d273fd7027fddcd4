package domain

import (
	"errors"
	"hash/fnv"
	"slices"
	"sync/atomic"
)

// Buckets is how many buckets keys hash to. It never changes.
const Buckets = 4096

// A Topology says which shard owns a key, and on which machines a shard's replicas and witnesses are.
// Only the machines can change. It is safe for concurrent use, and callers must not change the slices that it returns.
type Topology struct {
	// Keys hash to buckets, and only this table knows of shards, so that buckets can be moved one day.
	buckets  [Buckets]ShardID
	shardOf  []ShardID     // by replica - 1
	replicas [][]ReplicaID // by shard
	places   atomic.Pointer[places]
}

// TopologyOf checks a layout, and deals the buckets out evenly.
func TopologyOf(layout Layout) (*Topology, error) {
	p, err := layout.index()
	if err != nil {
		return nil, err
	}
	t := &Topology{replicas: make([][]ReplicaID, len(p.machinesOf))}
	t.places.Store(p)
	for i, place := range layout.Replicas {
		t.shardOf = append(t.shardOf, place.Shard)
		t.replicas[place.Shard] = append(t.replicas[place.Shard], ReplicaID(i+1))
	}
	for i := range t.buckets {
		t.buckets[i] = ShardID(i % len(t.replicas))
	}
	return t, nil
}

// NewTopology returns the topology of OneEach. It panics if there is no replica.
func NewTopology(shardOf []ShardID) *Topology {
	t, err := TopologyOf(OneEach(shardOf))
	if err != nil {
		panic(err)
	}
	return t
}

// Rearrange takes a layout in which machines have come or gone, or replicas and witnesses have moved. Only one goroutine may call it.
func (t *Topology) Rearrange(layout Layout) error {
	p, err := layout.index()
	old := t.places.Load()
	switch {
	case err != nil:
		return err
	case !slices.EqualFunc(layout.Replicas, t.shardOf, func(place Place, shard ShardID) bool { return place.Shard == shard }):
		return errors.New("replicas cannot be added, removed or given to another shard")
	case !slices.EqualFunc(p.founding, old.founding, slices.Equal):
		return errors.New("a shard's witnesses can change only by moves")
	}
	p.edition = old.edition + 1
	t.places.Store(p)
	return nil
}

// Edition counts the calls of Rearrange.
func (t *Topology) Edition() uint64 { return t.places.Load().edition }

// Shards returns the number of shards.
func (t *Topology) Shards() int { return len(t.replicas) }

// ReplicaCount returns the number of replicas of all shards.
func (t *Topology) ReplicaCount() int { return len(t.shardOf) }

// Replicas returns a shard's replicas in order.
func (t *Topology) Replicas(shard ShardID) []ReplicaID { return t.replicas[shard] }

// ShardOf returns the shard of a replica.
func (t *Topology) ShardOf(id ReplicaID) ShardID { return t.shardOf[id-1] }

// Machines returns all machines in order. Their numbers may have gaps.
func (t *Topology) Machines() []MachineID { return t.places.Load().machines }

// LastMachine returns the highest number that a machine has.
func (t *Topology) LastMachine() MachineID { return MachineID(len(t.places.Load().on) - 1) }

// HasMachine reports whether a machine is in the cluster.
func (t *Topology) HasMachine(id MachineID) bool { return t.places.Load().machine(id).listed }

// DoorOnly reports whether a machine is one of the layout's Doors.
func (t *Topology) DoorOnly(id MachineID) bool { return t.places.Load().machine(id).doorOnly }

// Holders returns the machines that hold replicas, in order.
func (t *Topology) Holders() []MachineID { return t.places.Load().holders }

// MachineOf returns the machine that holds a replica, or 0 if there is no such replica.
func (t *Topology) MachineOf(id ReplicaID) MachineID {
	if p := t.places.Load(); id != 0 && int(id) <= len(p.machineOf) {
		return p.machineOf[id-1]
	}
	return 0
}

// MachinesOf returns the machine of each of a shard's Replicas.
func (t *Topology) MachinesOf(shard ShardID) []MachineID { return t.places.Load().machinesOf[shard] }

// ReplicasOn returns the replicas that a machine holds, in order.
func (t *Topology) ReplicasOn(id MachineID) []ReplicaID { return t.places.Load().machine(id).replicas }

// ReplicaOn returns a machine's replica of a shard, or 0.
func (t *Topology) ReplicaOn(id MachineID, shard ShardID) ReplicaID {
	if rank := slices.Index(t.MachinesOf(shard), id); rank >= 0 {
		return t.replicas[shard][rank]
	}
	return 0
}

// Mates returns the machines that hold replicas of a machine's shards, itself among them.
func (t *Topology) Mates(id MachineID) []MachineID { return t.places.Load().machine(id).mates }

// Witnesses returns the machines that now witness a shard. One that has replaced another has its place in the list.
func (t *Topology) Witnesses(shard ShardID) []MachineID { return t.places.Load().witnesses[shard] }

// FoundingWitnesses is Witnesses before any move. It never changes.
func (t *Topology) FoundingWitnesses(shard ShardID) []MachineID {
	return t.places.Load().founding[shard]
}

// ChosenWitnesses is FoundingWitnesses, but returns nil if they are those that OneEach would choose.
func (t *Topology) ChosenWitnesses(shard ShardID) []MachineID {
	founding, next := t.FoundingWitnesses(shard), t.replicas[(int(shard)+1)%t.Shards()]
	if slices.EqualFunc(founding, next, func(m MachineID, r ReplicaID) bool { return m == MachineID(r) }) {
		return nil
	}
	return founding
}

// Witnessed returns the shards that a machine witnesses, in order.
func (t *Topology) Witnessed(id MachineID) (shards []ShardID) {
	for _, duty := range t.Duties(id) {
		shards = append(shards, duty.Shard)
	}
	return shards
}

// Duties is Witnessed, with how the machine came by each.
func (t *Topology) Duties(id MachineID) []Duty { return t.places.Load().machine(id).duties }

// CutOff reports whether one that reaches only these machines lacks a majority of the Holders.
// Other machines do not count, so adding doors changes nobody's lease.
func (t *Topology) CutOff(reaches func(MachineID) bool) bool {
	holders, reached := t.Holders(), 0
	for _, id := range holders {
		if reaches(id) {
			reached++
		}
	}
	return 2*reached <= len(holders)
}

// ShardOfAccount returns the shard that owns an account.
func (t *Topology) ShardOfAccount(id AccountID) ShardID { return t.buckets[bucket(uint64(id))] }

// ShardOfResource returns the shard that leases a resource. An account's lease
// lives with its money.
func (t *Topology) ShardOfResource(r Resource) ShardID {
	if r.Account != 0 {
		return t.ShardOfAccount(r.Account)
	}
	h := fnv.New64a()
	h.Write(r.AppendKey(nil))
	return t.buckets[bucket(h.Sum64())]
}

// bucket scatters keys with SplitMix64's finaliser. It is part of the data format.
func bucket(key uint64) uint64 {
	key = (key ^ key>>30) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>27) * 0x94d049bb133111eb
	return (key ^ key>>31) % Buckets
}

// Unreplicated returns the topology of so many shards with one replica each. It is enough to find the shard of any key.
func Unreplicated(shards int) *Topology {
	ids := make([]ShardID, shards)
	for i := range ids {
		ids[i] = ShardID(i)
	}
	return NewTopology(ids)
}
