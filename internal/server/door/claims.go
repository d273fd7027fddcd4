package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// claimsFor is how long a connection is taken to keep a place or a lease after it has asked to. It is a waiter's grace period.
const claimsFor = 6 * time.Second

// longLeases says how long a connection keeps the leases that outlast claimsFor. It is replaced, and never changed.
//
// Invariant (exclusion costs no live lease): a connection keeps a lease for as long as it was granted, however seldom it renews.
type longLeases struct {
	// The one that was last granted or renewed counts until it is released. Any others count until they would run out.
	resource           domain.Resource
	token              domain.Token
	until, othersUntil time.Duration
}

// claims reports whether the connection keeps a lease, or a place in a queue.
func (c *conn) claims(now time.Duration) bool {
	if now < time.Duration(c.claimsUntil.Load()) {
		return true
	}
	held := c.leases.Load()
	return held != nil && now < max(held.until, held.othersUntil)
}

// noteClaim is told of each request that comes on a connection.
func (c *conn) noteClaim(r call.Request) {
	switch r := r.(type) {
	case *call.Acquire, *call.Await, *call.Renew:
		c.claimsUntil.Store(int64(c.under.door.now() + claimsFor))
	case *call.Release:
		held := c.leases.Load()
		if held != nil && held.resource == r.Resource && held.token == r.Token {
			c.leases.CompareAndSwap(held, &longLeases{othersUntil: held.othersUntil}) // if another has come meanwhile, this one runs out
		}
	}
}

// noteGrant is told of each answer that goes out on a connection.
func (c *conn) noteGrant(answer call.Answer) {
	lease, _ := answer.(*domain.Lease)
	if standing, ok := answer.(*domain.Standing); ok {
		lease = standing.Lease
	}
	if lease == nil || lease.ValidFor <= claimsFor {
		return
	}
	for replaced := false; !replaced; {
		held := c.leases.Load()
		next := &longLeases{resource: lease.Resource, token: lease.Token, until: c.under.door.now() + lease.ValidFor}
		if held != nil {
			next.othersUntil = held.othersUntil
		}
		if held != nil && (held.resource != lease.Resource || held.token != lease.Token) {
			next.othersUntil = max(held.othersUntil, held.until)
		}
		replaced = c.leases.CompareAndSwap(held, next)
	}
}
