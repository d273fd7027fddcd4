package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAShardWhoseSyncsTakeSecondsStillTellsAnOutcome(t *testing.T) {
	t.Parallel()
	s := steadilySyncing(t, 3)
	pay := s.small()
	s.expect("committed", s.alice.await(pay))
	for _, server := range s.servers {
		server.slowness = 1600 * time.Millisecond
	}
	s.runFor(20 * time.Second)
	s.expect("committed", s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID}))
}

func TestABusyShardWhoseSyncsTakeSecondsAnswersReadsAndRepeats(t *testing.T) {
	t.Parallel()
	const attempts = 100
	for _, sync := range []time.Duration{1300 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
		s := steadilySyncing(t, 3)
		old := s.small()
		s.expect("committed", s.alice.await(old))
		s.sealPast(old.ID)
		s.trickle(s.servers[0])
		recent := s.small()
		recent.ID.Time = recent.ID.Time.Add(50 * time.Second) // so that it stays above the floor
		s.expect("committed", s.alice.await(recent))
		for _, server := range s.servers {
			server.slowness = sync
		}
		s.runFor(15 * time.Second)

		read := &call.GetAccount{}
		read.Account = s.account(0, 1)
		requests := []call.Request{old, &call.Status{ID: old.ID}, recent, &call.Status{ID: recent.ID}, read}
		answered := make([]int, len(requests))
		for range attempts {
			for i, request := range requests {
				s.alice.send(pick(s.world, s.servers...), request, func(answer call.Answer) {
					if _, failed := answer.(*domain.Problem); !failed {
						answered[i]++
					}
				})
			}
			s.runFor(130 * time.Millisecond)
		}
		s.runFor(2 * time.Second)
		for i, request := range requests {
			if answered[i] < attempts {
				t.Errorf("with syncs of %v, %d of %d attempts at request %d, a %T, were answered", sync, answered[i], attempts, i, request)
			}
		}
	}
}

// The leader has not heard that the others have elected another, since it was frozen with its clock.
func TestASlowLeaderThatWasReplacedAnswersNothingEarly(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	pay := s.small()
	s.expect("committed", s.alice.await(pay))
	slowDown(s.servers...)
	s.runFor(time.Second)
	s.clear(s.leaderOf(0))
	s.runFor(6 * time.Second)
	leader := s.leaderOf(0)
	if status := leader.status(); status.AppliedIndex < status.LastIndex || !leader.node().Raft.CanPropose() {
		t.Fatal("the leader is not an idle one of a slow shard")
	}
	resume := leader.process.pause(true)
	s.network.isolate(leader)
	s.runFor(10 * time.Second)
	resume()
	read := &call.GetAccount{}
	read.Account = s.account(0, 1)
	for _, request := range []call.Request{pay, &call.Status{ID: pay.ID}, read} {
		s.alice.send(leader, request, func(answer call.Answer) {
			if _, failed := answer.(*domain.Problem); !failed {
				t.Errorf("a leader that has been replaced answered %s", describe(answer))
			}
		})
	}
	s.runFor(3 * time.Second)
}

func TestAShardWhoseSyncsTakeSecondsStillTellsWhoHoldsALock(t *testing.T) {
	t.Parallel()
	s := steadilySyncing(t, 3)
	inspect := &call.Inspect{OnResource: on(domain.Resource{Owner: s.alice.id.Member(), Name: "lock"})}
	s.expect("done", s.once(s.alice, s.servers[0], inspect))
	for _, server := range s.servers {
		server.slowness = 1600 * time.Millisecond
	}
	s.runFor(20 * time.Second)
	s.expect("done", s.once(s.alice, s.servers[0], inspect))
}

// No entry is applied for 4 s at a time, and the lease runs out during one.
func TestASlowShardNeverOverstatesALease(t *testing.T) {
	t.Parallel()
	s := steadilySyncing(t, 3)
	lock := on(domain.Resource{Owner: s.alice.id.Member(), Name: "lock"})
	s.expect("lease", s.once(s.alice, s.servers[0], &call.Acquire{OnResource: lock, Ticket: 1, TTL: 3 * time.Second}))
	ends, told := s.now+3*time.Second, 0
	s.slowDisks(4 * time.Second)
	for range 40 {
		asked := s.now
		s.alice.send(s.servers[0], &call.Inspect{OnResource: lock}, func(answer call.Answer) {
			if state, ok := answer.(*domain.ResourceState); ok && len(state.Holders) > 0 {
				told++
				if left := state.Holders[0].ValidFor; asked+left > ends {
					t.Errorf("%v before its end, the lease is said to last %v", ends-asked, left)
				}
			}
		})
		s.runFor(100 * time.Millisecond)
	}
	if told < 25 {
		t.Errorf("the holder was named %d times in its 3 s", told)
	}
}
