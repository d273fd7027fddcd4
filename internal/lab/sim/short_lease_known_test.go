//go:build knownissue

// Known issue: witness-wait-ends-short-leases

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A client keeps a lease only if each renewal takes under two fifths of its length.
func TestALeaseOfASecondCanBeKeptBetweenDistantSites(t *testing.T) {
	s := distantStory(t, 130*time.Millisecond)
	lock := on(domain.Resource{Account: s.account(0, 1)})
	token := s.alice.await(&call.Acquire{OnResource: lock, Ticket: 1, TTL: time.Minute}).(*domain.Standing).Lease.Token
	for range 20 {
		began := s.now
		s.once(s.alice, s.leaderOf(0), &call.Renew{OnResource: lock, Token: token, TTL: time.Minute})
		if took := s.now - began; took > 400*time.Millisecond {
			t.Fatalf("a renewal took %v", took)
		}
	}
}
