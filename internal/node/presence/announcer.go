package presence

import (
	"maps"
	"slices"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// An Announcer tells the machines' tables who listens at one door. It is safe for concurrent use, and its zero value knows of nobody.
type Announcer struct {
	mu      sync.Mutex
	present map[domain.TerminalID]domain.Listening
	moved   []domain.TerminalID // in order of time, since every machine was last told
	told    []progress          // by machine
}

type progress struct {
	moves  int // how many of them it has been sent
	afresh bool
}

// Arrive says that a terminal listens here. Saying so again, as a new stream does, brings its open invitations again.
func (a *Announcer) Arrive(terminal domain.TerminalID, how domain.Listening) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.present == nil {
		a.present = map[domain.TerminalID]domain.Listening{}
	}
	a.present[terminal] = how
	a.moved = append(a.moved, terminal)
}

// Depart says that it no longer does.
func (a *Announcer) Depart(terminal domain.TerminalID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.present, terminal)
	a.moved = append(a.moved, terminal)
}

// Retell makes a machine's next news a whole report.
func (a *Announcer) Retell(machine domain.MachineID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progressOf(machine).afresh = true
}

func (a *Announcer) progressOf(machine domain.MachineID) *progress {
	for len(a.told) <= int(machine) {
		a.told = append(a.told, progress{afresh: true})
	}
	return &a.told[machine]
}

// Tell sends those of some machines that pass a test what they have yet to hear.
func (a *Announcer) Tell(machines []domain.MachineID, such func(domain.MachineID) bool, send func(domain.MachineID, peer.Message)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tell(machines, such, send)
}

// TellAll is Tell for every machine that has a table. Any other is due a whole report when it next has one.
// It must be called from time to time, since only it frees memory.
func (a *Announcer) TellAll(machines []domain.MachineID, send func(domain.MachineID, peer.Message)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tell(machines, func(domain.MachineID) bool { return true }, send)
	a.moved = nil
	for i := range a.told {
		a.told[i] = progress{afresh: true}
	}
	for _, machine := range machines {
		a.told[machine].afresh = false
	}
}

func (a *Announcer) tell(machines []domain.MachineID, such func(domain.MachineID) bool, send func(domain.MachineID, peer.Message)) {
	var made map[progress]*peer.Presence // most machines are due the same news
	for _, machine := range machines {
		from, upToDate := a.progressOf(machine), progress{moves: len(a.moved)}
		if *from == upToDate || !such(machine) {
			continue
		}
		if from.afresh {
			from.moves = 0
		}
		if made == nil {
			made = map[progress]*peer.Presence{}
		}
		if made[*from] == nil {
			made[*from] = a.news(*from)
		}
		send(machine, made[*from])
		*from = upToDate
	}
}

func (a *Announcer) news(since progress) *peer.Presence {
	terminals := slices.Values(a.moved[since.moves:])
	if since.afresh {
		terminals = maps.Keys(a.present)
	}
	m := &peer.Presence{Afresh: since.afresh}
	for _, terminal := range slices.Compact(slices.Sorted(terminals)) {
		how, here := a.present[terminal]
		if here {
			m.Arrived = append(m.Arrived, terminal)
		} else {
			m.Departed = append(m.Departed, terminal)
		}
		if how.Previews {
			m.Previews = append(m.Previews, terminal)
		}
		if how.ForMember {
			m.ForMembers = append(m.ForMembers, terminal)
		}
	}
	return m
}
