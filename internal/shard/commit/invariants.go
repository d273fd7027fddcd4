package commit

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// CheckInvariants reports an invariant of the coordinator that does not hold, given which messages are still in the outboxes.
func (c *Coordinator) CheckInvariants(inOutbox func(to domain.ShardID, number uint64) bool) error {
	timed := map[*Payment]bool{}
	for p := range c.deadlines.All() {
		if c.open.get(p.ID) != p {
			return fmt.Errorf("payment %s is settled, and its deadline still runs", p.ID)
		}
		timed[p] = true
	}
	queued := map[decisionSent]*Payment{}
	for shard, queue := range c.owed {
		for i, o := range queue {
			if !inOutbox(domain.ShardID(shard), o.number) || i > 0 && o.compare(queue[i-1]) <= 0 {
				return fmt.Errorf("payment %s waits for message %d to shard %d, which is gone or out of order", o.payment.ID, o.number, shard)
			}
			queued[decisionSent{domain.ShardID(shard), o.place, o.number}] = o.payment
		}
	}

	var counted rooms
	invited := map[domain.TerminalID]*quota.Tally[domain.MemberID]{}
	for p := range c.open.all() {
		if err := p.checkProgress(); err != nil && !c.parked(p) {
			return err
		}
		if p.Final() == timed[p] || p.Final() != (len(p.owed) > 0) {
			return fmt.Errorf("payment %s is open and %v, with %d decisions owed (deadline running: %t)", p.ID, p.State, len(p.owed), timed[p])
		}
		for _, sent := range p.owed {
			if queued[sent] != p {
				return fmt.Errorf("payment %s will not hear when shard %d acknowledges message %d", p.ID, sent.to, sent.number)
			}
		}
		counted.of(p.Terms.Authorisation()).Add(p.ID.Member(), c.places(p))
		for _, voter := range p.Parties()[1:] {
			if !p.Final() && p.Yes&p.bit(voter) == 0 {
				invited[voter] = cmp.Or(invited[voter], new(quota.Tally[domain.MemberID]))
				invited[voter].Add(p.ID.Member(), 1)
			}
		}
	}
	if !counted.equal(&c.rooms) {
		return fmt.Errorf("the open payments are %v by member, and the quota counts %v", counted, c.rooms)
	}
	return c.invited.check(invited)
}

// check takes the votes that are awaited, by voter and proposing member.
func (v *invitations) check(awaited map[domain.TerminalID]*quota.Tally[domain.MemberID]) error {
	if v.byVoter.Len() != len(awaited) {
		return fmt.Errorf("%d voters are awaited, and %d have invitations", len(awaited), v.byVoter.Len())
	}
	for voter, want := range awaited {
		list := v.byVoter.Get(voter)
		if !want.Equal(list.tally()) || list.count != want.Total() || list.byMember != nil && !want.Equal(list.byMember) {
			return fmt.Errorf("%s's awaited votes are %v, and its invitations %v, counted as %d and %v", voter, want, list.tally(), list.count, list.byMember)
		}
	}
	return nil
}

func (p *Payment) checkProgress() error {
	var wrong string
	switch {
	case p.asked&^p.signed() != 0:
		wrong = "asked for what is not signed"
	case slices.ContainsFunc(p.Parties(), p.castByNobody):
		wrong = "a member's vote that no gateway cast"
	case p.kin != nil && (p.kin.claimed < 0 || p.undrawn() < 0):
		wrong = "been drawn on for more than it holds"
	case p.kin != nil && !p.Final() && p.kin.claimed != p.kin.draws.covered():
		wrong = "lost track of its draws"
	case p.prepared&^p.asked != 0:
		wrong = "prepared what was not asked for"
	case p.State == domain.Committed && !p.mayCommit():
		wrong = "committed too early"
	case !p.Final() && (p.No != 0 || p.mayCommit()):
		wrong = "not been decided when it could be"
	case !p.Final() && p.agreed() != (p.State == domain.Authorised):
		wrong = "been authorised too early, or not when it could be"
	case !p.Final() && p.signed()&^p.certain != p.asked:
		wrong = "not asked for all that is signed"
	default:
		return nil
	}
	return fmt.Errorf("payment %s has %s: %s", p.ID, wrong, p.progress())
}

func (d *undecidedDraws) covered() (sum int64) {
	for p := range d.all {
		sum += p.kin.covered
	}
	return sum
}

func (p *Payment) castByNobody(party domain.TerminalID) bool {
	cast := slices.ContainsFunc(p.CastBy(), func(gateway domain.TerminalID) bool { return gateway.Member() == party.Member() })
	return party.WholeMember() && (p.Yes|p.No)&p.bit(party) != 0 && !cast
}

// CheckInvariants reports an invariant of the participant that does not hold.
func (s *Participant) CheckInvariants() error {
	var counted rooms
	var ties quota.Tally[domain.MemberID]
	pins := map[domain.Token][]*part{}
	blocked := map[domain.AccountID][]*part{}
	for _, p := range s.partsInOrder() {
		if p.payment != s.coordinator.FindOpen(p.ID) {
			return fmt.Errorf("a part of payment %s does not point to it", p.ID)
		}
		if p.held&p.waiting != 0 {
			return fmt.Errorf("payment %s has legs %b both held and blocked", p.ID, p.held&p.waiting)
		}
		counted.of(p.Payee != 0).Add(p.ID.Member(), 1)
		ties.Add(p.ID.Member(), int32(bits.OnesCount32(uint32(p.pinned))+bits.OnesCount32(uint32(p.waiting))))
		for i, fence := range p.Fences {
			if p.pinned.has(i) {
				pins[fence.Token] = append(pins[fence.Token], p)
			}
		}
		for i, leg := range p.Legs {
			if !p.waiting.has(i) {
				continue
			}
			if !s.Leases.Leased(leg.Account) && !s.Recalling() {
				return fmt.Errorf("payment %s is blocked on account %d, which is not leased", p.ID, leg.Account)
			}
			blocked[leg.Account] = append(blocked[leg.Account], p)
		}
	}
	switch {
	case !maps.EqualFunc(pins, s.pins, slices.Equal):
		return fmt.Errorf("the parts pin tokens %v, and the lists for %v say otherwise", slices.Sorted(maps.Keys(pins)), s.PinnedTokens())
	case !maps.EqualFunc(blocked, s.blocked, slices.Equal):
		return fmt.Errorf("the parts are blocked on accounts %v, and the lists for %v say otherwise",
			slices.Sorted(maps.Keys(blocked)), slices.Sorted(maps.Keys(s.blocked)))
	case !counted.equal(&s.rooms) || !ties.Equal(&s.ties):
		return fmt.Errorf("the parts and ties are %v and %v by member, and the quotas count %v and %v", counted, ties, s.rooms, s.ties)
	}
	return nil
}

// HeldLegs returns the legs that are prepared in the ledger.
func (s *Participant) HeldLegs() (legs []domain.Leg) {
	for _, p := range s.partsInOrder() {
		for i := range p.Legs {
			if p.held.has(i) {
				legs = append(legs, p.inLedger(i))
			}
		}
	}
	return legs
}

// PinnedTokens returns the tokens that fence a payment that may yet land somewhere.
func (s *Participant) PinnedTokens() []domain.Token { return slices.Sorted(maps.Keys(s.pins)) }

func (s *Participant) partsInOrder() (parts []*part) {
	firsts := slices.Collect(s.parts.all())
	for payment := range s.coordinator.open.all() {
		firsts = append(firsts, payment.parts)
	}
	for _, first := range firsts {
		for p := first; p != nil; p = p.next {
			parts = append(parts, p)
		}
	}
	slices.SortFunc(parts, func(a, b *part) int { return cmp.Compare(a.arrival, b.arrival) })
	return parts
}
