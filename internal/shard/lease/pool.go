package lease

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A pool leases a resource's slots.
type pool struct {
	resource domain.Resource
	declaration

	// Invariant (exclusion): each lease has a slot of its own, and taken has a bit
	// for exactly those slots. A pool that has shrunk may have more leases than
	// slots, and grants none until it has fewer.
	// Invariant (fairness): leases are in order of arrival, which is also the order
	// of their tokens, and each arrived before everyone who waits. Only claims that were passed over are exceptions.
	leases   []*claim
	taken    slotSet
	draining []*claim // those of the leases that are, in the same order

	// Invariant (fairness): if anyone waits, no slot is free.
	// Otherwise: A waits, B releases, C arrives and overtakes A.
	// In order of arrival. When full, newcomers are refused; nobody is evicted.
	waiters []*claim
	queued  quota.Tally[domain.MemberID] // counts the waiters
}

// A claim is a waiter, which becomes a lease, which may have to drain.
type claim struct {
	// Due is when a waiter gives up or a lease expires.
	// Invariant (exclusion): an accepted lease's Due never moves earlier, since its holder counts on it. Only a restore or an accepted loss moves it, and no grant follows until it has passed.
	timers.Timer
	claimKey
	serial    domain.Serial // the highest of its attempts
	ttl       time.Duration
	token     domain.Token // zero while waiting
	granted   domain.LeaseTime
	firmUntil domain.LeaseTime // zero unless it was granted from the queue
	// waitEnds is when its wait limit is over. It is zero unless it has queued, from version 4, and once its token has been used.
	waitEnds domain.LeaseTime
	slot     uint32
	// A waiter may have died before its turn. So its lease is unaccepted until one of its calls has been logged since.
	// Invariant (exclusion): nobody is told that such a lease lasts beyond Table.promised, and Drop ends none before that.
	unaccepted bool
	// A draining lease has ended, but keeps its slot until no payment that it
	// fenced can land any more. Otherwise: the fence is on shard F and the debit
	// on D; the commit reaches F first; F grants the next token; its holder
	// reads D; and then the old token's write lands there.
	// Invariant (termination): a draining lease is pinned, so its last payment will end it.
	draining bool
	// Invariant: every tombstone has a lease that may write its value and that sweeps when it ends.
	sweeps  bool
	passing passing
	rows.Mark
}

type claimKey struct {
	pool     *pool
	terminal domain.TerminalID
	ticket   domain.Ticket
}

func (c *claim) key() Key { return Key{c.pool.resource, c.terminal, c.ticket} }

func (c *claim) String() string {
	return fmt.Sprintf("%s's claim on %s (arrival %d, token %d, slot %d)", c.terminal, c.pool.resource, c.Arrival, c.token, c.slot)
}

func (c *claim) AppendKey(b []byte) []byte { return rows.Claims.AppendKey(b, c.Arrival) }

func (c *claim) Fields(d *codec.Coder) {
	if d.Reading() {
		c.pool = new(pool) // Load swaps in the shared one
	}
	c.pool.resource.Fields(d)
	c.terminal.Fields(d)
	codec.Uint(d, &c.ticket)
	codec.Uint(d, &c.serial)
	c.Timer.Fields(d)
	codec.Int(d, &c.ttl)
	codec.Uint(d, &c.token)
	codec.Int(d, &c.granted)
	codec.Uint(d, &c.slot)
	d.Bool(&c.unaccepted)
	codec.Int(d, &c.firmUntil)
	d.Bool(&c.draining)
	d.Bool(&c.sweeps)
	if d.Version >= version.Fourth {
		codec.Int(d, &c.waitEnds)
		codec.Uint(d, &c.passing)
	}
}

func (p *pool) hasRoom() bool { return len(p.leases) < int(p.Slots) }

// wanted reports whether a lease must end for those who wait to be served: one for
// each waiter, and any by which the pool has shrunk. The oldest go first. One that
// is draining is not counted on, since it lasts for as long as another shard is down.
func (p *pool) wanted(c *claim) bool {
	if len(p.waiters) == 0 {
		return false
	}
	needed := len(p.waiters) + len(p.leases) - int(p.Slots)
	olderAndDraining, _ := slices.BinarySearchFunc(p.draining, c, byArrival)
	return indexOf(p.leases, c)-olderAndDraining < needed
}

func byArrival(a, b *claim) int { return cmp.Compare(a.Arrival, b.Arrival) }

func (p *pool) noteDraining(c *claim) {
	i, _ := slices.BinarySearchFunc(p.draining, c, byArrival)
	p.draining = slices.Insert(p.draining, i, c)
}

func (p *pool) isTaken(slot uint32) bool { return p.taken.has(slot) }

func (p *pool) lowestFreeSlot() uint32 {
	for i, word := range p.taken {
		if ^word != 0 {
			return uint32(i*64 + bits.TrailingZeros64(^word))
		}
	}
	return uint32(len(p.taken) * 64)
}

func (p *pool) enqueue(c *claim) {
	p.waiters = inOrder(p.waiters, c)
	p.queued.Add(c.terminal.Member(), 1)
}

func (p *pool) dequeue(c *claim) {
	p.waiters = without(p.waiters, c)
	p.queued.Add(c.terminal.Member(), -1)
}

// indexOf finds c among claims that are in order of arrival.
func indexOf(claims []*claim, c *claim) int {
	i, found := slices.BinarySearchFunc(claims, c, byArrival)
	if !found {
		panic(fmt.Sprintf("lease: %s is not in its place among %d", c, len(claims)))
	}
	return i
}

// without removes c, moving whichever side is shorter: the head leaves for free.
func without(claims []*claim, c *claim) []*claim {
	i := indexOf(claims, c)
	if i > len(claims)/2 {
		return slices.Delete(claims, i, i+1)
	}
	copy(claims[1:], claims[:i])
	claims[0] = nil
	return claims[1:]
}
