package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAWaiterHasAWholePeriodFromItsDoorsQuickRestart(t *testing.T) {
	r, waits := rigWithAWaiter()
	r.passInSteps(2 * time.Second)
	r.hear(1, &peer.Presence{Afresh: true})
	r.passInSteps(grace - sweepEvery)
	if !waits() {
		t.Error("the waiter was dropped while it connected again")
	}
	r.passInSteps(longestSilence)
	if waits() {
		t.Error("it is never dropped")
	}
}

func TestAStalledLeaderStopsQueueingOperatorsChanges(t *testing.T) {
	r := newRig()
	var last uint64
	for range 10 * mostInFlight {
		last = r.ask(call.Call{Caller: shardtest.Operator, Request: &call.Revoke{Terminal: honest}}, time.Second)
		r.time += tickEvery
		r.Propose()
	}
	if problem, _ := r.answers[last].(*domain.Problem); problem == nil || problem.Unknown || r.queue.Len() > 1 {
		t.Errorf("%d calls are queued, and the last was answered with %v", r.queue.Len(), r.answers[last])
	}
}

func TestWaitersAreSparedWhileOthersFromTheirDoorKeepComingBack(t *testing.T) {
	r, on := newRig(), call.OnResource{Resource: domain.Resource{Account: 2}}
	for n := range 6 {
		r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: on, Ticket: domain.Ticket(1 + n), Serial: domain.Serial(1 + n),
			TTL: time.Minute, WaitLimit: time.Hour}}, time.Second)
	}
	r.pass(time.Millisecond)
	r.hear(1, &peer.Presence{Afresh: true})
	// One comes back every 4 s, and the fifth never does.
	for round := range 5 {
		r.passInSteps(4 * time.Second)
		for n := range min(round+1, 4) {
			r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: on, Ticket: domain.Ticket(2 + n), Wait: true}}, time.Second)
		}
	}
	if waiting := r.shard.Leases.Inspect(on.Resource).WaiterCount; waiting != 4 {
		t.Errorf("%d wait, want the 4 that came back", waiting)
	}
}

func TestADeposedLeaderKeepsNoDeposit(t *testing.T) {
	r := newRig()
	r.Limits.Budget = domain.DefaultLimits().Budget
	r.Deposits = NewDeposits(r.shard, new(r.Limits))
	for term := range uint64(100) {
		r.elect()
		for n := range uint64(20) {
			r.ask(shardtest.Transfer(honest, n, 2, 1, 1), time.Second)
		}
		if term%2 == 0 {
			r.Propose()
		}
		r.Resign()
	}
	if refused := r.count(refusedAs(domain.Quota)); refused > 0 {
		t.Errorf("%d attempts lacked a deposit, though none was ever logged", refused)
	}
}
