package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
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
