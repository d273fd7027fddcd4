package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func (r *rig) standingOf(ticket domain.Ticket) domain.Standing {
	tag := r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: onAccount, Ticket: ticket}}, time.Second)
	r.passInSteps(2 * tickEvery)
	if told, stands := r.answers[tag].(*domain.Standing); stands {
		return *told
	}
	return domain.Standing{}
}

func TestATurnOutlastsALongCut(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, mostDoors)
	r.passInSteps(time.Minute)
	if !r.hasClaim(2) {
		t.Fatal("a waiter that could not be heard has lost its turn")
	}
	r.elect()
	r.passInSteps(time.Minute)
	r.Network = rigNetwork{r}
	// The lock is free, and they come back in the wrong order.
	fourth := r.standingOf(4)
	if third, second := r.standingOf(3), r.standingOf(2); fourth.Lease == nil || third.Position != 1 || second.Position != 1 || r.standingOf(3).Position != 2 {
		t.Fatalf("after the cut they are told %+v, %+v and %+v", fourth, third, second)
	}
	r.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: onAccount, Token: fourth.Lease.Token}}, time.Second)
	r.passInSteps(tickEvery)
	if second := r.standingOf(2); second.Lease == nil || second.Lease.ValidFor < 9*time.Second {
		t.Errorf("the first of them to have asked is then told %+v", second)
	}
}

// Its call timed out, say, so it is trying the other doors. To the leader it looks like a dead one at a sound door.
func TestAWaiterThatLeavesASoundDoorKeepsItsPlaceInACut(t *testing.T) {
	r, waits := rigWithAWaiter()
	r.Network = darkNetwork{rigNetwork{r}, map[domain.MachineID]bool{2: true, 3: true}}
	r.passInSteps(10 * time.Second)
	r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: onAccount, Ticket: 3, Serial: 3, TTL: time.Minute, WaitLimit: time.Hour}}, time.Second)
	r.passInSteps(3 * time.Second)
	if waits() && r.standingOf(2).Position == 1 && r.standingOf(3).Position == 2 {
		return
	}
	t.Error("a waiter that could not be heard has lost its place")
}

func TestAWaiterThatIsAsideIsDroppedOnceItCouldHaveBeenHeard(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, mostDoors)
	r.passInSteps(2 * time.Minute)
	r.Network = rigNetwork{r}
	r.passInSteps(grace - time.Second)
	if !r.hasClaim(2) {
		t.Error("it was dropped within its grace period")
	}
	r.passInSteps(2 * time.Second)
	if leases, waiters := r.shard.Leases.Count(); leases+waiters > 0 {
		t.Errorf("%d leases and %d waiters are left", leases, waiters)
	}
}

// The grant needs no accepting, and the leader does not yet know that its answer is lost.
func TestAShortLeaseThatIsGrantedAsACutBeginsKeepsItsPlaceUnlessItWasUsed(t *testing.T) {
	for _, used := range []bool{false, true} {
		r := rigAtATurnInACut(2*time.Second, nil)
		if used {
			r.ask(call.Call{Caller: honest, Request: &call.Renew{OnResource: onAccount, Token: 2, TTL: 3 * time.Second}}, time.Second)
		}
		r.Network = darkNetwork{rigNetwork{r}, mostDoors}
		r.passInSteps(10 * time.Second)
		if r.isInTheWay(2) || r.hasClaim(2) == used {
			t.Errorf("used: %t; it has a claim: %t", used, r.hasClaim(2))
		}
	}
}
