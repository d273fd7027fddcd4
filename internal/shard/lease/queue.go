package lease

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
)

const (
	// endlessWait is the timer of a wait with no limit. Every waiter needs a timer, and no sum of times may overflow.
	endlessWait = 100 * 365 * 24 * time.Hour
	// firmFor is how long a waiter's lease lasts at least, even if it is never accepted. Those that run out in turn share that time.
	firmFor = 6 * time.Second
	// A lease of briefLease or less needs no accepting. Otherwise: it ends before its waiter's next call can come,
	// and so does each that follows it, so live waiters are all told that they do not wait.
	briefLease = 500 * time.Millisecond
	// prolongFor is how far beyond its firm time a lease can be prolonged, so those that run out in turn share it too.
	// Otherwise: a dead waiter keeps a lock for as long as half of the servers are out of reach.
	prolongFor = 30 * time.Second
	// A lease with less than prolongWithin left might not last until its leader next looks at it.
	prolongWithin = 1500 * time.Millisecond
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
	if c := t.claims[claimKey{p, k.Terminal, k.Ticket}]; c != nil {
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
	case t.lastToken+domain.Token(len(t.claims)) >= t.lastToken.Generation().LastToken():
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
		t.timers.Set(c, t.now.Lease.Add(waitLimit))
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
	c.granted = t.now.Lease
	c.slot = c.pool.lowestFreeSlot()
	t.seat(c)
	t.Changed = append(t.Changed, c.pool.resource)
	t.timers.Set(c, t.now.Lease.Add(c.ttl))
	t.dirty.Touch(c)
}

// Accept says where an acquisition stands. If it has been granted, its lease will now last its whole time.
// One that was prolonged starts now, though its maximum hold still counts from the grant.
func (t *Table) Accept(k Key) (*domain.Standing, *domain.Problem) {
	if t.Unaccepted(k) {
		c := t.claim(k)
		c.unaccepted = false
		if c.Due > max(c.granted.Add(c.ttl), t.now.Lease) {
			t.timers.Set(c, t.now.Lease.Add(c.ttl))
		}
		t.dirty.Touch(c)
	}
	return t.Standing(k, t.now.Lease)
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
	expiry := t.now.Lease.Add(min(ttl, t.limits.MaxLease))
	wanted := c.pool.wanted(c) || t.payments.Blocked(f.Resource.Account) > 0
	if wanted && c.pool.MaxHold < domain.NoMaxHold {
		expiry = min(expiry, c.granted.Add(cmp.Or(c.pool.MaxHold, t.limits.MaxHold)))
	}
	c.unaccepted = false
	t.timers.Set(c, max(c.Due, expiry))
	t.dirty.Touch(c)
	return c.lease(t.now.Lease), nil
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

// Drop takes a silent waiter out of its queue. If it has been granted in the meantime
// it keeps its lease for as long as anyone may have been told that it lasts.
func (t *Table) Drop(k Key) {
	if c := t.claim(k); c != nil && !t.Firm(k) {
		t.end(c)
	}
}

// Prolong starts a lease's time again, unless it has been accepted. Its waiter has not been told of it, and could not have been.
// It may have just fallen due, since it keeps its slot until Expire has ended it.
func (t *Table) Prolong(k Key) {
	if c := t.claims[claimKey{t.active[k.Resource], k.Terminal, k.Ticket}]; t.needsProlonging(c) {
		t.timers.Set(c, min(t.now.Lease.Add(c.ttl), c.firmUntil.Add(prolongFor)))
		t.dirty.Touch(c)
	}
}

// NeedsProlonging reports whether an unaccepted lease is near its end, and may yet be prolonged.
func (t *Table) NeedsProlonging(k Key) bool { return t.needsProlonging(t.claim(k)) }

func (t *Table) needsProlonging(c *claim) bool {
	if c == nil || c.draining || !c.unaccepted {
		return false
	}
	return c.Due < c.firmUntil.Add(prolongFor) && c.Due.Sub(t.now.Lease) < max(c.ttl/2, prolongWithin)
}

// Expire ends at most limit leases and waits that are due.
func (t *Table) Expire(limit int) {
	for range limit {
		c, ok := t.timers.First()
		if !ok || c.Due > t.now.Lease {
			return
		}
		t.end(c)
	}
}

// NextDue returns the earliest expiry, if any timer runs.
func (t *Table) NextDue() (domain.LeaseTime, bool) {
	if c, ok := t.timers.First(); ok {
		return c.Due, true
	}
	return 0, false
}

// end ends a wait or a lease. A lease with payments still under way drains first.
func (t *Table) end(c *claim) {
	if c.token != 0 {
		t.Changed = append(t.Changed, c.pool.resource)
	}
	switch {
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

// firmAfter returns until when the lease that follows c is firm. If c ran out with no sign of its waiter's life, the next
// has only what is left of c's time. Otherwise: a dead waiter's short lease runs out just before the crowd behind it
// is found silent, and the next of that crowd has a whole firmFor.
func (t *Table) firmAfter(c *claim) domain.LeaseTime {
	noSign := c.unaccepted || c.firmUntil != 0 && c.Due <= max(c.firmUntil, c.granted.Add(briefLease))
	if noSign && !c.draining && c.Due <= t.now.Lease {
		return c.firmUntil
	}
	return t.now.Lease.Add(firmFor)
}

// promote grants free slots to the waiters, in order of arrival. A lease that would outlast firmUntil must be accepted, unless it is brief.
// So must a shorter one while the leader is cut off, so that it can be prolonged.
func (t *Table) promote(p *pool, firmUntil domain.LeaseTime) {
	for p.hasRoom() && len(p.waiters) > 0 {
		c := p.waiters[0]
		t.leaveQueue(c)
		if c.Due > t.now.Lease && t.permit(p, c.terminal) == nil && t.confined.MayLease(c.terminal, p.resource) {
			c.firmUntil = firmUntil
			c.unaccepted = c.ttl > briefLease && (t.CutOff || t.now.Lease.Add(c.ttl) > firmUntil)
			t.grant(c)
		} else {
			t.forget(c) // it has given up, or lost the right while it waited
		}
	}
	if len(p.leases) == 0 {
		delete(t.active, p.resource)
	}
}
