package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

func TestALeaseOfASecondCanBeKeptBetweenDistantSites(t *testing.T) {
	distantStory(t, 130*time.Millisecond).keepLease(time.Second)
}

// The holder's door has the lead at first, and is a round trip away from it afterwards.
func TestALeaseOfASecondOutlastsAHandoverBetweenDistantSites(t *testing.T) {
	t.Parallel()
	for i, ms := range []time.Duration{1000, 1000, 1000, 1000, 1500, 1800, 1900, 2000} {
		ttl, phase := ms*time.Millisecond, time.Duration(i%4)*50*time.Millisecond
		s := distantStory(t, 130*time.Millisecond)
		s.runFor(8 * time.Second)
		leader, followers := s.cast(0)
		term := leader.status().Term
		s.after(3*time.Second+phase, func() {
			leader.post(func(n *node.Replica) { _ = n.Raft.HandOver(followers[0].replica) }) // if it refuses, the term stays
		})
		s.keepLease(ttl)
		if leader.status().Term == term {
			t.Error("the lead did not move")
		}
	}
}

func TestALeaseOfASecondAndAHalfOutlastsAHandoverBetweenDistantSites(t *testing.T) {
	s := distantStory(t, 130*time.Millisecond)
	first := s.leaderOf(0)
	s.keepLease(1500 * time.Millisecond)
	if s.leaderOf(0) == first {
		t.Error("the lead did not move")
	}
}

// keepLease renews as the clients do: every fifth of the lease, without waiting for the last answer. The lease is the holder's from
// the first answer on. Each later one must come with a tenth of the lease to spare, since `tollgate lock` stops its job then.
func (s *story) keepLease(ttl time.Duration) {
	t, door := s.t, s.leaderOf(0)
	lock := on(domain.Resource{Account: s.account(0, 1)})
	token := s.alice.await(&call.Acquire{OnResource: lock, Ticket: 1, TTL: ttl}).(*domain.Standing).Lease.Token
	var expiry, slowest time.Duration
	answered := 0
	for range 100 {
		sent := s.now
		s.alice.send(door, &call.Renew{OnResource: lock, Token: token, TTL: ttl}, func(answer call.Answer) {
			lease, renewed := answer.(*domain.Lease)
			if !renewed || answered > 0 && s.now > expiry-ttl/10 {
				t.Errorf("at %v, with the lease certain until %v, a renewal got %s", s.now, expiry, describe(answer))
				return
			}
			answered++
			slowest = max(slowest, s.now-sent)
			expiry = max(expiry, sent+lease.ValidFor*99/100-5*time.Millisecond)
		})
		s.runFor(ttl / 5)
	}
	if s.now > expiry || answered < 95 {
		t.Errorf("at %v, the lease is certain until %v, after %d answers", s.now, expiry, answered)
	}
	t.Logf("the slowest renewal took %v", slowest)
}
