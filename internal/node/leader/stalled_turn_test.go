package leader

import (
	"math"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

// rigBeforeATurn returns one in which ticket 1 holds for a second, and ticket 2 waits.
func rigBeforeATurn(ttl time.Duration) (*rig, lease.Key) {
	r := newRig()
	for n, ttl := range []time.Duration{time.Second, ttl} {
		r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: onAccount, Ticket: domain.Ticket(1 + n), Serial: domain.Serial(1 + n),
			TTL: ttl, WaitLimit: time.Hour}}, time.Second)
	}
	r.pass(time.Millisecond)
	return r, lease.Key{Resource: onAccount.Resource, Terminal: honest, Ticket: 2}
}

// stall has the leader go on stamping entries, and applies them only at the end.
func (r *rig) stall(d time.Duration) {
	for end := r.time + d; r.time < end; {
		r.time += tickEvery
		r.Propose()
		r.Tend()
	}
	for len(r.inFlight) > 0 {
		r.Applied(r.shard.Apply(r.Oldest()))
	}
}

func TestATurnDoesNotRunOutWhileDisksStall(t *testing.T) {
	for _, length := range []time.Duration{9 * time.Second, time.Minute} {
		r, waiter := rigBeforeATurn(2 * time.Second)
		r.stall(length)
		r.passInSteps(time.Second)
		if standing, problem := r.shard.Leases.Standing(waiter, r.shard.Now.Lease); problem != nil || standing.Lease == nil {
			t.Errorf("a second after a stall of %v, the waiter has %+v and %v", length, standing, problem)
		}
	}
}

func TestLeasesRunOutOnDisksThatAreAlwaysSlow(t *testing.T) {
	r, waiter := rigBeforeATurn(2 * time.Second)
	for range 3 {
		r.stall(3 * time.Second)
	}
	if r.shard.Leases.Waits(waiter) {
		t.Error("a lease of a second has outlasted three syncs")
	}
}

func TestRefusedCallsDoNotKeepALeaseThatIsNotAccepted(t *testing.T) {
	r, waiter := rigBeforeATurn(10 * time.Second)
	for range 9 {
		r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: onAccount, Ticket: 2, Serial: math.MaxInt64, TTL: time.Second}}, time.Second)
		r.passInSteps(time.Second)
	}
	if r.shard.Leases.Arrival(waiter) != 0 {
		t.Error("the lease has outlasted its firm time")
	}
}
