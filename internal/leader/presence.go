package leader

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/commit"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/peer"
	"github.com/tollgate-clearing/tollgate/internal/timers"
)

const (
	// maxReinvited bounds the invitations that one arrival brings, newest first.
	maxReinvited = 8192
	// restEach is how long each of them puts off the next that an arrival brings.
	// Otherwise a voter could keep a leader busy by connecting again and again.
	restEach = 100 * time.Microsecond
)

// presence is where terminals listen. A terminal that is nowhere is sent
// nothing, so dead ones cost no traffic. Being wrong can only delay a payment or abort it.
type presence struct {
	// A terminal's latest places, newest first. It may still seem to be at a
	// door that it has left, or really be at several.
	places map[domain.TerminalID][3]place
	// A door's era ends when it reports afresh. That voids its places without a search.
	eras []uint16 // by server
	// divided are the terminals that seem to be at two live doors, and alive the doors that were when last looked at.
	divided map[domain.TerminalID]bool
	alive   []bool // by server

	resting map[domain.TerminalID]*rest
	rests   timers.Queue[*rest]
}

// A rest follows a voter's being invited again.
type rest struct {
	timers.Timer
	voter domain.TerminalID
	moved bool // meanwhile, so it is invited again at the end
}

type place struct {
	door domain.ServerID
	era  uint16
}

func (p *presence) init(servers int) {
	p.places, p.eras = map[domain.TerminalID][3]place{}, make([]uint16, servers+1)
	p.divided, p.alive = map[domain.TerminalID]bool{}, make([]bool, servers+1)
	p.resting = map[domain.TerminalID]*rest{}
}

// move records that a terminal is now at a door, or is not.
func (p *presence) move(terminal domain.TerminalID, door domain.ServerID, here bool) {
	var places [3]place
	kept := places[:0]
	if here {
		kept = append(kept, place{door, p.eras[door]})
	}
	for _, old := range p.places[terminal] {
		if old.door != 0 && old.door != door && old.era == p.eras[old.door] && len(kept) < len(places) {
			kept = append(kept, old)
		}
	}
	if len(kept) > 1 && slices.ContainsFunc(kept[1:], func(older place) bool { return p.alive[older.door] }) {
		p.divided[terminal] = true
	} else {
		delete(p.divided, terminal)
	}
	if len(kept) == 0 {
		delete(p.places, terminal)
	} else {
		p.places[terminal] = places
	}
}

// doorOf returns where to reach a terminal, or 0. It prefers a door that is
// alive, but one that is only slow must not cost its terminals their invitations.
func (l *Leader) doorOf(terminal domain.TerminalID) (door domain.ServerID) {
	for _, p := range l.presence.places[terminal] {
		if p.door == 0 || p.era != l.presence.eras[p.door] {
			continue
		}
		if l.Network.Alive(p.door) {
			return p.door
		}
		if door == 0 {
			door = p.door
		}
	}
	return door
}

func (l *Leader) receivePresence(door domain.ServerID, m *peer.Presence) {
	l.presence.alive[door] = true
	if m.Afresh {
		l.vacate(door)
		l.presence.eras[door]++
	}
	for _, terminal := range m.Departed {
		l.presence.move(terminal, door, false)
		l.inviteAgain(terminal, l.doorOf(terminal))
	}
	for _, terminal := range m.Arrived {
		l.presence.move(terminal, door, true)
		l.inviteAgain(terminal, door)
	}
}

// watchDoors turns from the doors that have fallen silent. One that was only slow
// must report afresh. Otherwise: a voter moves from A to B; B stalls, and is
// vacated; A stops; and the voter, which is still at B, seems to be nowhere.
func (l *Leader) watchDoors() {
	if len(l.presence.divided) == 0 {
		return
	}
	for door := domain.ServerID(1); int(door) < len(l.presence.alive); door++ {
		was := l.presence.alive[door]
		if l.presence.alive[door] = l.Network.Alive(door); was && !l.presence.alive[door] {
			l.vacate(door)
			l.Network.Send(door, &peer.Resync{})
		}
	}
}

// vacate turns from a door, for the terminals that have another. Otherwise: a
// voter moves from A to B; A's report of it arrives last; A stops without a word;
// and what was sent to A is never sent again, since the voter never arrives anywhere.
func (l *Leader) vacate(door domain.ServerID) {
	var there []domain.TerminalID
	for terminal := range l.presence.divided {
		if places := l.presence.places[terminal]; slices.ContainsFunc(places[:], func(p place) bool { return p.door == door }) {
			there = append(there, terminal)
		}
	}
	slices.Sort(there)
	for _, terminal := range there {
		wasFirst := l.presence.places[terminal][0].door == door
		if l.presence.move(terminal, door, false); wasFirst {
			l.inviteAgain(terminal, l.doorOf(terminal))
		}
	}
}

func (l *Leader) inviteAgain(voter domain.TerminalID, door domain.ServerID) {
	if door == 0 {
		return
	}
	if r := l.presence.resting[voter]; r != nil {
		r.moved = true
		return
	}
	sent := 0
	for p := range l.shard.Coordinator.Awaiting(voter) {
		l.invite(p, voter, door)
		if sent++; sent == maxReinvited {
			break
		}
	}
	if sent > 0 {
		r := &rest{Timer: timers.Timer{Arrival: uint64(voter)}, voter: voter}
		l.presence.resting[voter] = r
		l.presence.rests.Set(r, l.now().Add(time.Duration(sent)*restEach))
	}
}

func (l *Leader) endRests(now domain.LeaseTime) {
	for r, ok := l.presence.rests.First(); ok && r.Due <= now; r, ok = l.presence.rests.First() {
		l.presence.rests.Stop(r)
		delete(l.presence.resting, r.voter)
		if r.moved {
			l.inviteAgain(r.voter, l.doorOf(r.voter))
		}
	}
}

func (l *Leader) inviteAll(p *commit.Payment) {
	if p.Final() {
		return
	}
	for _, voter := range p.Parties()[1:] {
		if door := l.doorOf(voter); door != 0 {
			l.invite(p, voter, door)
		}
	}
}

func (l *Leader) invite(p *commit.Payment, voter domain.TerminalID, door domain.ServerID) {
	l.Tally.Messages++
	l.Network.Send(door, &peer.Invite{To: voter, Invitation: l.shard.Coordinator.Invitation(p)})
}
