package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

// The thief waits with two tickets, ahead of two others. One entry frees the lock, lifts its confinement, and repeats its first ticket.
func TestAWaiterThatIsQueuedAfreshIsJudgedAtItsNewPlace(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		suspended, dropped, wrong bool
	}{
		"it was passed over":              {suspended: true},
		"it kept its place":               {},
		"it lost its place for no reason": {dropped: true, wrong: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, calm(1, 1))
			truth, lock := s.oracle.truths[0], on(s.resources[1])
			apply := func(unseen []lease.Key, calls ...call.Call) {
				entry := &shard.Entry{Version: truth.Version, Stamp: truth.Now, Silent: unseen, Calls: calls}
				results := truth.Apply(entry)
				entry.Silent = nil
				s.oracle.leases.applied(truth, entry, results)
				s.oracle.controls.applied(truth, entry, results)
			}
			acquire := func(caller domain.TerminalID, ticket domain.Ticket) call.Call {
				return call.Call{Caller: caller, Request: &call.Acquire{OnResource: lock, Ticket: ticket, Serial: domain.Serial(s.number()), TTL: time.Second, WaitLimit: time.Minute}}
			}
			confine := func(suspended bool) call.Call {
				return call.Call{Caller: s.alice.id, Request: &call.SetConfinement{Terminal: thief, Restrictions: domain.Restrictions{Suspended: suspended}, Replaces: s.number()}}
			}
			apply(nil, acquire(s.alice.id, 1), acquire(thief, 1), acquire(thief, 2), acquire(s.bob.id, 1), acquire(s.carol.id, 1))
			apply(nil, confine(test.suspended))
			var unseen []lease.Key
			if test.dropped {
				unseen = []lease.Key{{Resource: lock.Resource, Terminal: thief, Ticket: 1}}
			}
			release := call.Call{Caller: s.alice.id, Request: &call.Release{OnResource: lock, Ticket: 1, Serial: domain.Serial(s.number())}}
			apply(unseen, release, confine(false), acquire(thief, 1))

			if passed := s.counts["confined waiters passed over"]; (s.failure != nil) != test.wrong || (passed == 2) != test.suspended {
				t.Errorf("%d were passed over, and the verdict is %v", passed, s.failure)
			}
			s.failure = nil
		})
	}
}

// No other replica can take over. The leader's sync lasts longer than the grace. The oracle sees any waiter that is dropped.
func TestWaitersThatKeepAskingOutlastAPauseOfTheirShard(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 1))
	s.arrange(&call.DeclarePool{OnResource: s.awaitedLock(), Slots: 1, MaxHold: domain.NoMaxHold})
	over := s.keepWaiting()
	s.runFor(2 * time.Second)
	s.servers[0].stalledTo = s.now + spellFor
	s.runFor(spellFor + 5*time.Second)
	over()
}

// Half of the servers are cut off for long, with the waiters at their doors. The oracle judges every queue.
func TestWaitersKeepTheirPlacesThroughLongCuts(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	lock, far := on(s.resources[len(s.resources)-2]), s.replicasOf(1)
	if s.oracle.ofResource(lock.Resource).Self == 1 {
		far = s.replicasOf(0)
	}
	waiting := 0
	wait := func(who *terminal, door *server) {
		ticket := domain.Ticket(s.number())
		var follow func(call.Answer)
		follow = func(answer call.Answer) {
			problem, _ := answer.(*domain.Problem)
			standing, _ := answer.(*domain.Standing)
			switch {
			case problem != nil && problem.Reason == domain.NotWaiting:
				t.Errorf("at %v, ticket %d has lost its place", s.now, ticket)
			case standing != nil && standing.Lease != nil:
				waiting--
				s.after(s.between(0, time.Second), func() { who.insist(&call.Release{OnResource: lock, Token: standing.Lease.Token}, 100, ignore) })
			default:
				s.after(100*time.Millisecond, func() { who.send(door, &call.Await{OnResource: lock, Ticket: ticket, Wait: true}, follow) })
			}
		}
		waiting++
		follow(s.once(who, door, &call.Acquire{OnResource: lock, Ticket: ticket, TTL: maxLease, WaitLimit: time.Hour}))
	}
	for range 4 {
		for range 8 {
			wait(pick(s.world, s.alice, s.bob, s.carol), pick(s.world, s.servers...))
		}
		s.runFor(s.between(0, time.Second))
		heal := s.network.isolate(far...)
		s.runFor(s.between(40*time.Second, 60*time.Second))
		heal()
		s.runFor(2 * time.Second) // until then a door may refuse the next round's first call
		s.within(time.Minute, "all have been served", func() bool { return waiting == 0 })
	}
	if s.counts["waiters set aside"] == 0 || s.counts["waiters that came back to their places"] == 0 {
		t.Errorf("nobody was passed over: %v", s.counts)
	}
}
