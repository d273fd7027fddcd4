package commit

import (
	"iter"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// invitations lists the payments that each voter has yet to vote on, so that
// they can be sent again when it appears. A voter's list is bounded by
// Limits.InvitationsPerVoter and shared out by proposing member: strangers who
// name a merchant as their voter cannot crowd out its customers.
type invitations struct {
	byVoter map[domain.TerminalID]invitationList
	byPair  quota.Tally[pair]
}

// A pair is a voter and a proposing member. A struct of the two would have padding, which makes a map's key slow.
type pair [2]uint64

func pairOf(voter domain.TerminalID, proposer domain.MemberID) pair {
	return pair{uint64(voter), uint64(proposer)}
}

type invitationList struct {
	newest  *invitation
	count   int
	members int // that have proposed any of them
}

type invitation struct {
	payment      *Payment // nil once it is off the list
	newer, older *invitation
}

func (v *invitations) admits(voter domain.TerminalID, proposer domain.MemberID, capacity int) bool {
	list := v.byVoter[voter]
	return quota.AdmitsAmong(v.byPair.Of(pairOf(voter, proposer)), list.members, list.count, capacity)
}

func (v *invitations) add(p *Payment) {
	if v.byVoter == nil {
		v.byVoter = map[domain.TerminalID]invitationList{}
	}
	p.invitations = append(p.inline.invitations[:0], make([]invitation, len(p.parties)-1)...)
	for i, voter := range p.parties[1:] {
		if p.Yes&p.bit(voter) != 0 {
			continue
		}
		list, added := v.byVoter[voter], &p.invitations[i]
		*added = invitation{payment: p, older: list.newest}
		if list.newest != nil {
			list.newest.newer = added
		}
		if v.byPair.Of(pairOf(voter, p.ID.Member())) == 0 {
			list.members++
		}
		v.byVoter[voter] = invitationList{added, list.count + 1, list.members}
		v.byPair.Add(pairOf(voter, p.ID.Member()), 1)
	}
}

func (v *invitations) answered(p *Payment, voter domain.TerminalID) {
	i := slices.Index(p.parties[1:], voter)
	if i < 0 || p.invitations[i].payment == nil {
		return
	}
	list, gone := v.byVoter[voter], &p.invitations[i]
	if gone.older != nil {
		gone.older.newer = gone.newer
	}
	if gone.newer != nil {
		gone.newer.older = gone.older
	} else {
		list.newest = gone.older
	}
	*gone = invitation{}
	list.count--
	if v.byPair.Of(pairOf(voter, p.ID.Member())) == 1 {
		list.members--
	}
	if list.count == 0 {
		delete(v.byVoter, voter)
	} else {
		v.byVoter[voter] = list
	}
	v.byPair.Add(pairOf(voter, p.ID.Member()), -1)
}

func (v *invitations) remove(p *Payment) {
	for _, voter := range p.parties[1:] {
		v.answered(p, voter)
	}
}

// Invitations returns how many payments wait for a voter.
func (c *Coordinator) Invitations(voter domain.TerminalID) int { return c.invited.byVoter[voter].count }

// Awaited returns, in order, every voter that some payment waits for.
func (c *Coordinator) Awaited() []domain.TerminalID {
	return slices.Sorted(maps.Keys(c.invited.byVoter))
}

// Awaiting visits the payments that wait for a voter, newest first.
func (c *Coordinator) Awaiting(voter domain.TerminalID) iter.Seq[*Payment] {
	return func(yield func(*Payment) bool) {
		for i := c.invited.byVoter[voter].newest; i != nil; i = i.older {
			if !yield(i.payment) {
				return
			}
		}
	}
}

// Invitation returns what a voter is sent.
func (c *Coordinator) Invitation(p *Payment) domain.Invitation {
	return domain.Invitation{ID: p.ID, Terms: p.Terms, Digest: p.digest, Remaining: max(0, p.Due.Sub(c.clock))}
}
