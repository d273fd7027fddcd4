package leader

import (
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

const (
	// reinviteAtOnce is the cost of the invitations that a member's terminals are sent again in one of its turns.
	// Each copy of one costs what its payment did.
	reinviteAtOnce = 128
	// fileAtOnce is how many terminals are filed between two bursts of work.
	fileAtOnce = 256
	// maxPlaces bounds the copies of what a terminal is sent, at however many doors it listens.
	maxPlaces = 3
)

// presence is where terminals listen. A terminal that is nowhere is sent
// nothing, so dead ones cost no traffic. Being wrong can only delay a payment or abort it.
type presence struct {
	// A terminal's latest places. It is sent everything at each, since a leader
	// cannot tell which is true. Otherwise: door A is cut off; a voter moves to B;
	// A comes back, and reports a connection that it does not know to be dead.
	places map[domain.TerminalID][maxPlaces]place
	// The rest, newest first, of the few terminals that have more: at most one for each server.
	// Otherwise: a voter listens at A; three more of its processes come and go; it is nowhere.
	older map[domain.TerminalID][]place
	alive func(domain.MachineID) bool
	// What alive said of each server when it was last asked about all, and when to ask again.
	silent []bool
	lookAt domain.LeaseTime
	// A door's era ends when it reports afresh. That voids its places without a search.
	eras []uint16 // by server
	// A new leader hears of every terminal at once, and filing them all would stop it
	// for a fifth of a second. So a door's report is searched as it came until it is filed.
	unfiled []report

	reinviting map[domain.TerminalID]*reinvitation
	// Invariant: each of these has a voter, and is either in the queue, once, or in unqueued.
	rosters  map[domain.MemberID]*roster
	unqueued []*roster
}

// A roster is a member's voters that are being invited again, one invitation each in turn. It takes one place in
// the queue. Otherwise: a stranger invites hundreds of them; their member's calls wait behind hundreds of batches.
type roster struct {
	member domain.MemberID
	voters []*reinvitation
	paid   int // for its next turn
}

// A reinvitation sends a voter's open invitations again, because it has arrived at a door. That is
// work like any other, and waits its turn. Otherwise: a member leaves thousands of payments
// open with many voters; a new leader invites them all at once, and is deposed for its silence.
type reinvitation struct {
	voter   domain.TerminalID
	left    []commit.Ref // newest first
	started bool
	again   bool // the voter has arrived somewhere since it started
}

// A report is terminals that are at a door, in order.
type report struct {
	door      domain.MachineID
	terminals []domain.TerminalID
}

// strike removes some terminals, which are in order too.
func (r *report) strike(some []domain.TerminalID) {
	if len(some) > 0 {
		r.terminals = slices.DeleteFunc(r.terminals, func(t domain.TerminalID) bool {
			_, found := slices.BinarySearch(some, t)
			return found
		})
	}
}

type place struct {
	door domain.MachineID
	era  uint16
}

func (p *presence) init(servers int) {
	p.older = map[domain.TerminalID][]place{}
	p.places = map[domain.TerminalID][maxPlaces]place{}
	p.eras = make([]uint16, servers+1)
	p.silent = make([]bool, servers+1)
	p.reinviting = map[domain.TerminalID]*reinvitation{}
	p.rosters = map[domain.MemberID]*roster{}
}

// move records that a terminal is now at a door, or is not.
func (p *presence) move(terminal domain.TerminalID, door domain.MachineID, here bool) {
	var places [maxPlaces]place
	kept := places[:0]
	if here {
		kept = append(kept, place{door, p.eras[door]})
	}
	latest := p.places[terminal]
	for _, some := range [][]place{latest[:], p.older[terminal]} {
		for _, old := range some {
			if old.door != door && p.current(old) {
				kept = append(kept, old)
			}
		}
	}
	if len(kept) == 0 {
		delete(p.places, terminal)
	} else {
		p.places[terminal] = places
	}
	if len(kept) > maxPlaces {
		p.older[terminal] = slices.Clone(kept[maxPlaces:])
	} else {
		delete(p.older, terminal)
	}
}

func (p *presence) current(at place) bool { return at.door != 0 && at.era == p.eras[at.door] }

// liveFirst returns some places, with those at silent doors last.
func (p *presence) liveFirst(places []place) []place {
	var live, silent []place
	for _, at := range places {
		if p.alive(at.door) {
			live = append(live, at)
		} else {
			silent = append(silent, at)
		}
	}
	return append(live, silent...)
}

// doors visits up to maxPlaces doors at which a terminal seems to be. Silent ones come last, but count: they may only be slow.
func (p *presence) doors(terminal domain.TerminalID) iter.Seq[domain.MachineID] {
	return func(yield func(domain.MachineID) bool) {
		left := maxPlaces
		visit := func(door domain.MachineID) (more bool) {
			left--
			return yield(door) && left > 0
		}
		latest := p.places[terminal]
		places := latest[:]
		if older := p.older[terminal]; older != nil {
			places = p.liveFirst(slices.Concat(places, older))
		}
		for _, at := range places {
			if p.current(at) && !visit(at.door) {
				return
			}
		}
		for _, r := range p.unfiled {
			if _, here := slices.BinarySearch(r.terminals, terminal); here && !visit(r.door) {
				return
			}
		}
	}
}

// fileSome moves a few terminals from a report to their places.
func (p *presence) fileSome() {
	if len(p.unfiled) == 0 {
		return
	}
	r := &p.unfiled[0]
	n := min(fileAtOnce, len(r.terminals))
	for _, terminal := range r.terminals[:n] {
		p.move(terminal, r.door, true)
	}
	r.terminals = r.terminals[n:]
	if len(r.terminals) == 0 {
		p.unfiled = slices.Delete(p.unfiled, 0, 1)
	}
}

// note takes in what a door says.
func (p *presence) note(door domain.MachineID, m *peer.Presence) {
	i := slices.IndexFunc(p.unfiled, func(r report) bool { return r.door == door })
	if m.Afresh {
		p.eras[door]++
		if i >= 0 {
			p.unfiled = slices.Delete(p.unfiled, i, i+1)
		}
		p.unfiled = append(p.unfiled, report{door, m.Arrived})
		return
	}
	if i >= 0 { // or filing it would undo the news
		p.unfiled[i].strike(m.Departed)
		p.unfiled[i].strike(m.Arrived)
	}
	for _, terminal := range m.Departed {
		p.move(terminal, door, false)
	}
	for _, terminal := range m.Arrived {
		p.move(terminal, door, true)
	}
}

// uncovered returns, in order, the terminals for which a door's news may bring an older place into use.
func (l *Leader) uncovered(door domain.MachineID, m *peer.Presence) []domain.TerminalID {
	p := &l.presence
	if !m.Afresh {
		return slices.DeleteFunc(slices.Clone(m.Departed), func(t domain.TerminalID) bool { return p.older[t] == nil })
	}
	return l.votersWithOlderPlaces(func(t domain.TerminalID) bool { return slices.Contains(slices.Collect(p.doors(t)), door) })
}

// votersWithOlderPlaces returns, in order, those of them that have open invitations and pass a test.
func (l *Leader) votersWithOlderPlaces(such func(domain.TerminalID) bool) (voters []domain.TerminalID) {
	for terminal := range l.presence.older {
		if l.shard.Coordinator.Invitations(terminal) > 0 && such(terminal) {
			voters = append(voters, terminal)
		}
	}
	slices.Sort(voters)
	return voters
}

// followSilence invites a voter again if it has more places than are used, and one's door has fallen silent or come back.
// Otherwise: an invitation goes to three doors whose site has just died; the voter listens at a fourth, and never hears of it.
func (l *Leader) followSilence(now domain.LeaseTime) {
	p := &l.presence
	if now < p.lookAt {
		return
	}
	p.lookAt = now.Add(tickEvery)
	var changed []domain.MachineID
	for door := domain.MachineID(1); int(door) < len(p.silent); door++ {
		if silent := !p.alive(door); silent != p.silent[door] {
			p.silent[door] = silent
			changed = append(changed, door)
		}
	}
	if len(changed) == 0 {
		return
	}
	atChanged := func(at place) bool { return p.current(at) && slices.Contains(changed, at.door) }
	for _, voter := range l.votersWithOlderPlaces(func(t domain.TerminalID) bool {
		latest := p.places[t]
		return slices.ContainsFunc(latest[:], atChanged) || slices.ContainsFunc(p.older[t], atChanged)
	}) {
		l.inviteAgain(voter)
	}
	l.queueReinvitations()
}

func (l *Leader) receivePresence(door domain.MachineID, m *peer.Presence) {
	for _, terminal := range l.uncovered(door, m) {
		l.inviteAgain(terminal)
	}
	l.presence.note(door, m)
	for _, terminal := range m.Arrived {
		if !l.turnsAway(terminal, door) {
			l.inviteAgain(terminal)
		}
	}
	l.queueReinvitations()
}

// turnsAway reports whether a terminal has been revoked, and if so tells a door that still has it.
func (l *Leader) turnsAway(terminal domain.TerminalID, door domain.MachineID) bool {
	revoked := l.shard.IsRevoked(terminal)
	if revoked {
		l.Network.Send(door, &peer.Revoked{Terminal: terminal})
	}
	return revoked
}

func (l *Leader) inviteAgain(voter domain.TerminalID) {
	p := &l.presence
	if r := p.reinviting[voter]; r != nil {
		r.again = r.started
		return
	}
	if l.shard.Coordinator.Invitations(voter) == 0 {
		return
	}
	ro := p.rosters[voter.Member()]
	if ro == nil {
		ro = &roster{member: voter.Member()}
		p.rosters[ro.member] = ro
		p.unqueued = append(p.unqueued, ro)
	}
	p.reinviting[voter] = &reinvitation{voter: voter}
	ro.voters = append(ro.voters, p.reinviting[voter])
}

func (l *Leader) queueReinvitations() {
	l.presence.unqueued = slices.DeleteFunc(l.presence.unqueued, func(ro *roster) bool {
		ro.paid = 0
		for _, r := range ro.voters[:min(len(ro.voters), reinviteAtOnce)] {
			ro.paid = min(ro.paid+1+l.shard.Coordinator.Invitations(r.voter), reinviteAtOnce)
		}
		work := admission.Work{Member: ro.member, Class: call.Other, Cost: ro.paid}
		return l.queue.Add(&ask{reinvite: ro}, work, l.Clock.Now())
	})
}

func (l *Leader) reinviteSome(ro *roster) {
	for spent := 0; spent < ro.paid && len(ro.voters) > 0; {
		r := ro.voters[0]
		ro.voters = ro.voters[1:]
		spent += l.reinviteOne(r)
		switch {
		case len(r.left) > 0:
			ro.voters = append(ro.voters, r)
		case r.again:
			*r = reinvitation{voter: r.voter}
			ro.voters = append(ro.voters, r)
		default:
			delete(l.presence.reinviting, r.voter)
		}
	}
	if len(ro.voters) > 0 {
		l.presence.unqueued = append(l.presence.unqueued, ro)
	} else {
		delete(l.presence.rosters, ro.member)
	}
}

// reinviteOne sends a voter its next invitation, and returns what that cost.
func (l *Leader) reinviteOne(r *reinvitation) (cost int) {
	if !r.started {
		r.left = slices.Collect(l.shard.Coordinator.Awaiting(r.voter))
		r.started = true
		cost = len(r.left) / 64 // for making the list
	}
	if len(r.left) == 0 {
		return 1
	}
	p := r.left[0].Undecided()
	r.left = r.left[1:]
	l.meter.Add(r.voter, admission.Invitations, 1) // by appearing, it has asked for it
	for door := range l.presence.doors(r.voter) {
		if p != nil {
			l.invite(p, r.voter, door)
			cost += admission.PaymentCost(&p.Terms)
		}
	}
	return max(cost, 1)
}

func (l *Leader) inviteAll(p *commit.Payment) {
	if p.Final() {
		return
	}
	l.meter.Add(p.Terms.Proposer, admission.Invitations, len(p.Parties())-1)
	for _, voter := range p.Parties()[1:] {
		for door := range l.presence.doors(voter) {
			l.invite(p, voter, door)
		}
	}
}

func (l *Leader) invite(p *commit.Payment, voter domain.TerminalID, door domain.MachineID) {
	if l.turnsAway(voter, door) {
		return
	}
	l.Tally.Messages++
	invitation := l.shard.Coordinator.Invitation(p)
	invitation.AsOf = l.shard.IDClock
	l.Network.Send(door, &peer.Invite{To: voter, Invitation: invitation})
}
