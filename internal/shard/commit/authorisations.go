package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// An authorisation is two-phase commit with a long pause before the last vote. Participants
// need know nothing of the pause, since they have no timers and wait for a decision anyway.

// rooms count what is open, by proposing member. Authorisations may stay for weeks, so they have a room of their own.
type rooms struct{ payments, authorisations quota.Tally[domain.MemberID] }

func (r *rooms) of(authorisation bool) *quota.Tally[domain.MemberID] {
	if authorisation {
		return &r.authorisations
	}
	return &r.payments
}

func (r *rooms) admit(member domain.MemberID, authorisation bool, limits *domain.ShardLimits) bool {
	if authorisation {
		return r.authorisations.Admits(member, limits.Authorisations)
	}
	return r.payments.Admits(member, limits.OpenPayments)
}

func (r *rooms) equal(other *rooms) bool {
	return r.payments.Equal(&other.payments) && r.authorisations.Equal(&other.authorisations)
}

// Authorisations returns how many of the open payments are authorisations.
func (c *Coordinator) Authorisations() int { return c.authorisations }

// places returns how much of its room a payment takes: one for each other shard that its abort may have
// to tell, and at least one. So the rooms bound the work that can fall due at one moment. Details take one for each 512 bytes, so they bound memory too.
func (c *Coordinator) places(p *Payment) (places int32) {
	for i, shard := range p.shards() {
		if shard != c.Self && !slices.Contains(p.shards()[:i], shard) {
			places++
		}
	}
	return max(places, 1) + int32(len(p.Terms.Details)/512)
}

// count notes that a payment has opened, given 1, or has been settled, given -1.
func (c *Coordinator) count(p *Payment, change int32) {
	c.rooms.of(p.Terms.Authorisation()).Add(p.ID.Member(), change*c.places(p))
	if p.Terms.Authorisation() {
		c.authorisations += int(change)
	}
}

// AuthorisedBy returns a page of the authorisations that a terminal has agreed to, newest id first. It leaves out those whose
// payee's member is suspended, so that a thief cannot hide one accomplice behind another. It looks at every open payment.
func (c *Coordinator) AuthorisedBy(terminal domain.TerminalID, after *domain.PaymentID, limit int) []*Payment {
	var found []*Payment
	for p := range c.open.all() {
		if after != nil && p.ID.Compare(*after) >= 0 {
			continue
		}
		agreed := p.bit(terminal) != 0 || slices.Contains(p.CastBy(), terminal)
		if p.State == domain.Authorised && agreed && !c.Confinements.Suspended(domain.Terminal(p.ID.Member(), 0)) {
			at, _ := slices.BinarySearchFunc(found, p, func(a, b *Payment) int { return b.ID.Compare(a.ID) })
			found = slices.Insert(found, at, p)
			found = found[:min(limit, len(found))]
		}
	}
	return found
}

// forbiddenCredit returns an account that an authorisation's proposer may not credit, or 0. Two kinds need the owner or a delegate:
// the payee's, since a partial capture comes out of that credit, and a guarded one, which no stranger may keep from closing.
//
// Invariant: every credit of an authorisation is prepared. So unlike a closing, a guard needs no word to other shards.
func (s *Participant) forbiddenCredit(m *Prepare) domain.AccountID {
	if m.Payee == 0 {
		return 0
	}
	for _, leg := range m.Legs {
		restricted := leg.Account == m.Payee || !leg.Debit() && s.ledger.Guarded(leg.Account)
		if restricted && !s.ledger.Permits(leg.Account, m.ID.Member()) {
			return leg.Account
		}
	}
	return 0
}

// authorise binds everyone but the payee, and starts the time that it has to capture.
func (c *Coordinator) authorise(p *Payment) {
	p.State = domain.Authorised
	p.Deadline = c.Now.Wall + domain.WallTime(p.Terms.CaptureWithin)
	p.leaptBefore = c.gaps.leapt
	c.deadlines.Set(p, c.clock.Add(p.Terms.CaptureWithin))
	c.noteAuthorised(p)
	c.endDraw(p)
}

// capture commits an authorised payment, whose payee has said yes to an amount that checkCapture has passed.
//
// It looks at no revocation. The others' yeses became final when it was authorised, as if they had paid then.
func (c *Coordinator) capture(p *Payment, amount int64) {
	_, all := p.Terms.Capturable()
	c.decide(p, domain.Outcome{State: domain.Committed, Captured: cmp.Or(amount, all)})
}

// checkCapture refuses the payee's yes to an authorisation. An amount of zero means all.
func (p *Payment) checkCapture(amount int64) *domain.Problem {
	if problem := p.checkUndrawn(); problem != nil {
		return problem
	}
	least, all := p.Terms.Capturable()
	amount = cmp.Or(amount, all)
	switch {
	case p.Terms.Reservation() && (amount < least || amount > all):
		return domain.Refuse(domain.BadAmount, "payment %s was a reservation, and has ended: there is nothing to capture", p.ID)
	case amount < least || amount > all:
		return domain.Refuse(domain.BadAmount, "authorisation %s can be captured for %d to %d of its currency's smallest unit, "+
			"since every credit but the payee's is paid in full: give such an amount, or void it", p.ID, least, all)
	case p.State == domain.Pending:
		return domain.Refuse(domain.Busy, "payment %s is not authorised yet: wait until it is, and then capture it", p.ID)
	case p.State == domain.Committed && p.Captured != amount: // "committed" would tell a second till that it has its amount
		return domain.Refuse(domain.IDReused, "authorisation %s was captured for another amount, and can be captured only once: ask for its status", p.ID)
	}
	return nil
}

// left returns how much of the held amount a capture did not take. For any other outcome it is zero.
func (r *Record) left() int64 {
	if r.Captured == 0 {
		return 0
	}
	_, all := r.Terms.Capturable()
	return all - r.Captured
}

// Posted returns the legs that a payment moves if it commits. After a partial capture they are not those of its terms.
func (r *Record) Posted() []domain.Leg {
	left := r.left()
	if left == 0 {
		return r.Terms.Legs
	}
	legs := make([]domain.Leg, len(r.Terms.Legs))
	for i, leg := range r.Terms.Legs {
		legs[i] = leg.Less(left, r.Terms.Payee())
	}
	return legs
}
