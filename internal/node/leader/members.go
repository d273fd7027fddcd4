package leader

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// A member's invitation goes to one of its gateways: the one with the least to do. Another is asked
// at once if that one or its door goes. One that hangs looks like one that thinks, so then another is asked after a wait.

const (
	// askAnotherAfter is that wait, if the gateway has cast no vote at all meanwhile. Otherwise it is half of the time that is left.
	askAnotherAfter = time.Second
	// maxAsked is how many gateways are asked for one vote, unless some go.
	maxAsked = 3
	// compared bounds the gateways among which one is chosen, and maxTold those that hear an outcome though they may not have been asked.
	compared, maxTold = 8, 16
	// askedAtOnce bounds the further gateways that are asked between two bursts of work.
	askedAtOnce = 256
)

// memberVoters is bounded by the open invitations, and by the gateways that operators have enrolled.
type memberVoters struct {
	askings  map[seat]*asking // until the payment is authorised or has an outcome
	overdue  timers.Queue[*asking]
	gateways map[domain.TerminalID]*gateway // that have been asked

	previewed previewed
}

// A seat is a member's place among a payment's parties.
type seat struct {
	payment *commit.Payment
	party   domain.TerminalID
}

// An asking is the search for one member's vote on one payment.
type asking struct {
	timers.Timer // Due is when to think of asking another
	seat
	asked []domain.TerminalID
	moves []uint32 // of each of those, when it was last asked
	// inherited means that an earlier leader may have asked others.
	inherited bool

	// The one that was asked last, and when. It is nil if no vote is awaited from it.
	awaited *gateway
	at      domain.LeaseTime
	patient bool // it has been found to be alive since
}

type gateway struct {
	id domain.TerminalID
	// ignored counts the askings that were taken from it since it last voted or arrived. So one that hangs is seldom chosen.
	open, ignored int
	votedAt       domain.LeaseTime
	moves         uint32 // arrivals and departures, any of which may have lost it what it was sent
}

func (l *Leader) beginAsking(s seat) *asking {
	l.arrivals++
	a := &asking{Timer: timers.Timer{Arrival: l.arrivals}, seat: s}
	l.members.askings[s] = a
	return a
}

// inviteMember sees to it that a gateway which listens has the invitation, and returns how many copies that took.
func (l *Leader) inviteMember(s seat) int {
	if !s.payment.Awaits(s.party) {
		return 0
	}
	a := l.members.askings[s]
	if a == nil {
		a = l.beginAsking(s)
		a.inherited = true
	}
	if g := a.awaited; g != nil && l.choose(s, func(id domain.TerminalID) bool { return id == g.id }) != 0 {
		if !l.hasInvitation(a, g.id) {
			return l.askGateway(a, g.id)
		}
		if !a.Running() { // there was nobody else to ask, and now there may be
			l.awaitVote(a)
		}
		return 0
	}
	shown := l.members.previewed.take(previewedSeat{s.payment.ID, s.party})
	if shown != 0 && l.choose(s, func(id domain.TerminalID) bool { return id == shown }) != 0 {
		return l.askGateway(a, shown)
	}
	return l.askGateway(a, l.choose(s, func(domain.TerminalID) bool { return true }))
}

// choose returns a gateway that listens for the member, may cast its vote and passes a test, or 0. It takes none at a silent door.
func (l *Leader) choose(s seat, such func(domain.TerminalID) bool) (best domain.TerminalID) {
	stands := l.Presence.Stands(s.party.Member())
	first, seen, least := int(binary.LittleEndian.Uint16(s.payment.ID.Key[:]))+int(s.payment.Arrival%(1<<16)), 0, 0
	for i := 0; i < len(stands) && seen < compared; i++ {
		stand := stands[(first+i)%len(stands)]
		if !such(stand.Gateway) || !l.hears(stand.Door) || !l.mayCast(stand, s.payment) {
			continue
		}
		load := 0
		if g := l.members.gateways[stand.Gateway]; g != nil {
			load = g.open + g.ignored
		}
		if seen == 0 || load < least {
			best, least = stand.Gateway, load
		}
		seen++
	}
	return best
}

func (l *Leader) mayCast(stand presence.Stand, p *commit.Payment) bool {
	return !l.turnsAway(stand.Gateway, stand.Door) && l.shard.Coordinator.MayCast(stand.Gateway, p) == domain.OK
}

// askGateway awaits the vote from a gateway or, given 0, from none until one arrives.
func (l *Leader) askGateway(a *asking, id domain.TerminalID) (copies int) {
	l.stopAwaiting(a)
	if id == 0 {
		return 0
	}
	g := l.gateway(id)
	g.open++
	a.awaited = g
	a.at = l.now()
	a.patient = false
	if i := slices.Index(a.asked, id); i >= 0 {
		a.moves[i] = g.moves
	} else {
		a.asked = append(a.asked, id)
		a.moves = append(a.moves, g.moves)
	}
	l.awaitVote(a)
	return l.sendInvitation(a.payment, id, true)
}

func (l *Leader) gateway(id domain.TerminalID) *gateway {
	g := l.members.gateways[id]
	if g == nil {
		g = &gateway{id: id}
		l.members.gateways[id] = g
	}
	return g
}

// hasInvitation reports whether a gateway has been asked, and has not moved since.
func (l *Leader) hasInvitation(a *asking, id domain.TerminalID) bool {
	i := slices.Index(a.asked, id)
	return i >= 0 && a.moves[i] == l.members.gateways[id].moves
}

// awaitVote sets the time to ask another, unless enough have the invitation.
func (l *Leader) awaitVote(a *asking) {
	invited := 0
	for _, id := range a.asked {
		if l.hasInvitation(a, id) {
			invited++
		}
	}
	if invited < maxAsked {
		l.members.overdue.Set(a, a.at.Add(min(askAnotherAfter, a.payment.Terms.VoteTimeout/4)))
	}
}

func (l *Leader) stopAwaiting(a *asking) {
	l.members.overdue.Stop(a)
	if a.awaited != nil {
		a.awaited.open--
		a.awaited = nil
	}
}

func (l *Leader) askPastSilentGateways(now domain.LeaseTime) {
	for range askedAtOnce {
		a, ok := l.members.overdue.First()
		if !ok || a.Due > now {
			return
		}
		l.members.overdue.Stop(a)
		if a.payment.Awaits(a.party) {
			l.askAnother(a, now)
		}
	}
}

func (l *Leader) askAnother(a *asking, now domain.LeaseTime) {
	silent := a.awaited.votedAt <= a.at
	if !silent && !a.patient {
		a.patient = true
		l.members.overdue.Set(a, now.Add(-l.shard.Coordinator.Overdue(a.payment, now)/2))
		return
	}
	if other := l.choose(a.seat, func(id domain.TerminalID) bool { return !l.hasInvitation(a, id) }); other != 0 {
		if silent {
			a.awaited.ignored++
		}
		l.askGateway(a, other)
	}
}

// gatewayVoted is for a vote that is cast for a member. The payment is nil unless the vote is on its way to the log.
func (l *Leader) gatewayVoted(id domain.TerminalID, p *commit.Payment) {
	if g := l.members.gateways[id]; g != nil {
		g.votedAt = l.now()
		g.ignored = 0
	}
	if a := l.members.askings[seat{p, id.Member().Party()}]; a != nil {
		l.stopAwaiting(a)
	}
}

// voteRefused takes up the search for a member's vote again, since its gateway may no longer be allowed to cast it.
func (l *Leader) voteRefused(caller domain.TerminalID, vote *call.Vote) {
	if p := l.shard.Coordinator.FindOpen(vote.ID); p != nil && vote.ForMember {
		l.inviteMember(seat{p, vote.Party(caller)})
	}
}

// gatewayMoved is for any terminal that has arrived at a door or left one.
func (l *Leader) gatewayMoved(id domain.TerminalID) {
	if g := l.members.gateways[id]; g != nil {
		g.moves++
		g.ignored = 0
		l.inviteAgain(id.Member().Party())
	}
}

// notifyMember tells an outcome to each gateway that may have prepared for it, but for those whose calls are held. If one
// of them has gone, or it is not known who was asked, it tells all that listen: any of them can finish what is in a shared database.
func (l *Leader) notifyMember(s seat, outcome *domain.Payment, held *ask) (copies int64) {
	var concerned []domain.TerminalID
	a := l.members.askings[s]
	if a != nil {
		l.stopAwaiting(a)
		delete(l.members.askings, s)
		concerned = a.asked
	}
	if s.payment.Reason == domain.Lost {
		return 0
	}
	stands := l.Presence.Stands(s.party.Member())
	gone := func(id domain.TerminalID) bool {
		return !slices.ContainsFunc(stands, func(at presence.Stand) bool { return at.Gateway == id && l.hears(at.Door) })
	}
	if a == nil || a.inherited || slices.ContainsFunc(concerned, gone) {
		for _, stand := range stands {
			if len(concerned) < maxTold && !slices.Contains(concerned, stand.Gateway) && l.mayCast(stand, s.payment) {
				concerned = append(concerned, stand.Gateway)
			}
		}
	}
	for _, id := range concerned {
		if !held.hasCaller(id) {
			copies += l.notify(id, outcome)
		}
	}
	return copies
}
