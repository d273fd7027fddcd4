package leader

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// Once a voter's queue is longer than the time to vote, none of its votes can be timed, and its open invitations no longer show
// how much it has to do. A pause in a storm is enough for that. What still shows is that it keeps voting, and always too late.
// Such a voter is in arrears, and is given nothing more until it has worked them off.

// lateFor is how long a voter's votes must all have been late. A silence as long ends its arrears.
const lateFor = 1500 * time.Millisecond

// arrears is an unbroken run of one voter's late votes.
type arrears struct {
	first, last domain.LeaseTime
	votes       int
	// Invariant (fairness): only these members are refused. Otherwise: one gives a thinking voter no time to vote, and so shuts the others out.
	members map[domain.MemberID]bool
}

// cameAtTheLastMoment reports whether a vote counts as late, though it is in time. Otherwise: a voter skips the
// invitations that have expired; it is always at work on those that are about to; a few of them commit, and hide its arrears.
func (l *Leader) cameAtTheLastMoment(p *commit.Payment) bool {
	return l.shard.Coordinator.Overdue(p, domain.LeaseTime(l.moment+l.offset)) > -p.Terms.VoteTimeout/40
}

// cameAfterTheDeadline reports whether a vote that changes nothing is late. That its payment has ended does not show it.
// Otherwise: a voter thinks; another declines meanwhile; the first seems to be in arrears, and good payments are refused.
func (l *Leader) cameAfterTheDeadline(p *commit.Payment, voter domain.TerminalID) bool {
	seat := slices.Index(p.Parties(), voter) // the proposer's is 0
	if p.State != domain.Aborted || seat < 1 || (p.Yes|p.No)&(1<<seat) != 0 {
		return false
	}
	return p.Reason == domain.TimedOut || l.shard.Now.Wall >= p.Deadline
}

// noteLateVote is for a vote on a member's payment whose time to vote has ended, or was about to.
func (l *Leader) noteLateVote(voter domain.TerminalID, member domain.MemberID) {
	c, now := l.shard.Coordinator, l.now()
	a := l.arrears[voter]
	if a == nil || a.over(now) {
		if c.Invitations(voter) < fewInvitations {
			return
		}
		a = &arrears{first: now, members: map[domain.MemberID]bool{}}
		l.arrears[voter] = a
	}
	a.last = now
	a.votes++
	if c.InvitationsFrom(voter, member) > 0 { // so invented ids cost no memory
		a.members[member] = true
	}
}

func (a *arrears) over(now domain.LeaseTime) bool { return now.Sub(a.last) > lateFor }

// bar reports whether a member's new payment would only add to them. They may be nil.
func (a *arrears) bar(member domain.MemberID, now domain.LeaseTime) bool {
	return a != nil && !a.over(now) && a.votes >= fewInvitations && a.last.Sub(a.first) >= lateFor && a.members[member]
}
