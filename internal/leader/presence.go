package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/commit"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/peer"
)

// maxReinvited bounds the invitations that one arrival brings, newest first.
const maxReinvited = 8192

// presence is where terminals listen. A terminal that is nowhere is sent
// nothing, so dead ones cost no traffic. Being wrong can only delay a payment or abort it.
type presence struct {
	// A terminal's latest places, newest first. It may still seem to be at a
	// door that it has left, or really be at several.
	places map[domain.TerminalID][3]place
	// A door's era ends when it reports afresh. That voids its places without a search.
	eras []uint16 // by server
}

type place struct {
	door domain.ServerID
	era  uint16
}

func (p *presence) init(servers int) {
	p.places, p.eras = map[domain.TerminalID][3]place{}, make([]uint16, servers+1)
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
	if m.Afresh {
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

func (l *Leader) inviteAgain(voter domain.TerminalID, door domain.ServerID) {
	if door == 0 {
		return
	}
	sent := 0
	for p := range l.shard.Coordinator.Awaiting(voter) {
		if sent++; sent > maxReinvited {
			break
		}
		l.invite(p, voter, door)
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
