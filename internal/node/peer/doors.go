package peer

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A machine that is only a door faces the terminals, and is the likeliest to be broken into. The others take its word for who
// its callers are, so its thief can act as any terminal. They take it for nothing else: not the version, the time, or an operator's call.
// It has no replica, so readLetters and takeReport already leave out all that it says in one's name, and Receive all that it relays.

// aDoorMaySend reports whether a message is one that serves a terminal, or tells a door whom to admit.
func aDoorMaySend(message Message) bool {
	switch m := message.(type) {
	case *Ask:
		return aTerminalMayMake(&m.Call)
	case *HistoryAsk:
		return aTerminalMayMake(&m.Call)
	case *Presence, *Watch, *ReceiptWanted, *Subscribe, *Check, *AdmissionQuery, *RevocationQuery:
		return true
	}
	return false
}

// aTerminalMayMake repeats the checks that a sound door has made, on which shards rely. Otherwise: a thief
// has a door's key; it sends an operator's request in a terminal's name, or legs that do not balance; a shard carries that out.
func aTerminalMayMake(c *call.Call) bool {
	return !c.Caller.Operator() && !c.Caller.WholeMember() && c.Check() == nil
}

func (d *Delivery) dropWhatNoDoorSends() {
	d.Letters = slices.DeleteFunc(d.Letters, func(l Letter) bool { return !aDoorMaySend(l.Message) })
}

// A DoorReport is what a machine says of its door, so that doors can share the terminals out.
type DoorReport struct {
	Open      bool // it would take more
	Full      bool // but not on new connections
	Drawbacks Drawbacks
	Work      uint32 // in calls a second
}

func (r *DoorReport) Fields(c *codec.Coder) {
	c.Bool(&r.Open)
	c.Bool(&r.Full)
	codec.Uint(c, &r.Drawbacks)
	codec.Uint(c, &r.Work)
}

// Drawbacks are a set of reasons to keep terminals from a door. The greater number is the worse.
type Drawbacks uint8

// The drawbacks.
const (
	Leading  Drawbacks = 1 << iota // its machine leads a shard
	Far                            // from most leaders
	Starved                        // it is much less fit than most doors
	Unwanted                       // there are machines that are only doors, and this is none
)

// SetDoor puts that in this machine's reports, from the next Tick.
func (m *Mesh) SetDoor(r DoorReport) {
	m.reporting.Lock()
	defer m.reporting.Unlock()
	m.own.Door = r
}

// DoorHealth returns the health of a machine's door, and what it says of itself.
func (m *Mesh) DoorHealth(id domain.MachineID) (Health, DoorReport) {
	h, report := m.health(id, m.clock.Now())
	return h, report.Door
}

// DistanceToLeaders returns the least round trip within which most shards' leaders are.
func (m *Mesh) DistanceToLeaders() time.Duration {
	var leading []domain.MachineID
	for shard := range domain.ShardID(m.topology.Shards()) {
		if id := m.topology.MachineOf(m.Leader(shard).Replica); id != 0 {
			leading = append(leading, id)
		}
	}
	return m.distanceToMost(leading)
}
