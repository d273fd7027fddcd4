// Package lease keeps one shard's locks and pools. A lock is a pool of one:
// there is one implementation, with one queue for each resource, in log order.
//
// It keeps two promises. Exclusion: a slot has at most one lease, and a token
// is accepted only while its lease is current. Fairness: first come, first served.
package lease

import (
	"fmt"
	"maps"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
	"github.com/tollgate-clearing/tollgate/internal/base/timers"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Payments is what leases need from the payments that this shard takes part in.
type Payments interface {
	// Pinned reports whether a payment fenced by the token may yet land somewhere.
	Pinned(domain.Token) bool
	// Recall asks for the undecided payments fenced by the token to be aborted.
	Recall(domain.Token)
	// Blocked returns how many debits wait for the account's lease to end.
	Blocked(domain.AccountID) int
	// Unblock prepares them, in order.
	Unblock(domain.AccountID)
}

// Accounts says who owns an account, and who may lease it.
type Accounts interface {
	Account(domain.AccountID) *domain.Account
	Permits(domain.AccountID, domain.MemberID) bool
}

// A Key names one acquisition.
type Key struct {
	Resource domain.Resource
	Terminal domain.TerminalID
	Ticket   domain.Ticket
}

func (k *Key) Fields(c *codec.Coder) {
	k.Resource.Fields(c)
	k.Terminal.Fields(c)
	codec.Uint(c, &k.Ticket)
}

// A Table is every resource that is held or waited for. An idle one takes no memory.
type Table struct {
	dirty    *rows.DirtySet
	now      *domain.Stamp
	limits   *domain.ShardLimits
	accounts Accounts
	payments Payments
	confined domain.Confinements

	// Invariant (exclusion): every token ever granted here is at most lastToken.
	// It stays within its generation, even if every waiter is granted.
	lastToken domain.Token
	// Invariant (fairness): every claim is numbered in the order of the log, and this is the last number.
	arrivals uint64
	// stopped is how far the table's clock is behind lease time. Invariant (exclusion): it never falls.
	stopped time.Duration

	// Invariant (exclusion): a resource is here exactly while it has a lease, current
	// or draining. That is what makes a debit of its account need a token.
	active   map[domain.Resource]*pool
	claims   map[claimKey]*claim // the leases and waiters of those pools
	aside    map[Key]*claim
	admitted int // since the maps were made
	// Invariant (exclusion): a token stays here while any payment fenced by it may yet land.
	leases map[domain.Token]*claim
	// Invariant (termination): every claim's timer runs, unless it is draining.
	timers  timers.Queue[*claim]
	serials serials

	declarations declarations

	// Both count the claims, with those that are aside.
	byTerminal quota.Tally[domain.TerminalID]
	byMember   quota.Tally[domain.MemberID]

	// IsRevoked must be set before anything is granted.
	IsRevoked func(domain.TerminalID) bool
	// CutOff says that waiters may be unable to reach the leader. The shard sets it for each entry.
	CutOff bool
	// Moved lists the waiters that have left their queues, granted or not. The
	// shard empties it before each entry.
	Moved []Key
	// Changed lists the resources whose holders have changed, some perhaps twice. The shard empties it likewise.
	Changed []domain.Resource
	// Written counts the bytes that writes have added to values and declarations, less those that they
	// have removed. It is for the leader's deposits, and is not kept, so only its changes mean anything.
	Written int
}

var countersKey = rows.Globals.Key('c')

func (t *Table) Fields(c *codec.Coder) {
	codec.Uint(c, &t.lastToken)
	codec.Uint(c, &t.arrivals)
	if c.Version >= version.Second {
		codec.Int(c, &t.stopped)
	}
}

// Load returns the table that is on disk. The shard keeps the time, the limits
// and the confinements up to date.
func Load(dirty *rows.DirtySet, now *domain.Stamp, limits *domain.ShardLimits, confined domain.Confinements, accounts Accounts, payments Payments) *Table {
	t := &Table{dirty: dirty, now: now, limits: limits, confined: confined, accounts: accounts, payments: payments,
		active: map[domain.Resource]*pool{}, claims: map[claimKey]*claim{}, aside: map[Key]*claim{}, leases: map[domain.Token]*claim{}}
	dirty.Get(countersKey, t)
	t.serials = loadSerials(dirty, now)
	t.declarations.load(dirty)
	// Claims load in order of arrival, which within a pool is also the order of tokens.
	rows.Load(dirty.Disk(), rows.Claims, func(c *claim) {
		if c.aside() {
			t.aside[c.key()] = c
			t.charge(c)
			t.timers.Set(c, c.Due)
			return
		}
		c.pool = t.pool(c.pool.resource)
		t.admit(c)
		if c.token == 0 {
			c.pool.enqueue(c)
		} else {
			t.seat(c)
		}
		if c.draining {
			c.pool.noteDraining(c)
		} else {
			t.timers.Set(c, c.Due)
		}
	})
	return t
}

// Checkpoint gives w the counters. The dirty set has the rest.
func (t *Table) Checkpoint(w rows.Writer) { t.dirty.Write(w, countersKey, t) }

// pool returns a resource's pool, which is a new one if the resource is idle.
func (t *Table) pool(r domain.Resource) *pool {
	if p := t.active[r]; p != nil {
		return p
	}
	return &pool{resource: r, declaration: t.declarations.get(r)}
}

// A Go map whose keys come and go doubles in the end, though it has no more of them. So the table's are made again after so many turnovers.
const turnovers, leastTurnover = 16, 1024

func remade[K comparable, V any](old map[K]V) map[K]V {
	fresh := make(map[K]V, len(old))
	maps.Copy(fresh, old)
	return fresh
}

// admit counts a claim, from when it first waits or holds until forget.
func (t *Table) admit(c *claim) {
	t.admitted++
	if t.admitted > turnovers*max(len(t.claims), leastTurnover) {
		t.admitted = 0
		t.active = remade(t.active)
		t.claims = remade(t.claims)
		t.leases = remade(t.leases)
	}
	t.active[c.pool.resource] = c.pool
	t.claims[c.claimKey] = c
	t.charge(c)
}

func (t *Table) charge(c *claim) {
	t.byTerminal.Add(c.terminal, 1)
	t.byMember.Add(c.terminal.Member(), 1)
}

func (t *Table) forget(c *claim) {
	t.serials.retire(c.terminal, c.serial)
	t.uncount(c)
}

func (t *Table) uncount(c *claim) {
	if c.aside() {
		delete(t.aside, c.key())
	}
	delete(t.claims, c.claimKey)
	t.byTerminal.Add(c.terminal, -1)
	t.byMember.Add(c.terminal.Member(), -1)
	t.timers.Stop(c)
	t.dirty.Drop(c)
}

// seat gives a granted claim its slot, until unseat.
func (t *Table) seat(c *claim) {
	p := c.pool
	if p.isTaken(c.slot) || t.leases[c.token] != nil {
		panic(fmt.Sprintf("lease: %s has another lease's slot or token", c))
	}
	p.taken.add(c.slot)
	p.leases = inOrder(p.leases, c)
	t.leases[c.token] = c
}

func (t *Table) unseat(c *claim) {
	if t.payments.Pinned(c.token) {
		panic(fmt.Sprintf("lease: %s would give up its slot while a payment is fenced by it", c))
	}
	p := c.pool
	p.taken[c.slot/64] &^= 1 << (c.slot % 64)
	p.leases = without(p.leases, c)
	if c.draining {
		p.draining = without(p.draining, c)
	}
	delete(t.leases, c.token)
}
