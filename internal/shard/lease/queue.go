package lease

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// endlessWait is the timer of a wait with no limit. Every waiter needs a timer, and no sum of times may overflow.
	endlessWait = 100 * 365 * 24 * time.Hour
	// retryAfter is the hint that comes with a refusal for want of room.
	retryAfter = 250 * time.Millisecond
)

// Acquire grants a lease or queues for one. Asking again with the same key
// finds the same claim, so a waiter keeps its place across retries.
func (t *Table) Acquire(k Key, serial domain.Serial, ttl, waitLimit time.Duration, gateway bool) (*domain.Standing, *domain.Problem) {
	if problem := t.serials.checkCeiling(k.Terminal, serial); problem != nil {
		return nil, problem
	}
	p, member := t.pool(k.Resource), k.Terminal.Member()
	if c := cmp.Or(t.claims[claimKey{p, k.Terminal, k.Ticket}], t.aside[k]); c != nil {
		c.serial = max(c.serial, serial)
		t.dirty.Touch(c)
		return t.Accept(k)
	}
	if problem := cmp.Or(t.permit(p, k.Terminal), t.serials.check(k.Terminal, serial)); problem != nil {
		return nil, problem
	}
	most := t.limits.ClaimsPerTerminal
	if gateway {
		most = t.limits.ClaimsPerGateway
	}
	switch {
	case t.lastToken+domain.Token(len(t.claims)+len(t.aside)) >= t.lastToken.Generation().LastToken():
		return nil, domain.Refuse(domain.NotPermitted, "this shard has no fencing tokens to grant: the cluster is a rehearsal, or an operator must run tollgate activate")
	case t.byTerminal.Of(k.Terminal) >= most:
		return nil, domain.Refuse(domain.Quota, "%s holds or waits for %d leases on this shard: release some", k.Terminal, most).After(retryAfter)
	case !t.byMember.Admits(member, t.limits.Claims):
		return nil, domain.Refuse(domain.Quota, "member %d has its share of this shard's leases and waiters: release some", member).After(retryAfter)
	case p.hasRoom():
	case waitLimit <= 0:
		return nil, domain.Refuse(domain.Busy, "%s is taken and %d wait: try later, or give a wait limit", k.Resource, len(p.waiters))
	case !p.queued.Admits(member, t.limits.WaitersPerResource):
		return nil, domain.Refuse(domain.QueueFull, "%d wait for %s, and member %d has its share: try later", len(p.waiters), k.Resource, member).After(retryAfter)
	}

	t.arrivals++
	c := &claim{Timer: timers.Timer{Arrival: t.arrivals}, claimKey: claimKey{p, k.Terminal, k.Ticket},
		serial: serial, ttl: min(ttl, t.limits.MaxLease)}
	t.admit(c)
	if p.hasRoom() {
		t.grant(c)
	} else {
		p.enqueue(c)
		if waitLimit >= domain.NoWaitLimit {
			waitLimit = endlessWait
		}
		t.timers.Set(c, t.clock().Add(waitLimit))
		if t.dirty.Version >= version.Fourth {
			c.waitEnds = c.Due
		}
		t.dirty.Touch(c)
	}
	return t.Standing(k, t.now.Lease)
}

// grant makes a claim a lease, with a token above every earlier one.
func (t *Table) grant(c *claim) {
	if !c.pool.hasRoom() {
		panic(fmt.Sprintf("lease: %s would be granted with %d leases on %d slots", c, len(c.pool.leases), c.pool.Slots))
	}
	if waiters := c.pool.waiters; len(waiters) > 0 && waiters[0].Arrival < c.Arrival {
		panic(fmt.Sprintf("lease: %s would overtake %s", c, waiters[0]))
	}
	t.lastToken++
	c.token = t.lastToken
	c.granted = t.clock()
	c.slot = c.pool.lowestFreeSlot()
	t.seat(c)
	t.Changed = append(t.Changed, c.pool.resource)
	t.timers.Set(c, t.clock().Add(c.ttl))
	t.dirty.Touch(c)
}

// Renew extends a lease. It never shortens one, since the holder may be relying
// on an earlier answer.
func (t *Table) Renew(f domain.Fence, ttl time.Duration) (*domain.Lease, *domain.Problem) {
	c, problem := t.current(f)
	if problem == nil {
		problem = t.permit(c.pool, f.Holder)
	}
	if problem != nil {
		return nil, problem
	}
	expiry := t.clock().Add(min(ttl, t.limits.MaxLease))
	wanted := c.pool.wanted(c) || t.payments.Blocked(f.Resource.Account) > 0
	if wanted && c.pool.MaxHold < domain.NoMaxHold {
		expiry = min(expiry, c.granted.Add(cmp.Or(c.pool.MaxHold, t.limits.MaxHold)))
	}
	if t.untimed(c) {
		t.accept(c)
	}
	c.unaccepted = false
	t.noteServed(c)
	t.timers.Set(c, max(c.Due, expiry))
	t.dirty.Touch(c)
	return t.lease(c, t.clock()), nil
}

// Release ends a current lease, and reports whether there was one. A zero
// holder ends anybody's.
func (t *Table) Release(f domain.Fence) (bool, *domain.Problem) {
	c, problem := t.current(f)
	switch {
	case problem == nil:
		t.end(c)
		return true, nil
	case problem.Reason == domain.StaleToken:
		return false, nil
	}
	return false, problem
}

// Withdraw ends an acquisition's wait or its lease, and reports whether there was one.
// If none of its attempts has arrived yet, none will be accepted.
func (t *Table) Withdraw(k Key, serial domain.Serial) (bool, *domain.Problem) {
	if problem := t.serials.checkCeiling(k.Terminal, serial); problem != nil {
		return false, problem
	}
	t.serials.retire(k.Terminal, serial)
	c := t.claim(k)
	if c == nil {
		return false, nil
	}
	t.end(c)
	return true, nil
}

// Expire ends at most limit leases and waits that are due.
func (t *Table) Expire(limit int) {
	for range limit {
		c, ok := t.timers.First()
		if !ok || c.Due > t.clock() {
			return
		}
		if t.mayStandAside(c) {
			t.setAside(c)
		} else {
			t.end(c)
		}
	}
}

// NextDue returns the earliest expiry, if any timer runs.
func (t *Table) NextDue() (domain.LeaseTime, bool) {
	if c, ok := t.timers.First(); ok {
		return c.Due.Add(t.stopped), true
	}
	return 0, false
}

// end ends a wait or a lease. A lease with payments still under way drains first.
func (t *Table) end(c *claim) {
	if c.token != 0 {
		t.Changed = append(t.Changed, c.pool.resource)
	}
	switch {
	case c.aside():
		t.Moved = append(t.Moved, c.key())
		t.forget(c)
	case c.token == 0:
		t.leaveQueue(c)
		t.forget(c)
	case t.payments.Pinned(c.token):
		if !c.draining { // its ticket can be withdrawn again
			c.pool.noteDraining(c)
		}
		c.draining = true
		t.timers.Stop(c)
		t.dirty.Touch(c)
		t.payments.Recall(c.token)
	default:
		t.handOver(c)
	}
}

func (t *Table) leaveQueue(c *claim) {
	c.pool.dequeue(c)
	t.Moved = append(t.Moved, c.key())
}

// Unpinned says that the last payment fenced by a token is out of the way.
func (t *Table) Unpinned(token domain.Token) {
	c := t.leases[token]
	if c == nil {
		panic(fmt.Sprintf("lease: token %d gave up its slot while a payment was fenced by it", token))
	}
	if c.draining {
		t.handOver(c)
	}
}

// handOver frees a lease's slot. Debits that waited without a token go first.
// Preparing them costs the waiters no time, and if they queued like waiters, a
// few long leases would keep every one of them past its deadline.
func (t *Table) handOver(c *claim) {
	t.unseat(c)
	t.sweep(c)
	t.forget(c)
	t.payments.Unblock(c.pool.resource.Account)
	t.promote(c.pool, t.firmAfter(c))
}

// promote grants free slots to the waiters, in order of arrival. A lease that would outlast firmUntil must be accepted, unless it is brief.
// So must a shorter one while the leader is cut off, so that its time does not begin before its waiter can be told.
func (t *Table) promote(p *pool, firmUntil domain.LeaseTime) {
	for p.hasRoom() && len(p.waiters) > 0 {
		c := p.waiters[0]
		t.leaveQueue(c)
		if c.Due > t.clock() && t.permit(p, c.terminal) == nil && t.confined.MayLease(c.terminal, p.resource) {
			c.firmUntil = firmUntil
			c.ttl = t.length(c)
			c.unaccepted = c.ttl > briefLease && (t.CutOff || t.clock().Add(c.ttl) > firmUntil)
			t.grant(c)
			if t.untimed(c) {
				t.timers.Set(c, max(c.Due, firmUntil.Add(turnFor)))
			}
		} else {
			t.forget(c) // it has given up, or lost the right while it waited
		}
	}
	if len(p.leases) == 0 {
		delete(t.active, p.resource)
	}
}
