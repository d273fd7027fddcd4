package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// reinviteAtOnce is the cost of the invitations that a member's terminals are sent again in one of its turns.
// Each copy of one costs what its payment did.
const reinviteAtOnce = 128

// reinvitations are the voters whose open invitations are to be sent again.
type reinvitations struct {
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

// A reinvitation sends a voter's open invitations again, because it has arrived at a door, or the leader is new. That is
// work like any other, and waits its turn. Otherwise: a member leaves thousands of payments
// open with many voters; a new leader invites them all at once, and is deposed for its silence.
type reinvitation struct {
	voter   domain.TerminalID
	left    []commit.Ref // newest first
	started bool
	again   bool // the voter has arrived somewhere since it started
}

func (l *Leader) inviteAgain(voter domain.TerminalID) {
	p := &l.again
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
	l.again.unqueued = slices.DeleteFunc(l.again.unqueued, func(ro *roster) bool {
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
			delete(l.again.reinviting, r.voter)
		}
	}
	if len(ro.voters) > 0 {
		l.again.unqueued = append(l.again.unqueued, ro)
	} else {
		delete(l.again.rosters, ro.member)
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
	if p != nil {
		cost += l.invite(p, r.voter) * admission.PaymentCost(&p.Terms)
	}
	return max(cost, 1)
}
