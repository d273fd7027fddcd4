package commit

import (
	"iter"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/intmap"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// invitations lists the payments that each voter has yet to vote on, so that
// they can be sent again when it appears. A voter's list is bounded by
// Limits.InvitationsPerVoter and shared out by proposing member: strangers who
// name a merchant as their voter cannot crowd out its customers.
type invitations struct {
	byVoter intmap.Map[domain.TerminalID, invitationList]
}

type invitationList struct {
	newest *invitation
	count  int
	// byMember is nil until it matters whose the payments are.
	byMember *quota.Tally[domain.MemberID]
}

type invitation struct {
	payment      *Payment // nil once it is off the list
	newer, older *invitation
}

func (v *invitations) admits(voter domain.TerminalID, proposer domain.MemberID, capacity int) bool {
	list := v.byVoter.Find(voter)
	if list == nil {
		return quota.Admits(0, 0, capacity)
	}
	if quota.AdmitsAnyone(list.count, capacity) {
		return true
	}
	return list.members().Admits(proposer, capacity)
}

func (l *invitationList) members() *quota.Tally[domain.MemberID] {
	if l.byMember == nil {
		l.byMember = l.tally()
	}
	return l.byMember
}

func (l *invitationList) tally() *quota.Tally[domain.MemberID] {
	byMember := new(quota.Tally[domain.MemberID])
	for i := l.newest; i != nil; i = i.older {
		byMember.Add(i.payment.ID.Member(), 1)
	}
	return byMember
}

// note counts a payment that has joined the list, given 1, or has left it, given -1.
func (l *invitationList) note(p *Payment, change int32) {
	l.count += int(change)
	if l.byMember != nil {
		l.byMember.Add(p.ID.Member(), change)
	}
}

func (v *invitations) add(p *Payment) {
	for i, voter := range p.Parties()[1:] {
		if p.Yes&p.bit(voter) != 0 {
			continue
		}
		list, added := v.byVoter.At(voter), &p.invitations()[i]
		*added = invitation{payment: p, older: list.newest}
		if list.newest != nil {
			list.newest.newer = added
		}
		list.newest = added
		list.note(p, 1)
	}
}

func (v *invitations) answered(p *Payment, voter domain.TerminalID) {
	i := slices.Index(p.Parties()[1:], voter)
	if i < 0 || p.invitations()[i].payment == nil {
		return
	}
	list, gone := v.byVoter.Find(voter), &p.invitations()[i]
	if gone.older != nil {
		gone.older.newer = gone.newer
	}
	if gone.newer != nil {
		gone.newer.older = gone.older
	} else {
		list.newest = gone.older
	}
	*gone = invitation{}
	list.note(p, -1)
	if list.count == 0 {
		v.byVoter.Delete(voter)
	}
}

func (v *invitations) remove(p *Payment) {
	for _, voter := range p.Parties()[1:] {
		v.answered(p, voter)
	}
}

// Invitations returns how many payments wait for a voter.
func (c *Coordinator) Invitations(voter domain.TerminalID) int {
	return c.invited.byVoter.Get(voter).count
}

// InvitationsFrom returns how many of those are one member's.
func (c *Coordinator) InvitationsFrom(voter domain.TerminalID, proposer domain.MemberID) int {
	if list := c.invited.byVoter.Find(voter); list != nil {
		return list.members().Of(proposer)
	}
	return 0
}

// Heaviest returns the two members that have most of them, or zeros. It looks at every one.
func (c *Coordinator) Heaviest(voter domain.TerminalID) (first, second domain.MemberID) {
	var most, next int
	for i := c.invited.byVoter.Get(voter).newest; i != nil; i = i.older {
		member := i.payment.ID.Member()
		if held := c.InvitationsFrom(voter, member); held > most {
			second, next = first, most
			first, most = member, held
		} else if held > next && member != first {
			second, next = member, held
		}
	}
	return first, second
}

// Awaited returns, in order, every voter that some payment waits for.
func (c *Coordinator) Awaited() (voters []domain.TerminalID) {
	for voter := range c.invited.byVoter.All() {
		voters = append(voters, voter)
	}
	slices.Sort(voters)
	return voters
}

// Awaiting visits the payments that wait for a voter, newest first.
func (c *Coordinator) Awaiting(voter domain.TerminalID) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for i := c.invited.byVoter.Get(voter).newest; i != nil; i = i.older {
			if !yield(i.payment.Ref()) {
				return
			}
		}
	}
}

// Invitation returns what a voter is sent. Its terms are in the payment's memory.
func (c *Coordinator) Invitation(p *Payment) domain.Invitation {
	return domain.Invitation{ID: p.ID, Terms: p.Terms, Digest: p.Digest(), Remaining: max(0, p.Due.Sub(c.clock))}
}
