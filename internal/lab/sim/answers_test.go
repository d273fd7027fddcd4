package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

// The payer's shard is cut off just before the last vote.
func TestNobodyHearsCommittedBeforeThePayersShardHasIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	door := s.leaderOf(0)
	s.alice.listen(door)
	s.bob.listen(door)
	pay := s.transfer(s.alice, s.account(1, 0), s.account(0, 0))
	pay.ID.Anchor = s.account(0, 0)
	vote := needing(pay, s.bob)
	s.expect("pending", s.once(s.alice, door, pay))
	s.runFor(100 * time.Millisecond)

	heal := s.network.isolate(s.replicasOf(1)...)
	s.expect("unknown", s.once(s.bob, door, vote))
	s.expect("unknown", s.once(s.alice, door, &call.Status{ID: pay.ID}))
	s.expect("unknown", s.once(s.alice, door, &call.Status{ID: pay.ID, Detail: true, Receipt: true}))
	s.expect("unknown", s.once(s.alice, door, pay))
	if len(s.alice.notices)+len(s.bob.notices) > 0 {
		t.Fatalf("notices were sent: %v and %v", s.alice.notices, s.bob.notices)
	}
	heal()
	s.within(2*time.Second, "the voter is told", func() bool { return len(s.bob.notices) > 0 })
	s.expect("committed", &s.bob.notices[0])
	s.end()
}

// One leader logs a proposal. The door sends it again to the next, which refuses it.
// The payment exists all the same, though with its proposer revoked it can only abort.
func TestARefusalAfterACopyThatMayHaveCountedIsUnknown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	first, followers := s.cast(0)
	pay := s.transfer(s.carol, s.account(0, 0), s.account(0, 1))
	vote := needing(pay, s.bob)
	pay.Wait = true
	var answer call.Answer
	s.carol.send(followers[0], pay, func(a call.Answer) { answer = a })
	s.runFor(50 * time.Millisecond)

	s.expect("done", s.once(s.operator, first, &call.Revoke{Terminal: s.carol.id}))
	first.post(func(n *node.Replica) { n.Raft.HandOver(followers[1].replica) })
	s.within(time.Second, "the door answers", func() bool { return answer != nil })
	s.expect("unknown", answer)
	if reason := answer.(*domain.Problem).Reason; reason != domain.Revoked {
		t.Fatalf("the second copy was not refused: %v", reason)
	}
	s.expect("pending", s.bob.await(&call.Status{ID: pay.ID}))
	s.expect("aborted", s.bob.await(vote))
	s.end()
}

// A queuer waits for a lease as a client does, and keeps its last attempt's time and answer.
type queuer struct {
	sentAt time.Duration
	lease  *domain.Lease
}

func (s *story) queue(t *terminal, door *server, acquire *call.Acquire) *queuer {
	q := &queuer{}
	var follow func(call.Answer)
	follow = func(answer call.Answer) {
		if standing, ok := answer.(*domain.Standing); ok && standing.Lease != nil {
			q.lease = standing.Lease
			return
		}
		q.sentAt = s.now
		t.send(door, &call.Await{OnResource: acquire.OnResource, Ticket: acquire.Ticket, Wait: true}, follow)
	}
	q.sentAt = s.now
	t.send(door, acquire, follow)
	return q
}

func (q *queuer) granted() bool { return q.lease != nil }

// The fence is on shard F and the debit on D. The commit reaches F while the link to D lags.
func TestNoWriteLandsAfterANewerGrant(t *testing.T) {
	t.Parallel()
	const coordinator, f, d = 0, 1, 2
	s := newStory(t, calm(3, 3))
	door, lock := s.leaderOf(f), domain.Resource{Account: s.account(f, 0)}
	first := s.queue(s.alice, door, &call.Acquire{OnResource: on(lock), Ticket: 1})
	s.within(time.Second, "Alice holds the lease", first.granted)
	pay := s.transfer(s.alice, s.account(d, 0), s.account(coordinator, 0))
	pay.ID.Anchor = s.account(coordinator, 0)
	pay.Terms.Fences = []domain.Fence{{Resource: lock, Token: first.lease.Token}}
	vote := needing(pay, s.carol)
	s.expect("pending", s.once(s.alice, door, pay))
	s.runFor(100 * time.Millisecond)

	heal := s.network.isolate(s.replicasOf(d)...)
	s.expect("unknown", s.once(s.carol, door, vote))
	second := s.queue(s.bob, door, &call.Acquire{OnResource: on(lock), Ticket: 1, WaitLimit: time.Minute})
	s.throughout(15*time.Second, "Bob waits, though Alice's lease has run out", func() bool { return !second.granted() })
	heal()
	s.within(3*time.Second, "Bob holds the lease", second.granted)
	account := s.bob.await(&call.GetAccount{OnAccount: call.OnAccount{Account: s.account(d, 0)}}).(*domain.Account)
	if account.Balance != domain.SumOf(opening-1) {
		t.Errorf("Bob reads %v, without Alice's write", account.Balance)
	}
	s.end()
}

// A waiter queues at 0 s, keeps asking, and is granted 10 s at 60 s. It must not count its wait again.
func TestALongWaitDoesNotLengthenALease(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	door, lock, began := s.servers[0], on(s.resources[1]), s.now
	s.expect("lease", s.once(s.alice, door, &call.Acquire{OnResource: lock, Ticket: 1, TTL: time.Minute}))
	waiter := s.queue(s.bob, door, &call.Acquire{OnResource: lock, Ticket: 1, TTL: 10 * time.Second, WaitLimit: time.Hour})
	s.within(61*time.Second, "Bob holds the lease", waiter.granted)
	if until := waiter.sentAt + waiter.lease.ValidFor - began; until < 69900*time.Millisecond || until > 70100*time.Millisecond {
		t.Errorf("Bob believes that he holds it until %v", until)
	}
	s.end()
}

func TestAClockJumpNeitherEndsNorLengthensALease(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{-time.Hour, time.Hour} {
		s := newStory(t, calm(1, 3))
		door, lock := s.leaderOf(0), on(s.resources[1])
		s.expect("lease", s.once(s.alice, door, &call.Acquire{OnResource: lock, Ticket: 1, TTL: 10 * time.Second}))
		waiter := s.queue(s.bob, door, &call.Acquire{OnResource: lock, Ticket: 1, WaitLimit: time.Hour})
		door.skew = jump
		s.throughout(9900*time.Millisecond, "Bob waits", func() bool { return !waiter.granted() })
		s.within(300*time.Millisecond, "Bob holds the lease", waiter.granted)
		s.end()
	}
}

// A leader stamps a grant and is suspended, clock and all. Long after that lease
// is over it wakes, takes the waiter's call, and only then hears that the grant was replicated.
func TestASuspendedLeaderPromisesNoLeaseThatIsOver(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	lock := on(s.resources[1])
	s.expect("lease", s.once(s.alice, leader, &call.Acquire{OnResource: lock, Ticket: 1}))
	s.expect("queued", s.once(s.bob, leader, &call.Acquire{OnResource: lock, Ticket: 1, TTL: time.Second, WaitLimit: time.Minute}))

	const asleep = 4 * time.Second
	for _, follower := range followers {
		s.network.path(follower, leader).delay = asleep + 50*time.Millisecond
	}
	s.alice.send(leader, &call.Release{OnResource: lock, Ticket: 1}, ignore)
	s.runFor(20 * time.Millisecond)
	s.network.isolate(leader)
	resume := leader.process.pause(true)
	s.runFor(asleep)
	if leases, waiters := s.oracle.truths[0].Leases.Count(); leases+waiters > 0 {
		t.Fatal("Bob's lease should have come and gone")
	}
	resume()
	s.expect("unknown", s.once(s.bob, leader, &call.Await{OnResource: lock, Ticket: 1, Wait: true}))
}
