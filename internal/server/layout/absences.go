package layout

import (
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
