package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// rigWithAWaiter returns a rig in which a lease is held, and one waiter has just been heard for the last time.
func rigWithAWaiter() (_ *rig, waits func() bool) {
	r, on := newRig(), call.OnResource{Resource: domain.Resource{Account: 2}}
	for n := range 2 {
		r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: on, Ticket: domain.Ticket(1 + n), Serial: domain.Serial(1 + n),
			TTL: time.Minute, WaitLimit: time.Hour}}, time.Second)
	}
	r.pass(time.Millisecond)
	return r, func() bool { return r.shard.Leases.Inspect(on.Resource).WaiterCount == 1 }
}

func TestAnOutageIsNotAWaitersSilence(t *testing.T) {
	for name, outage := range map[string]func(*rig){
		"the leader is paused": func(r *rig) {
			r.time += 7 * time.Second
			r.Tend()
		},
		"the log is stalled, and the leader runs": func(r *rig) {
			r.time += tickEvery
			stalled := r.Propose()
			for range 70 {
				r.time += tickEvery
				r.Tend()
			}
			r.Applied(r.shard.Apply(stalled))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, waits := rigWithAWaiter()
			r.passInSteps(time.Second)
			outage(r)
			r.passInSteps(grace - tickEvery)
			if !waits() {
				t.Fatal("the waiter was dropped before it had had a grace period in which to come back")
			}
			r.passInSteps(time.Second)
			if waits() {
				t.Error("the waiter is never dropped")
			}
		})
	}
}

func TestASlowLeaderStillDropsTheSilent(t *testing.T) {
	r, waits := rigWithAWaiter()
	for range 2*grace/time.Second + 2 {
		r.pass(time.Second)
	}
	if waits() {
		t.Error("a leader that logs one entry a second never drops a silent waiter")
	}
}

func TestALeaderThatKeepsStallingStillDropsTheSilent(t *testing.T) {
	r, waits := rigWithAWaiter()
	for range 4 {
		r.passInSteps(5 * time.Second)
		r.pass(1700 * time.Millisecond)
	}
	if waits() {
		t.Error("a leader that stalls every 5 s never drops a silent waiter")
	}
}

// darkNetwork hears only some servers.
type darkNetwork struct {
	rigNetwork
	dark map[domain.MachineID]bool
}

func (n darkNetwork) Alive(id domain.MachineID) bool { return !n.dark[id] }

// The waiter's door is server 1 of 3. A client spends 1.5 s at each door that cannot reach the leader.
func TestAWaiterIsNotBlamedForADoorThatIsCutOff(t *testing.T) {
	for name, test := range map[string]struct {
		dark     map[domain.MachineID]bool
		lasts    time.Duration
		election bool
		kept     bool
	}{
		"its door":                        {dark: map[domain.MachineID]bool{1: true}, lasts: 10 * time.Second, kept: true},
		"its door, for good":              {dark: map[domain.MachineID]bool{1: true}, lasts: 20 * time.Second},
		"most doors":                      {dark: map[domain.MachineID]bool{1: true, 2: true}, lasts: 30 * time.Second, kept: true},
		"most doors, and a new leader":    {dark: map[domain.MachineID]bool{1: true, 2: true}, lasts: 30 * time.Second, election: true, kept: true},
		"most doors, but not its own":     {dark: map[domain.MachineID]bool{2: true, 3: true}, lasts: 2 * time.Second},
		"the old leader, for the new one": {dark: map[domain.MachineID]bool{1: true}, lasts: 2 * time.Second, election: true},
	} {
		r, waits := rigWithAWaiter()
		if test.election {
			r.elect()
		}
		r.Network = darkNetwork{rigNetwork{r}, test.dark}
		r.passInSteps(test.lasts)
		r.Network = rigNetwork{r}
		r.passInSteps(grace - time.Second)
		if waits() != test.kept {
			t.Errorf("%s: 5 s after the cut has healed, it waits: %t", name, waits())
		}
		r.passInSteps(2 * time.Second)
		if waits() {
			t.Errorf("%s: it is never dropped", name)
		}
	}
}

// Its client has left that door, and is trying those that cannot reach the leader.
func TestAWaiterIsNotBlamedInACutOnceItsDoorHasBeenAway(t *testing.T) {
	for name, away := range map[string]func(*rig){
		"it is paused": func(r *rig) {
			r.Network = darkNetwork{rigNetwork{r}, map[domain.MachineID]bool{1: true, 2: true, 3: true}}
			r.passInSteps(2 * time.Second)
		},
		"it restarts too quickly to be missed": func(r *rig) { r.hear(1, &peer.Presence{Afresh: true}) },
	} {
		r, waits := rigWithAWaiter()
		away(r)
		r.Network = darkNetwork{rigNetwork{r}, map[domain.MachineID]bool{2: true, 3: true}}
		r.passInSteps(30 * time.Second)
		if !waits() {
			t.Errorf("%s: the waiter was dropped during the cut", name)
		}
		r.Network = rigNetwork{r}
		r.passInSteps(grace + time.Second)
		if waits() {
			t.Errorf("%s: the waiter is never dropped", name)
		}
	}
}

// A member with a low number queues for its own locks, within its budget, and never asks again.
// Another member's dead waiters must still be dropped after the grace period, and not be granted a lease each.
func TestOneMembersSilentWaitersDoNotKeepAnothers(t *testing.T) {
	const gateways, eachMillisecond, dead = 10, 18, 100
	r, tickets := newRig(), 0
	acquire := func(who domain.TerminalID, resource domain.Resource, ttl time.Duration) domain.Ticket {
		tickets++
		r.ask(call.Call{Caller: who, Gateway: true, Request: &call.Acquire{OnResource: call.OnResource{Resource: resource},
			Ticket: domain.Ticket(tickets), Serial: domain.Serial(tickets), TTL: ttl, WaitLimit: time.Hour}}, time.Second)
		return domain.Ticket(tickets)
	}
	flood := func(d time.Duration) {
		for range d / time.Millisecond {
			for range eachMillisecond {
				n := tickets % gateways
				acquire(domain.Terminal(1, uint32(1+n)), domain.Resource{Owner: 1, Name: fmt.Sprint(n)}, time.Minute)
			}
			r.pass(time.Millisecond)
			clear(r.answers)
		}
	}
	flood(8 * time.Second)

	account := domain.Resource{Account: 2}
	for range 1 + dead {
		acquire(honest, account, 10*time.Second)
	}
	flood(35 * time.Second)
	if state := r.shard.Leases.Inspect(account); state.WaiterCount > 0 {
		_, waiters := r.shard.Leases.Count()
		t.Errorf("after 35 s of silence, %d of %d dead waiters are still queued, and the rest were each granted a lease; the shard has %d waiters",
			state.WaiterCount, dead, waiters)
	}
}

// A movingQueue has waiters that never renew, whose calls have been held for a while. The first has just been told of its lease.
type movingQueue struct {
	*rig
	on     call.OnResource
	awaits map[domain.Ticket]uint64
}

func newMovingQueue(waiters domain.Ticket) *movingQueue {
	q := &movingQueue{newRig(), call.OnResource{Resource: domain.Resource{Account: 2}}, map[domain.Ticket]uint64{}}
	for ticket := domain.Ticket(1); ticket <= 1+waiters; ticket++ {
		q.ask(call.Call{Caller: honest, Gateway: true, Request: &call.Acquire{OnResource: q.on, Ticket: ticket, Serial: domain.Serial(ticket), TTL: time.Minute, WaitLimit: time.Hour}}, time.Second)
		q.pass(time.Millisecond)
		q.await(ticket)
	}
	q.passInSteps(300 * time.Millisecond)
	q.release(1)
	q.await(2)
	q.pass(time.Millisecond)
	return q
}

func (q *movingQueue) await(ticket domain.Ticket) {
	q.awaits[ticket] = q.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: q.on, Ticket: ticket, Wait: true}}, time.Second)
}

func (q *movingQueue) told(ticket domain.Ticket) *domain.Standing {
	standing, _ := q.answers[q.awaits[ticket]].(*domain.Standing)
	return standing
}

func (q *movingQueue) release(ticket domain.Ticket) {
	q.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: q.on, Token: q.told(ticket).Lease.Token}}, time.Second)
	q.pass(time.Millisecond)
}

func TestAMovingQueueHandsWholeLeasesOnInOneEntry(t *testing.T) {
	q := newMovingQueue(20)
	q.release(2)
	q.await(3)
	q.pass(time.Millisecond)
	for holder := domain.Ticket(3); holder < 20; holder++ {
		if q.told(holder+1) != nil {
			q.await(holder + 1)
		}
		entries := q.Tally.Entries
		q.release(holder)
		if next := q.told(holder + 1); next.Lease == nil || next.Lease.ValidFor < time.Minute || q.Tally.Entries != entries+1 {
			t.Fatalf("after %d entries, waiter %d is told %+v", q.Tally.Entries-entries, holder+1, next)
		}
	}
}

func TestAWaiterThatDoesNotAskAgainInAMovingQueueAcceptsNothing(t *testing.T) {
	q := newMovingQueue(3)
	q.release(2)
	q.await(3)
	q.pass(time.Millisecond)
	q.release(3)
	q.passInSteps(grace + time.Second)
	if state := q.shard.Leases.Inspect(q.on.Resource); state.HolderCount > 0 {
		t.Errorf("a dead waiter has the lease: %+v", state)
	}
}
