package shard_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A lockedShard is one history of a shard that has one account. Two of them are the disk that survives and those that are lost.
type lockedShard struct {
	*shardtest.Cluster
	lock    call.OnResource
	tickets domain.Ticket
}

func newLockedShard(t *testing.T) *lockedShard {
	s := &lockedShard{Cluster: shardtest.NewAt(t, 1, version.First)}
	s.lock.Resource.Account = s.Account(0, 1)
	s.Open(s.lock.Resource.Account, shardtest.Euros(1, 100))
	return s
}

// acquire returns a token, or zero if the terminal waits or is refused.
func (s *lockedShard) acquire(terminal uint32, ttl, wait time.Duration) domain.Token {
	s.tickets++
	r := &call.Acquire{OnResource: s.lock, Ticket: s.tickets, Serial: domain.Serial(s.tickets), TTL: ttl, WaitLimit: wait}
	if standing, ok := s.Call(call.Call{Caller: domain.Terminal(1, terminal), Request: r}).(*domain.Standing); ok && standing.Lease != nil {
		return standing.Lease.Token
	}
	return 0
}

func (s *lockedShard) acceptLoss() { s.Apply(0, shard.Entry{Term: domain.TermLeap}) }

func (s *lockedShard) maxLease() time.Duration { return s.Shard(0).Limits.MaxLease }

func TestAnAcceptedLossWaitsOutTheLeasesThatItForgot(t *testing.T) {
	s := newLockedShard(t)
	s.acceptLoss()
	s.Advance(s.maxLease() - time.Millisecond)
	if token := s.acquire(1, time.Second, 0); token != 0 {
		t.Fatalf("token %d was granted while a forgotten lease may last", token)
	}
	s.Advance(time.Millisecond)
	if s.acquire(1, time.Second, 0) == 0 {
		t.Error("nothing is granted after max_lease")
	}
}

// On the lost disks, the first holder may have released the lock, and so may the waiter, and a third may hold it.
func TestAnAcceptedLossEndsTheLeasesAndWaitsThatItRemembers(t *testing.T) {
	s := newLockedShard(t)
	first := s.acquire(1, time.Second, 0)
	s.acquire(2, 5*time.Second, time.Hour)
	s.acceptLoss()
	if s.Shard(0).Leases.Verify(domain.Fence{Resource: s.lock.Resource, Token: first, Holder: domain.Terminal(1, 1)}) == nil {
		t.Error("a token that may have had a successor is accepted")
	}
	s.Advance(2 * time.Second)
	if s.Shard(0).Leases.Leased(s.lock.Resource.Account) {
		t.Error("the waiter was granted while a forgotten lease may last")
	}
}

func TestATurnThatAnAcceptedLossEndsIsNotProlonged(t *testing.T) {
	s := newLockedShard(t)
	s.acquire(1, time.Second, 0)
	s.acquire(2, 10*time.Second, time.Hour)
	s.Advance(2 * time.Second)
	waiter := lease.Key{Resource: s.lock.Resource, Terminal: domain.Terminal(1, 2), Ticket: s.tickets}
	if !s.Shard(0).Leases.Unaccepted(waiter) {
		t.Fatal("its turn has not come")
	}
	s.Apply(0, shard.Entry{Term: domain.TermLeap, Unheard: []lease.Key{waiter}})
	if s.Shard(0).Leases.Leased(s.lock.Resource.Account) {
		t.Error("its lease goes on, though the lost disks may have granted another")
	}
}

func TestAnAcceptedLossGivesOutNoTokenAgain(t *testing.T) {
	for name, earlier := range map[string]bool{"it forgets grants": false, "it forgets another loss too": true} {
		t.Run(name, func(t *testing.T) {
			lost, survivor := newLockedShard(t), newLockedShard(t)
			if earlier {
				lost.acceptLoss()
			}
			lost.Advance(lost.maxLease())
			forgotten := lost.acquire(1, time.Second, 0)

			survivor.Advance(2 * survivor.maxLease())
			survivor.acceptLoss()
			survivor.Advance(survivor.maxLease())
			if token := survivor.acquire(2, time.Second, 0); forgotten == 0 || token <= forgotten || token.Generation() != 0 {
				t.Errorf("token %d followed token %d", token, forgotten)
			}
		})
	}
}
