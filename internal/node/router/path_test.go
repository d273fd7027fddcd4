package router

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// takeIn has a leader give the receipts that it owes.
func (r *rig) takeIn(leader domain.MachineID) {
	for _, receipt := range r.receipts {
		r.meshes[leader].Send(1, receipt)
	}
	r.receipts = nil
	r.run(tick)
}

func (r *rig) flood(caller domain.TerminalID, calls int, request func() call.Request, done Done) {
	for range calls {
		r.Submit(call.Call{Caller: caller, Request: request()}, done)
	}
	r.run(tick)
}

func ignore(call.Answer, bool) {}

func TestAFloodPutsLittleAheadOfAnotherMembersCall(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.flood(alice, 10*maxInTransit, read, ignore)
	r.flood(bob, 1, read, ignore)
	r.flood(domain.Terminal(0, 1), 1, read, ignore)
	if last := r.asks[len(r.asks)-1]; !last.Call.Caller.Operator() {
		t.Errorf("an operator's call waits behind %v's", last.Call.Caller)
	}
	for range 12 {
		r.takeIn(2)
	}
	place := slices.IndexFunc(r.asks, func(a *peer.Ask) bool { return a.Call.Caller == bob })
	if place < 0 || place > maxInTransit+20 || len(r.asks) != 10*maxInTransit+2 {
		t.Errorf("the other member's call came at %d of %d", place, len(r.asks))
	}
}

func TestCallsThatWaitForThePathAreMarkedOrRefused(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	marked, refused := 0, 0
	r.flood(alice, 3*maxInTransit, read, func(answer call.Answer, mark bool) {
		if p, ok := answer.(*domain.Problem); ok && p.Reason == domain.Overloaded && !p.Unknown {
			refused++
		}
		if mark {
			marked++
		}
	})
	r.run(200 * time.Millisecond)
	r.takeIn(2)
	r.answer(2, 0, &domain.Done{})
	r.answer(2, maxInTransit, &domain.Done{})
	if marked != 1 {
		t.Errorf("%d of two calls were marked, and one had waited", marked)
	}
	r.run(time.Second)
	r.takeIn(2)
	r.run(time.Second)
	if refused != maxInTransit || len(r.asks) != 2*maxInTransit {
		t.Errorf("%d calls were sent, and %d refused", len(r.asks), refused)
	}
}

func TestANewLeaderGetsEveryCallThoughTheLastGaveNoReceipt(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.flood(alice, 2*maxInTransit, read, ignore)
	r.run(800 * time.Millisecond)
	r.asks = nil
	r.receipts = nil
	r.elect(3, 6)
	r.takeIn(3)
	r.expect(2*maxInTransit, "")
}

func TestALeaderThatTakesNothingInCostsNoMemory(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	for range 20 {
		r.flood(alice, 1000, change, ignore)
		r.run(time.Second)
	}
	if waiting := r.shards[0].waiting; waiting != nil && waiting.Len() > 4000 {
		t.Errorf("%d calls are kept", waiting.Len())
	}
}
