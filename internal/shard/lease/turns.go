package lease

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A waiter may have died before its turn, or be out of reach. One rule serves both: time counts against a claim only
// if its owner could have used it. So the table's clock stops while the shard stands still, and a lease from the queue
// is not timed until its waiter has accepted it. Till then the leader drops it for silence, as it would its place.
const (
	// firmFor is how long a waiter's lease lasts at least, even if it is never accepted. Those that run out in turn share that time.
	firmFor = 6 * time.Second
	// A lease of briefLease or less needs no accepting. Otherwise: it ends before its waiter's next call can come,
	// and so does each that follows it, so live waiters are all told that they do not wait.
	briefLease = 500 * time.Millisecond
	// turnFor is how far beyond its firm time a lease waits to be accepted, so those that run out in turn share it too.
	// Otherwise: a dead waiter keeps a lock for as long as half of the servers are out of reach.
	turnFor = 30 * time.Second
	// pauseCounts is how much of a pause passes on the table's clock. Otherwise: every round of a shard is slow, and no lease ever ends.
	pauseCounts = 500 * time.Millisecond
)

// clock returns the time by which claims are granted and fall due.
func (t *Table) clock() domain.LeaseTime { return t.now.Lease.Add(-t.stopped) }

// NotePause says for how long the shard stood still before this entry, and for how long its log was stuck. The two overlap.
func (t *Table) NotePause(gap, stalled time.Duration) { t.stopped += max(gap-pauseCounts, stalled, 0) }

// untimed reports whether a lease's time has yet to begin. In version 1 it began at the grant, and Prolong restarted it.
func (t *Table) untimed(c *claim) bool { return c.unaccepted && t.dirty.Version >= version.Second }

// promised returns until when a lease is sure to last.
func (t *Table) promised(c *claim) domain.LeaseTime {
	switch {
	case t.untimed(c):
		return min(c.firmUntil, c.granted.Add(c.ttl), c.Due)
	case c.unaccepted:
		return min(c.firmUntil, c.Due)
	}
	return c.Due
}

// Accept says where an acquisition stands. If it has been granted, its lease will now last its whole time.
func (t *Table) Accept(k Key) (*domain.Standing, *domain.Problem) {
	if t.Aside(k) {
		t.takeBack(t.claim(k))
	}
	if t.Unaccepted(k) {
		t.accept(t.claim(k))
	}
	return t.Standing(k, t.now.Lease)
}

// accept begins a lease's time, though its maximum hold still counts from the grant.
func (t *Table) accept(c *claim) {
	if c.Due > max(c.granted.Add(c.ttl), t.clock()) {
		due := t.clock().Add(t.length(c))
		if t.dirty.Version >= version.Third {
			due = max(due, t.promised(c))
		}
		t.timers.Set(c, due)
	}
	c.unaccepted = false
	t.dirty.Touch(c)
}

// length returns how long a lease lasts if its time begins now. The limit may have been lowered since it was asked for.
func (t *Table) length(c *claim) time.Duration {
	if t.dirty.Version < version.Third {
		return c.ttl
	}
	return min(c.ttl, t.limits.MaxLease)
}

// Use follows a write under a current token, which accepts its lease. Otherwise a holder could work first, and have its whole time afterwards.
func (t *Table) Use(token domain.Token) {
	c := t.leases[token]
	if c == nil {
		return
	}
	t.noteServed(c)
	if c.unaccepted && t.dirty.Version >= version.Third {
		t.accept(c)
	}
}

// Reconsider follows a change of who may lease a resource, or of its hold. A lease that the owner wants back, and that
// has yet to be accepted, runs from its grant. So the owner waits for no longer than one max_lease.
func (t *Table) Reconsider(r domain.Resource, holdLowered bool) {
	p := t.active[r]
	if p == nil || t.dirty.Version < version.Third {
		return
	}
	for _, c := range p.leases {
		if c.unaccepted && !c.draining && (holdLowered || t.permit(p, c.terminal) != nil) {
			t.timers.Set(c, min(c.Due, c.granted.Add(c.ttl)))
			t.dirty.Touch(c)
		}
	}
}

// Unaccepted reports whether a waiter has been granted a lease, and has yet to accept it, or has been set aside. Either way its next call must be logged.
func (t *Table) Unaccepted(k Key) bool {
	c := t.claim(k)
	return c != nil && (c.unaccepted || c.aside())
}

// FirmFor returns for how long a lease is sure to last. Drop would leave it until then.
func (t *Table) FirmFor(k Key) time.Duration {
	if c := t.claim(k); c != nil && c.token != 0 {
		return max(t.promised(c).Sub(t.clock()), 0)
	}
	return 0
}

// Drop takes a silent waiter out of its queue. If it has been granted in the meantime
// it keeps its lease for as long as anyone may have been told that it lasts.
func (t *Table) Drop(k Key) {
	switch c := t.claim(k); {
	case c == nil || t.FirmFor(k) > 0:
	case t.CutOff && t.mayStandAside(c): // it may have left a sound door for one that the leader cannot hear
		t.setAside(c)
	default:
		t.end(c)
	}
}

// firmAfter returns until when the lease that follows c is firm. If c ran out with no sign of its waiter's life, the next
// has only what is left of c's time. Otherwise: a dead waiter's short lease runs out just before the crowd behind it
// is found silent, and the next of that crowd has a whole firmFor.
func (t *Table) firmAfter(c *claim) domain.LeaseTime {
	noSign := c.unaccepted || c.firmUntil != 0 && c.Due <= max(c.firmUntil, c.granted.Add(briefLease))
	if noSign && !c.draining && c.Due <= t.clock() {
		return c.firmUntil
	}
	return t.clock().Add(firmFor)
}

// Prolong starts an unaccepted lease's time again if it is near its end. Only entries of version 1 ask for that.
func (t *Table) Prolong(k Key) {
	const nearItsEnd = 1500 * time.Millisecond
	c := t.claims[claimKey{t.active[k.Resource], k.Terminal, k.Ticket}]
	if c == nil || c.draining || !c.unaccepted {
		return
	}
	if bound := c.firmUntil.Add(turnFor); c.Due < bound && c.Due.Sub(t.clock()) < max(c.ttl/2, nearItsEnd) {
		t.timers.Set(c, min(t.clock().Add(c.ttl), bound))
		t.dirty.Touch(c)
	}
}
