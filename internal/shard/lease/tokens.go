package lease

import (
	"iter"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// find returns the lease that a fence names, if it is current, unexpired and
// the fence's holder's. "No higher token seen" would not do: it admits a stale
// write that beats the successor's, and lets a liar lock everyone out.
func (t *Table) find(f domain.Fence) (*claim, *domain.Problem) {
	c := t.leases[f.Token]
	switch {
	case c == nil || c.pool.resource != f.Resource || c.draining || c.Due <= t.clock():
		return nil, stale(f)
	case f.Holder != 0 && f.Holder != c.terminal:
		return nil, domain.Refuse(domain.NotHolder, "token %d on %s is not %s's: only its holder may use it", f.Token, f.Resource, f.Holder)
	}
	return c, nil
}

func stale(f domain.Fence) *domain.Problem {
	return domain.Refuse(domain.StaleToken, "token %d is not a current lease on %s: acquire a new one, and read again before writing", f.Token, f.Resource)
}

// current is find for a fence that its own holder presents. To a member with no right to the resource,
// another's token is stale: "not the holder" would show that the resource exists and is leased.
func (t *Table) current(f domain.Fence) (*claim, *domain.Problem) {
	c, problem := t.find(f)
	if problem != nil && problem.Reason == domain.NotHolder && t.Permit(f.Resource, f.Holder) != nil {
		return nil, stale(f)
	}
	return c, problem
}

// Verify refuses a fence unless its holder may write under it now.
func (t *Table) Verify(f domain.Fence) *domain.Problem {
	_, problem := t.current(f)
	return problem
}

// Check returns the current lease that a fence names, for a caller that may read the resource.
// A zero holder matches any.
func (t *Table) Check(f domain.Fence) (*domain.Lease, *domain.Problem) {
	c, problem := t.find(f)
	if problem != nil {
		return nil, problem
	}
	return t.lease(c, t.clock()), nil
}

// Leased reports whether debits of an account need a token.
func (t *Table) Leased(account domain.AccountID) bool {
	return t.active[domain.Resource{Account: account}] != nil
}

func (t *Table) lease(c *claim, asked domain.LeaseTime) *domain.Lease {
	return &domain.Lease{Resource: c.pool.resource, Holder: c.terminal, Token: c.token, Slot: c.slot, ValidFor: max(t.promised(c).Sub(asked), 0)}
}

// Expiry returns when a token's lease runs out if nothing more is heard of it, and for how long it would
// last instead if it were accepted, or zero if that would change nothing. It must have a slot.
func (t *Table) Expiry(token domain.Token) (_ domain.LeaseTime, ifAccepted time.Duration) {
	c := t.leases[token]
	if t.untimed(c) && c.Due > c.granted.Add(c.ttl) {
		ifAccepted = c.ttl
	}
	return c.Due.Add(t.stopped), ifAccepted
}

// claim returns an acquisition that waits or holds, or nil.
func (t *Table) claim(k Key) *claim {
	c := t.claims[claimKey{t.active[k.Resource], k.Terminal, k.Ticket}]
	if c == nil {
		c = t.aside[k]
	}
	if c == nil || c.draining || c.Due <= t.clock() {
		return nil
	}
	return c
}

// Standing says where an acquisition stands, in answer to an attempt that was
// stamped at asked. A lease's validity is counted from then, and not from when
// the waiter first came: the holder adds it to the time it sent that attempt.
func (t *Table) Standing(k Key, asked domain.LeaseTime) (*domain.Standing, *domain.Problem) {
	switch c := t.claim(k); {
	case c == nil:
		return nil, domain.Refuse(domain.NotWaiting, "ticket %d neither holds nor waits for %s: its wait or its lease is over, so acquire with a new one", k.Ticket, k.Resource)
	case c.aside():
		return &domain.Standing{Position: 1}, nil
	case c.token == 0:
		return &domain.Standing{Position: uint32(indexOf(c.pool.waiters, c) + 1)}, nil
	default:
		return &domain.Standing{Lease: t.lease(c, asked.Add(-t.stopped))}, nil
	}
}

// Waits reports whether an acquisition is in a queue.
func (t *Table) Waits(k Key) bool {
	c := t.claim(k)
	return c != nil && c.token == 0 && !c.aside()
}

// Waiters visits every waiter, with those that have yet to accept their leases.
func (t *Table) Waiters() iter.Seq[Key] {
	return func(yield func(Key) bool) {
		for c := range t.timers.All() {
			if (c.token == 0 || c.unaccepted) && !yield(c.key()) {
				return
			}
		}
	}
}
