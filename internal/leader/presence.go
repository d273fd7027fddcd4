package leader

import (
	"iter"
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
	// A terminal's latest places. It is sent everything at each, since a leader
	// cannot tell which is true. Otherwise: door A is cut off; a voter moves to B;
	// A comes back, and reports a connection that it does not know to be dead.
	places map[domain.TerminalID][3]place
	// A door's era ends when it reports afresh. That voids its places without a search.
	eras []uint16 // by server

	resting map[domain.TerminalID]*rest
	rests   timers.Queue[*rest]
}

// A rest is the time after a voter has been invited again, during which its arrivals bring no invitations.
type rest struct {
	timers.Timer
	voter domain.TerminalID
	moved bool // it arrived somewhere during the rest, so it is invited again at the end
}

type place struct {
	door domain.ServerID
	era  uint16
}

func (p *presence) init(servers int) {
	p.places, p.eras = map[domain.TerminalID][3]place{}, make([]uint16, servers+1)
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
	if len(kept) == 0 {
		delete(p.places, terminal)
	} else {
		p.places[terminal] = places
	}
}

// doors visits the doors at which a terminal seems to be, even silent ones: they may only be slow.
func (p *presence) doors(terminal domain.TerminalID) iter.Seq[domain.ServerID] {
	return func(yield func(domain.ServerID) bool) {
		for _, at := range p.places[terminal] {
			if at.door != 0 && at.era == p.eras[at.door] && !yield(at.door) {
				return
			}
		}
	}
}

func (l *Leader) receivePresence(door domain.ServerID, m *peer.Presence) {
	if m.Afresh {
		l.presence.eras[door]++
	}
	for _, terminal := range m.Departed {
		l.presence.move(terminal, door, false)
	}
	for _, terminal := range m.Arrived {
		l.presence.move(terminal, door, true)
		l.inviteAgain(terminal, door)
	}
}

// inviteAgain sends a voter's open invitations to some doors, now or after its rest.
func (l *Leader) inviteAgain(voter domain.TerminalID, doors ...domain.ServerID) {
	if r := l.presence.resting[voter]; r != nil {
		r.moved = true
		return
	}
	sent := 0
	for p := range l.shard.Coordinator.Awaiting(voter) {
		for _, door := range doors {
			l.invite(p, voter, door)
		}
		if sent += len(doors); sent == maxReinvited*len(doors) {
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
			l.inviteAgain(r.voter, slices.Collect(l.presence.doors(r.voter))...)
		}
	}
}

func (l *Leader) inviteAll(p *commit.Payment) {
	if p.Final() {
		return
	}
	for _, voter := range p.Parties()[1:] {
		for door := range l.presence.doors(voter) {
			l.invite(p, voter, door)
		}
	}
}

func (l *Leader) invite(p *commit.Payment, voter domain.TerminalID, door domain.ServerID) {
	l.Tally.Messages++
	l.Network.Send(door, &peer.Invite{To: voter, Invitation: l.shard.Coordinator.Invitation(p)})
}
