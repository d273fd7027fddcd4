package door

import (
	"hash/maphash"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// waiterPassFor is how long a waiter's pass outlasts its last answer.
const waiterPassFor = 10 * time.Second

// A pass exempts one request at a time from shedding. The door grants it when
// it has seen the reason itself: it delivered the invitation, the lease or the
// place in the queue. So votes and releases for invented ids have none.
type pass struct {
	until time.Duration
	cause domain.MemberID // the proposer's member, or the caller's own
	inUse bool
	last  bool // the vote is the only one that its payment needs
}

// A passKey is a keyed hash of what a pass is for. Zero is no pass.
type passKey uint64

var passSeed = maphash.MakeSeed()

func voteKey(id domain.PaymentID) passKey { return passKey(maphash.Comparable(passSeed, id)) | 1 }

// A leaseUse is what a holder or a waiter may do with a pass.
type leaseUse uint8

const (
	toRenew leaseUse = iota
	toAwait
	toRelease
)

func leaseKey(use leaseUse, resource domain.Resource, token domain.Token, ticket domain.Ticket) passKey {
	type key struct {
		use      leaseUse
		resource domain.Resource
		token    domain.Token
		ticket   domain.Ticket
	}
	return passKey(maphash.Comparable(passSeed, key{use, resource, token, ticket})) | 1
}

// passFor returns the pass that would cover a request, and whether the request
// uses it up. One that does is exempt from quotas too: it cannot be repeated.
func passFor(r call.Request) (key passKey, once bool) {
	switch r := r.(type) {
	case *call.Vote:
		return voteKey(r.ID), true
	case *call.Release:
		return leaseKey(toRelease, r.Resource, r.Token, r.Ticket), true
	case *call.Renew:
		return leaseKey(toRenew, r.Resource, r.Token, 0), false
	case *call.Await:
		return leaseKey(toAwait, r.Resource, 0, r.Ticket), false
	}
	return 0, false
}

// passes are one caller's. When a member has caused its share of them, further
// requests go without, and are shed only after proposals and polls.
type passes struct {
	held   map[passKey]pass
	shares shares
}

// use takes a pass, if it is there and free.
func (ps *passes) use(key passKey) (pass, bool) {
	p, ok := ps.held[key]
	if !ok || p.inUse {
		return p, false
	}
	p.inUse = true
	ps.held[key] = p
	return p, true
}

func (ps *passes) putBack(key passKey) {
	if p, ok := ps.held[key]; ok {
		p.inUse = false
		ps.held[key] = p
	}
}

func (ps *passes) drop(key passKey) {
	if p, ok := ps.held[key]; ok {
		ps.shares.release(p.cause)
		delete(ps.held, key)
	}
}

func (ps *passes) expire(now time.Duration) {
	for key, p := range ps.held {
		if p.until < now {
			ps.drop(key)
		}
	}
	if len(ps.held) == 0 {
		*ps = passes{} // an idle terminal keeps no map
	}
}

// backlog bounds a caller's passes, and each list of its unsent invitations and outcomes.
func (c *caller) backlog() int { return max(4096, 4*c.limits.InFlight) }

// grant gives a pass, or extends it. The caller's lock is held.
func (c *caller) grant(key passKey, p pass) {
	ps := &c.passes
	old, ok := ps.held[key]
	if !ok && !ps.shares.admit(p.cause, len(ps.held), c.backlog()) {
		return
	}
	if ps.held == nil {
		ps.held = make(map[passKey]pass)
	}
	p.inUse = old.inUse
	ps.held[key] = p
}

func (c *caller) grantOwn(key passKey, until time.Duration) {
	c.grant(key, pass{cause: c.id.Member(), until: until})
}

func (c *caller) grantVote(i *domain.Invitation, now time.Duration) {
	key, last := voteKey(i.ID), !awaitsOthers(&i.Terms, i.ID.Proposer, c.id)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.grant(key, pass{cause: i.ID.Proposer.Member(), until: now + i.Remaining, last: last})
}

// learn grants and ends the passes that an answer gives reason to. The caller's lock is held.
func (c *caller) learn(r call.Request, answer call.Answer, now time.Duration) {
	switch a := answer.(type) {
	case *domain.Payment:
		if pay, ok := r.(*call.Pay); ok && pay.Terms.VoteLater && a.State == domain.Pending {
			c.grantOwn(voteKey(a.ID), now+min(pay.Terms.VoteTimeout, time.Hour))
		}
	case *domain.Lease:
		if _, ok := r.(*call.Renew); ok {
			c.learnLease(a, now)
		}
	case *domain.Standing:
		switch r := r.(type) {
		case *call.Acquire:
			c.learnStanding(r.Resource, r.Ticket, a, now)
		case *call.Await:
			c.learnStanding(r.Resource, r.Ticket, a, now)
		}
	case *domain.Released:
		if r, ok := r.(*call.Release); ok {
			c.passes.drop(leaseKey(toRenew, r.Resource, r.Token, 0))
		}
	}
}

func (c *caller) learnStanding(resource domain.Resource, ticket domain.Ticket, s *domain.Standing, now time.Duration) {
	await, release := leaseKey(toAwait, resource, 0, ticket), leaseKey(toRelease, resource, 0, ticket)
	if s.Lease == nil {
		c.grantOwn(await, now+waiterPassFor)
		c.grantOwn(release, now+waiterPassFor)
		return
	}
	c.passes.drop(await)
	c.grantOwn(release, now+s.Lease.ValidFor)
	c.learnLease(s.Lease, now)
}

func (c *caller) learnLease(l *domain.Lease, now time.Duration) {
	c.grantOwn(leaseKey(toRenew, l.Resource, l.Token, 0), now+l.ValidFor)
	c.grantOwn(leaseKey(toRelease, l.Resource, l.Token, 0), now+l.ValidFor)
}
