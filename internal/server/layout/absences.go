package layout

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// LookEvery is how often a replica looks at its shard's other seats.
const LookEvery = time.Second

// Absences counts the looks in a row at which each of a shard's seats was missed. The zero value has none.
//
// Invariant: a seat's absence grows by one look at a time, and only while its shard has a leader. Otherwise: a server is paused,
// or its shard is down, for an hour; it wakes, or leads, a moment before another; that one's replica is thrown away.
type Absences map[domain.Seat]int

// After returns the absences after a look that has missed some seats.
func (a Absences) After(missed []domain.Seat, led bool) Absences {
	next := Absences{}
	for _, seat := range missed {
		next[seat] = a[seat]
		if led {
			next[seat]++
		}
	}
	return next
}

// Lasted returns the servers whose seats have been missed at looks that span some time.
func (a Absences) Lasted(seats []domain.Seat, atLeast time.Duration) (servers []domain.MachineID) {
	for _, seat := range seats {
		if looks, missed := a[seat]; missed && time.Duration(max(looks-1, 0))*LookEvery >= atLeast {
			servers = append(servers, seat.Machine)
		}
	}
	return servers
}

// StartsWithin is how long a server that is heard may take to open a replica that has been moved to it, before that is missed.
const StartsWithin = time.Minute

// Starts has the looks of StartsWithin that each of a shard's replicas has left. One that has been seen to run has none, nor has a founder.
//
// Invariant (termination): a repair leaves the last one time to begin. Otherwise: disks are slow; the new replica takes longer
// to open than repair_after; it is moved on, and then back; it never runs.
type Starts map[domain.Seat]int

// After returns the starts after a look at a shard's replicas, and those of the seats that are down which it has missed.
func (s Starts) After(replicas, down []domain.Seat, heard func(domain.MachineID) bool) (next Starts, missed []domain.Seat) {
	next = Starts{}
	for _, seat := range replicas {
		left, known := s[seat]
		switch {
		case seat.Moves == 0 || !slices.Contains(down, seat):
			next[seat] = 0
		case known:
			next[seat] = max(left-1, 0)
		default:
			next[seat] = int(StartsWithin / LookEvery)
		}
	}
	return next, slices.DeleteFunc(slices.Clone(down), func(seat domain.Seat) bool { return next[seat] > 0 && heard(seat.Machine) })
}
