package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

func TestAWaiterThatDiedJustBeforeItsTurnCostsOnlyAGracePeriod(t *testing.T) {
	r, on := newRig(), call.OnResource{Resource: domain.Resource{Account: 2}}
	for n := range 3 { // the holder, the dead waiter and a live one
		r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: on, Ticket: domain.Ticket(1 + n), Serial: domain.Serial(1 + n),
			TTL: time.Minute, WaitLimit: time.Hour}}, time.Second)
	}
	for second := range 12 {
		if second == 4 {
			r.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: on, Token: 1}}, time.Second)
		}
		r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: on, Ticket: 3}}, time.Second)
		r.passInSteps(time.Second)
	}
	if r.shard.Leases.Inspect(on.Resource).WaiterCount > 0 {
		t.Error("8 s after the release, the live waiter still waits for a lease that nobody has heard of")
	}
}

// rigAtAHandOver returns a rig in which ticket 2 has just been granted a minute, while a call of its own was held.
func rigAtAHandOver() (r *rig, on call.OnResource, held uint64) {
	r, _ = rigWithAWaiter()
	on = call.OnResource{Resource: domain.Resource{Account: 2}}
	held = r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: on, Ticket: 2, Wait: true}}, time.Second)
	r.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: on, Token: 1}}, time.Second)
	r.passInSteps(10 * time.Millisecond)
	return r, on, held
}

func (r *rig) elect() { r.Leader = New(r.Config, r.shard, 1) }

func TestALeaseThatIsNeverAcceptedEndsNoSoonerThanAnyoneWasTold(t *testing.T) {
	for _, election := range []bool{false, true} {
		r, on, held := rigAtAHandOver()
		if standing := r.answers[held].(*domain.Standing); standing.Lease != nil {
			t.Errorf("a call from before the grant was told %+v, though its caller may have died", standing.Lease)
		}
		if election {
			r.elect()
		}
		var promised domain.LeaseTime
		for range 70 {
			for _, l := range r.shard.Leases.Inspect(on.Resource).Holders {
				promised = max(promised, r.shard.Now.Lease.Add(l.ValidFor))
			}
			if r.shard.Leases.Inspect(on.Resource).HolderCount == 0 && r.shard.Now.Lease < promised {
				t.Fatalf("the lease has ended at %d, and was promised until %d", r.shard.Now.Lease, promised)
			}
			r.passInSteps(tickEvery)
		}
		if promised == 0 || r.shard.Leases.Inspect(on.Resource).HolderCount > 0 {
			t.Errorf("election %t: the lease was never shown, or is still held after 7 s", election)
		}
	}
}

// A pause is no reason to take the lease back, and nor is any silence once it has been accepted.
func TestALeaseThatIsAcceptedLastsItsWholeTime(t *testing.T) {
	for name, accept := range map[string]func(call.OnResource) call.Request{
		"await": func(on call.OnResource) call.Request { return &call.Await{OnResource: on, Ticket: 2, Wait: true} },
		"acquire": func(on call.OnResource) call.Request {
			return &call.Acquire{OnResource: on, Ticket: 2, Serial: 3, TTL: time.Minute, WaitLimit: time.Hour}
		},
		"renew": func(on call.OnResource) call.Request { return &call.Renew{OnResource: on, Token: 2, TTL: time.Second} },
	} {
		r, on, _ := rigAtAHandOver()
		r.pass(10 * time.Second)
		r.passInSteps(time.Second)
		tag := r.ask(call.Call{Caller: honest, Request: accept(on)}, time.Second)
		r.passInSteps(time.Second)
		told, _ := r.answers[tag].(*domain.Lease)
		if standing, ok := r.answers[tag].(*domain.Standing); ok {
			told = standing.Lease
		}
		if told == nil || told.ValidFor < 48*time.Second {
			t.Fatalf("%s: the waiter is told %+v, %+v", name, r.answers[tag], told)
		}
		r.elect()
		r.passInSteps(2 * grace)
		if r.shard.Leases.Inspect(on.Resource).HolderCount != 1 {
			t.Errorf("%s: the lease has been taken back", name)
		}
	}
}

// A new leader times everyone from the same moment, so it finds the granted and the queued silent in one sweep.
func TestADeadCrowdCostsOneGracePeriodAfterAnElection(t *testing.T) {
	r, on, _ := rigAtAHandOver()
	r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: on, Ticket: 3, Serial: 3, TTL: time.Minute, WaitLimit: time.Hour}}, time.Second)
	r.passInSteps(tickEvery)
	r.elect()
	r.passInSteps(grace + time.Second)
	if state := r.shard.Leases.Inspect(on.Resource); state.HolderCount+state.WaiterCount > 0 {
		t.Errorf("7 s after the election, the dead still hold or wait: %+v", state)
	}
}

func TestADeadCrowdCostsOneGracePeriodWhateverLeasesItAskedFor(t *testing.T) {
	const s = time.Second
	for _, ttls := range [][]time.Duration{{s}, {2 * s}, {4 * s}, {5 * s}, {6 * s}, {5 * s, time.Minute}, {2 * s, 3 * s, 6 * s}, {s / 2}, {s / 2, 5 * s}, {5*s + s*3/4, s / 2, time.Minute}} {
		for _, election := range []bool{false, true} {
			r, on := newRig(), call.OnResource{Resource: domain.Resource{Account: 2}}
			const live = 17 // after the holder and the crowd
			for n := 1; n <= live; n++ {
				ttl := time.Minute
				if n > 1 && n < live {
					ttl = ttls[(n-2)%len(ttls)]
				}
				r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: on, Ticket: domain.Ticket(n), Serial: domain.Serial(n), TTL: ttl, WaitLimit: time.Hour}}, s)
			}
			r.passInSteps(tickEvery)
			r.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: on, Token: 1}}, s)
			r.passInSteps(tickEvery)
			if election {
				r.elect()
			}
			var promised domain.LeaseTime
			var token domain.Token
			for range (grace + s) / tickEvery {
				r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: on, Ticket: live}}, s)
				r.passInSteps(tickEvery)
				for _, l := range r.shard.Leases.Inspect(on.Resource).Holders {
					if l.Token != token && r.shard.Now.Lease < promised {
						t.Fatalf("%v: token %d has ended at %d, and was promised until %d", ttls, token, r.shard.Now.Lease, promised)
					}
					token = l.Token
					promised = r.shard.Now.Lease.Add(l.ValidFor)
				}
			}
			if standing, _ := r.shard.Leases.Standing(lease.Key{Resource: on.Resource, Terminal: honest, Ticket: live}, 0); standing == nil || standing.Lease == nil {
				t.Errorf("leases of %v, election %t: 7 s after the release, the live waiter has %+v", ttls, election, standing)
			}
		}
	}
}

func TestABriefLeaseNeedsNoAcceptingOnceTheFirmTimeIsSpent(t *testing.T) {
	const s, waiters = time.Second, 20
	r, on := newRig(), call.OnResource{Resource: domain.Resource{Account: 2}}
	for n := 1; n <= waiters; n++ {
		r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: on, Ticket: domain.Ticket(n), Serial: domain.Serial(n), TTL: s / 2, WaitLimit: time.Hour}}, s)
	}
	r.passInSteps(tickEvery)
	granted := map[domain.Ticket]bool{}
	for range 2 * waiters * s / tickEvery {
		for n := domain.Ticket(1); n <= waiters; n++ {
			switch k := (lease.Key{Resource: on.Resource, Terminal: honest, Ticket: n}); {
			case r.shard.Leases.Unaccepted(k):
				t.Fatalf("waiter %d must call again to accept a lease that may be over by then", n)
			case r.shard.Leases.FirmFor(k) > 0:
				granted[n] = true
			case r.shard.Leases.Waits(k):
				r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: on, Ticket: n}}, s)
			}
		}
		r.passInSteps(tickEvery)
	}
	if len(granted) != waiters {
		t.Errorf("%d of %d waiters were granted", len(granted), waiters)
	}
}

func TestAWaiterThatWillRenewIsToldInTheEntryThatGrants(t *testing.T) {
	for _, alive := range []bool{true, false} {
		r, _ := rigWithAWaiter()
		held := r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: onAccount, Ticket: 2, Wait: true, Renews: true}}, time.Second)
		r.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: onAccount, Token: 1}}, time.Second)
		r.time += tickEvery
		r.Applied(r.shard.Apply(r.Propose()))
		told, _ := r.answers[held].(*domain.Standing)
		if told == nil || told.Lease == nil || told.Lease.ValidFor != grace+tickEvery {
			t.Fatalf("one entry after the release, the waiter is told %+v", r.answers[held])
		}
		if alive {
			r.ask(call.Call{Caller: honest, Request: &call.Renew{OnResource: onAccount, Token: told.Lease.Token, TTL: time.Minute}}, time.Second)
		}
		r.passInSteps(grace - tickEvery)
		if !r.hasClaim(2) {
			t.Errorf("alive %t: the lease has ended sooner than was told", alive)
		}
		r.passInSteps(time.Second)
		if r.hasClaim(2) != alive {
			t.Errorf("alive %t: after a grace period, it holds: %t", alive, !alive)
		}
	}
}
