package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

var (
	onAccount = call.OnResource{Resource: domain.Resource{Account: 2}}
	itsDoor   = map[domain.MachineID]bool{1: true}
	mostDoors = map[domain.MachineID]bool{1: true, 2: true}
)

// rigAtATurnInACut returns a rig in which ticket 2 has just been granted, a second into a cut. Tickets 3 and 4 wait, and all came by door 1.
func rigAtATurnInACut(ttl time.Duration, dark map[domain.MachineID]bool) *rig {
	return newRig().atATurnInACut(ttl, dark)
}

func (r *rig) atATurnInACut(ttl time.Duration, dark map[domain.MachineID]bool) *rig {
	for n, ttl := range []time.Duration{time.Second, ttl, ttl, ttl} {
		r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: onAccount, Ticket: domain.Ticket(1 + n), Serial: domain.Serial(1 + n),
			TTL: ttl, WaitLimit: time.Hour}}, time.Second)
	}
	r.pass(time.Millisecond)
	r.Network = darkNetwork{rigNetwork{r}, dark}
	r.passInSteps(time.Second + tickEvery)
	return r
}

// inEachVersion also runs a test by the first release's rules, which a shard keeps until its upgrade is finished.
func inEachVersion(t *testing.T, test func(*testing.T, version.Number)) {
	for _, v := range []version.Number{version.First, version.Second} {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) { test(t, v) })
	}
}

func TestATurnDoesNotRunOutWhileItsWaiterCannotBeHeard(t *testing.T) {
	inEachVersion(t, testUnheardTurn)
}

func testUnheardTurn(t *testing.T, v version.Number) {
	const s = time.Second
	for name, test := range map[string]struct {
		ttl, lasts time.Duration
		dark       map[domain.MachineID]bool
		election   bool
	}{
		"most doors":                   {ttl: 10 * s, lasts: 30 * s, dark: mostDoors},
		"most doors, and a new leader": {ttl: 10 * s, lasts: 30 * s, dark: mostDoors, election: true},
		"most doors, and a short one":  {ttl: 2 * s, lasts: 30 * s, dark: mostDoors},
		"its door":                     {ttl: 10 * s, lasts: 14 * s, dark: itsDoor},
	} {
		r := newRigIn(v).atATurnInACut(test.ttl, test.dark)
		if test.election {
			r.elect()
		}
		r.passInSteps(test.lasts)
		r.Network = rigNetwork{r}
		tag := r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: onAccount, Ticket: 2, Wait: true}}, s)
		r.passInSteps(tickEvery)
		told, _ := r.answers[tag].(*domain.Standing)
		if told == nil || told.Lease == nil || told.Lease.ValidFor < test.ttl-s || told.Lease.ValidFor > test.ttl {
			t.Errorf("%s: after the cut, the waiter is told %+v", name, r.answers[tag])
			continue
		}
		// Now it is a holder, and no cut keeps its lease.
		r.Network = darkNetwork{rigNetwork{r}, test.dark}
		r.passInSteps(test.ttl)
		if r.shard.Leases.Arrival(lease.Key{Resource: onAccount.Resource, Terminal: honest, Ticket: 2}) != 0 {
			t.Errorf("%s: the lease was accepted, and has not run out", name)
		}
	}
}

func TestADeadCrowdCostsOneGracePeriodAfterACut(t *testing.T) {
	const s = time.Second
	for _, ttl := range []time.Duration{s, 2 * s, 5 * s, 6 * s, 10 * s, time.Minute} {
		for name, test := range map[string]struct {
			dark        map[domain.MachineID]bool
			heals, gone time.Duration
		}{
			"most doors":         {mostDoors, 30 * s, 30*s + grace + s},
			"its door, for good": {itsDoor, time.Hour, longestSilence},
		} {
			r := rigAtATurnInACut(ttl, test.dark)
			var promised domain.LeaseTime
			var token domain.Token
			for passed := time.Duration(0); passed < test.gone; passed += tickEvery {
				if passed == test.heals {
					r.Network = rigNetwork{r}
				}
				var holder domain.Lease
				for _, l := range r.shard.Leases.Inspect(onAccount.Resource).Holders {
					holder = l
				}
				if holder.Token != token && r.shard.Now.Lease < promised {
					t.Fatalf("%s, %v: token %d has ended at %d, and was promised until %d", name, ttl, token, r.shard.Now.Lease, promised)
				}
				token = holder.Token
				promised = max(promised, r.shard.Now.Lease.Add(holder.ValidFor))
				r.passInSteps(tickEvery)
			}
			if state := r.shard.Leases.Inspect(onAccount.Resource); state.HolderCount+state.WaiterCount > 0 {
				t.Errorf("%s, %v: the dead still hold or wait: %+v", name, ttl, state)
			}
		}
	}
}

// hasClaim reports whether a ticket of rigAtATurnInACut still holds or waits.
func (r *rig) hasClaim(ticket domain.Ticket) bool {
	return r.shard.Leases.Arrival(lease.Key{Resource: onAccount.Resource, Terminal: honest, Ticket: ticket}) != 0
}

// isInTheWay reports whether such a ticket holds, or is in the queue.
func (r *rig) isInTheWay(ticket domain.Ticket) bool {
	return r.hasClaim(ticket) && !r.shard.Leases.Aside(lease.Key{Resource: onAccount.Resource, Terminal: honest, Ticket: ticket})
}

func TestADeadCrowdSharesOneBoundOnItsTurns(t *testing.T) {
	for _, ttl := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		r := rigAtATurnInACut(ttl, mostDoors)
		r.passInSteps(37 * time.Second)
		if r.isInTheWay(2) {
			t.Errorf("%v: a dead waiter's lease has outlasted the bound", ttl)
		}
		r.passInSteps(2*ttl + time.Second)
		if r.isInTheWay(3) || r.isInTheWay(4) {
			t.Errorf("%v: those behind it had that long too", ttl)
		}
	}
}

func TestALateLeaseRunsFromItsAcceptanceAndItsHoldFromItsGrant(t *testing.T) {
	const s = time.Second
	r := rigAtATurnInACut(10*s, mostDoors)
	r.passInSteps(30 * s)
	k, leases := lease.Key{Resource: onAccount.Resource, Terminal: honest, Ticket: 2}, r.shard.Leases
	r.passInSteps(2 * s)
	told, problem := leases.Accept(k)
	if problem != nil || told.Lease.ValidFor != 10*s {
		t.Fatalf("it is accepted as %+v, %v", told.Lease, problem)
	}
	held, problem := leases.Renew(domain.Fence{Resource: k.Resource, Token: told.Lease.Token, Holder: honest}, time.Minute)
	if problem != nil || held.ValidFor != r.shard.Limits.MaxHold-32*s-tickEvery { // the rig has passed one tick since the grant
		t.Errorf("it is renewed as %+v, %v", held, problem)
	}
}

func TestATurnDoesNotRunOutWhileItsShardIsPaused(t *testing.T) { inEachVersion(t, testPausedTurn) }

func testPausedTurn(t *testing.T, v version.Number) {
	const ttl = 10 * time.Second
	paused := func() *rig {
		r := newRigIn(v).atATurnInACut(ttl, nil)
		r.time += ttl + 2*time.Second
		return r
	}
	r := paused()
	tag := r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: onAccount, Ticket: 2, Wait: true}}, time.Second)
	r.passInSteps(tickEvery)
	if told, _ := r.answers[tag].(*domain.Standing); told == nil || told.Lease == nil || told.Lease.ValidFor < ttl-time.Second {
		t.Errorf("after the pause, the waiter is told %+v", r.answers[tag])
	}

	r = paused()
	r.passInSteps(grace + time.Second)
	if r.hasClaim(2) {
		t.Error("a dead waiter has had more than a grace period after the pause")
	}
}

// The shard cannot tell whether its answer left before the pause, so the pause must count against no lease.
func TestATurnOutlastsAPauseThatBeginsAsItIsAccepted(t *testing.T) {
	r := rigAtATurnInACut(10*time.Second, nil)
	r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: onAccount, Ticket: 2, Wait: true}}, time.Second)
	r.time += tickEvery
	accepting := r.Propose()
	r.time += 12 * time.Second
	r.Applied(r.shard.Apply(accepting))
	r.passInSteps(tickEvery)
	if !r.hasClaim(2) {
		t.Error("a live waiter's lease has run out before it could hear of it")
	}
}

func TestATurnOutlastsAPauseThatBeginsAsItIsGranted(t *testing.T) {
	for _, ttl := range []time.Duration{2 * time.Second, 6 * time.Second, 10 * time.Second} {
		r := newRig()
		for n := range 2 {
			r.ask(call.Call{Caller: honest, Request: &call.Acquire{OnResource: onAccount, Ticket: domain.Ticket(1 + n), Serial: domain.Serial(1 + n),
				TTL: ttl, WaitLimit: time.Hour}}, time.Second)
		}
		r.pass(time.Millisecond)
		r.ask(call.Call{Caller: honest, Request: &call.Release{OnResource: onAccount, Token: 1}}, time.Second)
		r.time += tickEvery
		granting := r.Propose()
		r.time += time.Minute
		r.Applied(r.shard.Apply(granting))
		r.passInSteps(time.Second)
		tag := r.ask(call.Call{Caller: honest, Request: &call.Await{OnResource: onAccount, Ticket: 2, Wait: true}}, time.Second)
		r.passInSteps(tickEvery)
		if told, _ := r.answers[tag].(*domain.Standing); told == nil || told.Lease == nil || told.Lease.ValidFor < ttl-2*time.Second {
			t.Errorf("%v: after the pause, the waiter is told %+v", ttl, r.answers[tag])
		}
		r.passInSteps(ttl)
		if r.hasClaim(2) {
			t.Errorf("%v: the lease has not run out since", ttl)
		}
	}
}

func TestALeaseEndsOnAShardWhoseEveryRoundIsAPause(t *testing.T) {
	r := rigAtATurnInACut(2*time.Second, nil)
	for range 5 {
		r.pass(2 * time.Second)
	}
	if r.hasClaim(2) {
		t.Error("the lease is still held")
	}
}
