//go:build knownissue

// Known issue: dead-waiter-costs-a-lease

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
