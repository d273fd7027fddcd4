package lease

import "slices"

// A waiter that cannot be heard may be dead, so the queue must move on without it. It may be alive, so from version 4 it is only set aside.
// Its next call puts it back among the waiters, in its order of arrival. The leader drops it once it has been silent while it could have been heard.

// A passing says whether a claim has been passed over.
type passing uint8

const (
	setAside passing = 1 + iota // it is in no pool
	cameBack                    // others that arrived later may have been served first
)

func (c *claim) aside() bool { return c.passing == setAside }

// mayStandAside reports whether a claim's owner may still be waiting. In a cut, it may never have heard even of a lease that is accepted.
func (t *Table) mayStandAside(c *claim) bool {
	return c.waitEnds > t.clock() && (c.token == 0 || c.unaccepted || t.CutOff)
}

// noteServed follows a use of a lease's token, which shows that its wait is over.
func (t *Table) noteServed(c *claim) {
	if c.waitEnds != 0 {
		c.waitEnds = 0
		t.dirty.Touch(c)
	}
}

// setAside takes a claim out of its queue, or takes back a lease whose token was never used.
func (t *Table) setAside(c *claim) {
	t.Moved = append(t.Moved, c.key())
	if c.aside() {
		return
	}
	p, held, firmUntil := c.pool, c.token != 0, t.firmAfter(c)
	if held {
		t.Changed = append(t.Changed, p.resource)
		t.unseat(c)
		t.sweep(c)
	} else {
		p.dequeue(c)
	}
	delete(t.claims, c.claimKey)
	c.pool = &pool{resource: p.resource} // the shared one may go idle
	c.token = 0
	c.unaccepted = false
	c.sweeps = false
	c.firmUntil = 0
	c.passing = setAside
	t.aside[c.key()] = c
	t.timers.Set(c, c.waitEnds)
	t.dirty.Touch(c)
	if held {
		t.payments.Unblock(p.resource.Account)
		t.promote(p, firmUntil)
	}
}

// takeBack follows a call by a waiter that has been set aside.
func (t *Table) takeBack(c *claim) {
	delete(t.aside, c.key())
	p := t.pool(c.pool.resource)
	c.pool = p
	c.passing = cameBack
	t.active[p.resource] = p
	t.claims[c.claimKey] = c
	p.enqueue(c)
	t.dirty.Touch(c)
	t.promote(p, t.clock().Add(firmFor))
}

// Aside reports whether a waiter has been set aside.
func (t *Table) Aside(k Key) bool {
	c := t.claim(k)
	return c != nil && c.aside()
}

// inOrder adds c to claims that are in order of arrival.
func inOrder(claims []*claim, c *claim) []*claim {
	if c.passing != cameBack {
		return append(claims, c)
	}
	i, _ := slices.BinarySearchFunc(claims, c, byArrival)
	return slices.Insert(claims, i, c)
}
