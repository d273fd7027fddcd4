package domain

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Layout says which machines there are, and what each holds.
type Layout struct {
	Machines []MachineID
	// Doors are those of the machines that may never hold anything, and are believed only about their own callers.
	Doors    []MachineID
	Replicas []Place // by replica - 1
	// ReplicaMoves says how often replicas have been moved.
	ReplicaMoves map[ReplicaID]uint32
	// Witnesses has, by shard, the machines that witnessed it when it was founded. It may end early, and a shard may have none.
	Witnesses    [][]MachineID
	WitnessMoves []WitnessMove // all since then, in order
	// Founded is how many shards the cluster began with, or 0 if that is all of them. The last Unborn may not have been born yet.
	Founded, Unborn int
	Home            Home
}

// Far is the round trip from which it is worth some trouble to keep a payment's messages within one site.
const Far = 3 * time.Millisecond

// Home says where leaders should gather. Its zero value says nowhere.
type Home struct {
	// Order has machines, the best first. Each shard prefers whichever of its own comes earliest.
	Order []MachineID
	// From is how far apart a shard's replicas must be for that to matter.
	From time.Duration
}

// A Place is a replica's shard and machine.
type Place struct {
	Shard   ShardID
	Machine MachineID
}

// A WitnessMove has one machine take over from another as a shard's witness. A shard that was founded with none gets them all at once, From 0.
type WitnessMove struct {
	Shard    ShardID
	From, To MachineID
}

// A Duty is a machine's place among a shard's witnesses.
type Duty struct {
	Shard ShardID
	// Move numbers the shard's WitnessMove that brought it here, from 1. It is 0 for a founding witness.
	Move uint32
}

// OneEach returns the layout in which machine i+1 holds only replica i+1, of shardOf[i]. The next
// shard's machines witness a shard, unless it is the only one or has only one replica.
func OneEach(shardOf []ShardID) (l Layout) {
	var machinesOf [][]MachineID
	for i, shard := range shardOf {
		l.Machines = append(l.Machines, MachineID(i+1))
		l.Replicas = append(l.Replicas, Place{shard, MachineID(i + 1)})
		for int(shard) >= len(machinesOf) {
			machinesOf = append(machinesOf, nil)
		}
		machinesOf[shard] = append(machinesOf[shard], MachineID(i+1))
	}
	l.Witnesses = make([][]MachineID, len(machinesOf))
	for shard, own := range machinesOf {
		if len(machinesOf) > 1 && len(own) > 1 {
			l.Witnesses[shard] = machinesOf[(shard+1)%len(machinesOf)]
		}
	}
	return l
}

// places is a Layout that has been checked and indexed. It never changes.
type places struct {
	edition           uint64
	machines, holders []MachineID
	machineOf         []MachineID // by replica - 1
	shardOf           []ShardID   // likewise
	on                []holdings  // by machine
	moves             map[ReplicaID]uint32
	// These are by shard.
	machinesOf, founding, witnesses [][]MachineID
	replicas                        [][]ReplicaID
	preferred                       [][]ReplicaID

	home Home
	born Sharding // at least
}

type holdings struct {
	listed   bool
	doorOnly bool
	replicas []ReplicaID
	mates    []MachineID
	duties   []Duty
}

func (p *places) machine(id MachineID) *holdings {
	if int(id) >= len(p.on) {
		return &p.on[0] // which no machine has
	}
	return &p.on[id]
}

func (l Layout) index() (*places, error) {
	if len(l.Machines) == 0 || len(l.Replicas) == 0 {
		return nil, errors.New("a cluster needs a machine and a replica")
	}
	p := &places{machines: slices.Sorted(slices.Values(l.Machines)), on: make([]holdings, int(slices.Max(l.Machines))+1)}
	for _, id := range p.machines {
		if id == 0 || p.on[id].listed {
			return nil, fmt.Errorf("machine %d: machines are numbered from 1, and each is listed once", id)
		}
		p.on[id].listed = true
		p.on[id].doorOnly = slices.Contains(l.Doors, id)
	}
	if err := p.placeReplicas(l.Replicas); err != nil {
		return nil, err
	}
	p.moves = maps.Clone(l.ReplicaMoves)
	p.prefer(l)
	p.born = Sharding{cmp.Or(l.Founded, len(p.replicas)), len(p.replicas) - l.Unborn}
	if err := p.checkGrowth(); err != nil {
		return nil, err
	}
	return p, p.placeWitnesses(l)
}

func (p *places) checkGrowth() error {
	if p.born.Founded < 1 || p.born.Count < p.born.Founded || p.born.Count > len(p.replicas) {
		return fmt.Errorf("of %d shards, %d cannot be founders and %d unborn", len(p.replicas), p.born.Founded, len(p.replicas)-p.born.Count)
	}
	for i := 1; i < len(p.shardOf); i++ {
		if before := p.shardOf[i-1]; int(before) >= p.born.Founded && p.shardOf[i] < before {
			return fmt.Errorf("replica %d is of shard %d, and so must come before those of shard %d, which was added later", i+1, p.shardOf[i], before)
		}
	}
	return nil
}

func (p *places) prefer(l Layout) {
	p.home = l.Home
	p.preferred = make([][]ReplicaID, len(p.machinesOf))
	for i, place := range l.Replicas {
		p.preferred[place.Shard] = append(p.preferred[place.Shard], ReplicaID(i+1))
	}
	rank := func(id ReplicaID) uint { return uint(slices.Index(l.Home.Order, p.machineOf[id-1])) } // the unlisted come last
	for _, replicas := range p.preferred {
		slices.SortStableFunc(replicas, func(a, b ReplicaID) int { return cmp.Compare(rank(a), rank(b)) })
	}
}

// Preferred returns a shard's replicas in the order in which they should lead, or nil if it does not matter at a distance between them.
func (t *Topology) Preferred(shard ShardID, distance time.Duration) []ReplicaID {
	if p := t.places.Load(); len(p.home.Order) > 0 && distance >= p.home.From {
		return p.preferred[shard]
	}
	return nil
}

func (p *places) placeReplicas(replicas []Place) error {
	for i, place := range replicas {
		for int(place.Shard) >= len(p.machinesOf) {
			p.machinesOf = append(p.machinesOf, nil)
			p.replicas = append(p.replicas, nil)
		}
		on := p.machine(place.Machine)
		switch {
		case !on.listed:
			return fmt.Errorf("replica %d is on machine %d, which is not listed", i+1, place.Machine)
		case slices.Contains(p.machinesOf[place.Shard], place.Machine):
			return fmt.Errorf("machine %d has two replicas of shard %d, and would take both with it: put replica %d on another", place.Machine, place.Shard, i+1)
		}
		on.replicas = append(on.replicas, ReplicaID(i+1))
		p.machineOf = append(p.machineOf, place.Machine)
		p.shardOf = append(p.shardOf, place.Shard)
		p.replicas[place.Shard] = append(p.replicas[place.Shard], ReplicaID(i+1))
		p.machinesOf[place.Shard] = append(p.machinesOf[place.Shard], place.Machine)
	}
	for _, id := range p.machines {
		on := &p.on[id]
		for _, replica := range on.replicas {
			on.mates = append(on.mates, p.machinesOf[replicas[replica-1].Shard]...)
		}
		slices.Sort(on.mates)
		on.mates = slices.Clip(slices.Compact(on.mates))
		if len(on.replicas) > 0 {
			p.holders = append(p.holders, id)
		}
	}
	return nil
}

func (p *places) placeWitnesses(l Layout) error {
	shards := len(p.machinesOf)
	if len(l.Witnesses) > shards {
		return fmt.Errorf("shard %d has witnesses and no replica", len(l.Witnesses)-1)
	}
	p.founding = make([][]MachineID, shards)
	p.witnesses = make([][]MachineID, shards)
	for shard, founding := range l.Witnesses {
		if len(founding) > 0 {
			p.founding[shard] = slices.Clone(founding)
			p.witnesses[shard] = slices.Clone(founding)
		}
	}
	moves, broughtBy := make([]uint32, shards), map[Place]uint32{}
	for _, move := range l.WitnessMoves {
		if int(move.Shard) < shards && p.witnesses[move.Shard] == nil { // any place that stays empty is refused below
			p.witnesses[move.Shard] = make([]MachineID, len(p.machinesOf[move.Shard]))
		}
		if int(move.Shard) >= shards || !slices.Contains(p.witnesses[move.Shard], move.From) {
			return fmt.Errorf("machine %d is no witness of shard %d, so none can move from it", move.From, move.Shard)
		}
		witnesses := p.witnesses[move.Shard]
		witnesses[slices.Index(witnesses, move.From)] = move.To
		moves[move.Shard]++
		broughtBy[Place{move.Shard, move.To}] = moves[move.Shard]
	}
	for i, witnesses := range p.witnesses {
		shard := ShardID(i)
		for rank, id := range witnesses {
			switch {
			case !p.machine(id).listed:
				return fmt.Errorf("shard %d is witnessed by machine %d, which is not listed", shard, id)
			case slices.Index(witnesses, id) != rank:
				return fmt.Errorf("machine %d witnesses shard %d twice", id, shard)
			case slices.Contains(p.machinesOf[shard], id):
				return fmt.Errorf("machine %d has both a replica and a witness of shard %d, and would take both with it: put one on another", id, shard)
			}
			p.on[id].duties = append(p.on[id].duties, Duty{shard, broughtBy[Place{shard, id}]})
		}
	}
	return nil
}
