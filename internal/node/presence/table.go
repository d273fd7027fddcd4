// Package presence knows where terminals listen. Each door has an Announcer, and each machine with
// replicas has one Table for all its leaders, whether or not it has any now. So an election sends nothing.
//
// A terminal that is nowhere is sent nothing, so dead ones cost no traffic. Being wrong can only delay a payment or abort it.
package presence

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// MaxDoors bounds the copies of what a terminal is sent, at however many doors it listens.
const MaxDoors = 3

// filedAtOnce bounds how long a report keeps leaders from the table.
const filedAtOnce = 1024

// A Table is what the doors have told one machine. It is safe for concurrent use, and its zero value is empty.
type Table struct {
	mu sync.RWMutex
	// A terminal's latest places. It is sent everything at each, since a leader
	// cannot tell which is true. Otherwise: door A is cut off; a voter moves to B;
	// A comes back, and reports a connection that it does not know to be dead.
	latest map[domain.TerminalID][MaxDoors]place
	// The rest, newest first: at most one for each door. Otherwise: a voter listens at A; three more of its processes
	// come and go; it is nowhere. A terminal that has had any stays here until it is nowhere. See Crowded.
	older map[domain.TerminalID][]place
	// Each list is replaced and never changed, so that it can be read without the lock.
	stands map[domain.MemberID][]Stand
	doors  []doorState // by id

	previewsAt  map[domain.TerminalID]domain.MachineID // the door at which each last asked for previews
	anyPreviews atomic.Bool
}

// A Stand is a gateway that listens for its member at a door.
type Stand struct {
	Gateway domain.TerminalID
	Door    domain.MachineID
}

type doorState struct {
	era     uint16 // ends when it reports afresh, which voids its places without a search
	doubted bool   // some of its news may have been lost
}

type place struct {
	door domain.MachineID
	era  uint16
}

// Note takes in what a door says.
func (t *Table) Note(door domain.MachineID, m *peer.Presence) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.state(door)
	if m.Afresh {
		*state = doorState{era: state.era + 1}
		maps.DeleteFunc(t.previewsAt, func(_ domain.TerminalID, at domain.MachineID) bool { return at == door })
		for member := range t.stands {
			t.strike(member, func(s Stand) bool { return s.Door == door })
		}
	}
	for _, terminal := range m.Departed {
		t.move(terminal, door, false)
	}
	for i, terminal := range m.Arrived {
		t.move(terminal, door, true)
		if i%filedAtOnce == filedAtOnce-1 { // A leader that misses one of the rest is shown this news afterwards.
			t.mu.Unlock()
			t.mu.Lock()
		}
	}
	for _, gateway := range m.ForMembers {
		t.stands[gateway.Member()] = append(slices.Clip(t.stands[gateway.Member()]), Stand{gateway, door})
	}
	for _, terminal := range m.Previews {
		t.previewsAt[terminal] = door
	}
	t.anyPreviews.Store(len(t.previewsAt) > 0)
}

func (t *Table) state(door domain.MachineID) *doorState {
	if t.latest == nil {
		t.latest = map[domain.TerminalID][MaxDoors]place{}
		t.older = map[domain.TerminalID][]place{}
		t.previewsAt = map[domain.TerminalID]domain.MachineID{}
		t.stands = map[domain.MemberID][]Stand{}
	}
	for len(t.doors) <= int(door) {
		t.doors = append(t.doors, doorState{})
	}
	return &t.doors[door]
}

func (t *Table) strike(member domain.MemberID, gone func(Stand) bool) {
	if stands := t.stands[member]; slices.ContainsFunc(stands, gone) {
		t.stands[member] = slices.DeleteFunc(slices.Clone(stands), gone)
	}
}

// move records that a terminal is now at a door, or is not.
func (t *Table) move(terminal domain.TerminalID, door domain.MachineID, here bool) {
	t.strike(terminal.Member(), func(s Stand) bool { return s == Stand{terminal, door} })
	if t.previewsAt[terminal] == door {
		delete(t.previewsAt, terminal)
	}
	var places [MaxDoors]place
	kept := places[:0]
	if here {
		kept = append(kept, place{door, t.doors[door].era})
	}
	latest := t.latest[terminal]
	older, crowded := t.older[terminal]
	for _, some := range [][]place{latest[:], older} {
		for _, old := range some {
			if old.door != door && t.current(old) {
				kept = append(kept, old)
			}
		}
	}
	if len(kept) == 0 {
		delete(t.latest, terminal)
		delete(t.older, terminal)
		return
	}
	t.latest[terminal] = places
	if crowded || len(kept) > MaxDoors {
		t.older[terminal] = slices.Clone(kept[min(len(kept), MaxDoors):])
	}
}

func (t *Table) current(at place) bool { return at.door != 0 && at.era == t.doors[at.door].era }

// Doors appends up to MaxDoors doors at which a terminal seems to be. Silent ones come last, but count: they may only be slow.
func (t *Table) Doors(doors []domain.MachineID, terminal domain.TerminalID, alive func(domain.MachineID) bool) []domain.MachineID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	latest, older, first := t.latest[terminal], t.older[terminal], len(doors)
	var silent []domain.MachineID
	for _, some := range [][]place{latest[:], older} {
		for _, at := range some {
			switch {
			case !t.current(at):
			case len(older) > 0 && !alive(at.door):
				silent = append(silent, at.door)
			default:
				doors = append(doors, at.door)
			}
		}
	}
	doors = append(doors, silent...)
	return doors[:min(len(doors), first+MaxDoors)]
}

// AnyPreviews reports whether any terminal wants previews. It takes no lock.
func (t *Table) AnyPreviews() bool { return t.anyPreviews.Load() }

// PreviewsAt returns the door at which a terminal wants previews, or 0.
func (t *Table) PreviewsAt(terminal domain.TerminalID) domain.MachineID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.previewsAt[terminal]
}

// Crowded reports whether a terminal has had more doors than are used. When one of them goes, what was sent may have missed the rest.
func (t *Table) Crowded(terminal domain.TerminalID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	_, crowded := t.older[terminal]
	return crowded
}

// CrowdedAt returns, in order, the crowded terminals that pass a test, and are at any of some doors or were when it last reported afresh.
func (t *Table) CrowdedAt(doors []domain.MachineID, such func(domain.TerminalID) bool) (terminals []domain.TerminalID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	among := func(at place) bool { return slices.Contains(doors, at.door) }
	for terminal, older := range t.older {
		if !such(terminal) {
			continue
		}
		if latest := t.latest[terminal]; slices.ContainsFunc(latest[:], among) || slices.ContainsFunc(older, among) {
			terminals = append(terminals, terminal)
		}
	}
	slices.Sort(terminals)
	return terminals
}

// Stands returns where a member's gateways listen for it. The caller must not change the slice.
func (t *Table) Stands(member domain.MemberID) []Stand {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.stands[member]
}

// Members returns, in order, the members that any gateway has listened for.
func (t *Table) Members() []domain.MemberID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Sorted(maps.Keys(t.stands))
}

// Era changes whenever a door reports afresh, as it does after a restart.
func (t *Table) Era(door domain.MachineID) uint16 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if int(door) >= len(t.doors) {
		return 0
	}
	return t.doors[door].era
}

// Doubt notes that some of a door's news may have been lost. What it said before is still used.
func (t *Table) Doubt(door domain.MachineID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state(door).doubted = true
}

// Doubted returns the doors that have not reported afresh since they were doubted.
func (t *Table) Doubted() (doors []domain.MachineID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for door, state := range t.doors {
		if state.doubted {
			doors = append(doors, domain.MachineID(door))
		}
	}
	return doors
}
