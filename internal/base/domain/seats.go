package domain

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A Seat is one replica's or witness's place in its shard.
type Seat struct {
	Machine MachineID `json:"machine"`
	// Moves rises whenever the seat changes hands. It is 0 for a founder.
	Moves uint32 `json:"moves"`
}

func (s *Seat) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Machine)
	codec.Uint(c, &s.Moves)
}

// Seats say who votes in a shard, by rank. The zero value says nothing, and any others follow it.
//
// Invariant (durability): whoever has acted on some seats never acts on earlier ones.
// Otherwise: two replicas go back to having no witnesses; they confirm an entry; a rejoiner takes the witnesses' word that there is none such.
type Seats struct {
	Shard     ShardID `json:"shard"`
	Replicas  []Seat  `json:"replicas"`
	Witnesses []Seat  `json:"witnesses"`
}

func (s *Seats) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Shard)
	codec.Slice(c, &s.Replicas)
	codec.Slice(c, &s.Witnesses)
}

// Follows reports whether these are the earlier seats, or what moves have made of them.
func (s Seats) Follows(earlier Seats) bool {
	return seatsFollow(s.Replicas, earlier.Replicas) && seatsFollow(s.Witnesses, earlier.Witnesses)
}

func seatsFollow(now, was []Seat) bool {
	return len(was) == 0 || slices.EqualFunc(now, was, func(now, was Seat) bool { return now == was || now.Moves > was.Moves })
}

// Supersedes is Follows, but false for the same seats.
func (s Seats) Supersedes(earlier Seats) bool { return s.Follows(earlier) && !earlier.Follows(s) }

// Moved reports whether any seat has changed hands, or been added.
func (s Seats) Moved() bool {
	return slices.ContainsFunc(slices.Concat(s.Replicas, s.Witnesses), func(seat Seat) bool { return seat.Moves > 0 })
}

// Has reports whether a machine has one of the seats.
func (s Seats) Has(id MachineID) bool {
	return slices.ContainsFunc(slices.Concat(s.Replicas, s.Witnesses), func(seat Seat) bool { return seat.Machine == id })
}

// WitnessMachines lists the witnesses as Topology.Witnesses does.
func (s Seats) WitnessMachines() (machines []MachineID) {
	for _, seat := range s.Witnesses {
		machines = append(machines, seat.Machine)
	}
	return machines
}

// Seats returns a listed shard's.
func (t *Topology) Seats(shard ShardID) Seats {
	p, seats := t.places.Load(), Seats{Shard: shard}
	for _, id := range p.replicas[shard] {
		seats.Replicas = append(seats.Replicas, Seat{p.machineOf[id-1], p.moves[id]})
	}
	for _, id := range p.witnesses[shard] {
		duties := p.machine(id).duties
		duty := duties[slices.IndexFunc(duties, func(d Duty) bool { return d.Shard == shard })]
		seats.Witnesses = append(seats.Witnesses, Seat{id, duty.Move})
	}
	return seats
}
