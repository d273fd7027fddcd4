package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// do makes a call of the honest member's, and returns its answer.
func (r *rig) do(request call.Request) call.Answer {
	tag := r.ask(call.Call{Caller: honest, Request: request}, time.Second)
	r.passInSteps(3 * time.Millisecond)
	return r.answers[tag]
}

func TestAWatchIsHeldUntilTheHoldersChange(t *testing.T) {
	r := newRig()
	lock := call.OnResource{Resource: domain.Resource{Owner: honest.Member(), Name: "leader"}}
	seen := &domain.ResourceState{}
	// watch fails unless two watchers are kept waiting until the change, and are told of it in the same entry.
	watch := func(what string, change func(), want domain.Token) {
		t.Helper()
		request := &call.Watch{OnResource: lock, NewestToken: seen.NewestToken, HolderCount: seen.HolderCount, Wait: true}
		tags := []uint64{r.ask(call.Call{Caller: honest, Request: request}, time.Second), r.ask(call.Call{Caller: honest, Request: request}, time.Second)}
		r.passInSteps(100 * time.Millisecond)
		if early := r.answers[tags[0]]; early != nil {
			t.Fatalf("before %s: got %+v", what, early)
		}
		change()
		for _, tag := range tags {
			seen, _ = r.answers[tag].(*domain.ResourceState)
			if seen == nil || seen.NewestToken != want || len(r.onHolders) > 0 {
				t.Fatalf("after %s: got %+v, and %d resources are still watched", what, r.answers[tag], len(r.onHolders))
			}
		}
	}
	watch("a grant", func() { r.do(&call.Acquire{OnResource: lock, Ticket: 1, Serial: 1, TTL: time.Minute}) }, 1)
	r.do(&call.Acquire{OnResource: lock, Ticket: 2, Serial: 2, TTL: 500 * time.Millisecond, WaitLimit: time.Minute})
	watch("a handover", func() { r.do(&call.Release{OnResource: lock, Token: 1}) }, 2)
	watch("an expiry", func() { r.passInSteps(500 * time.Millisecond) }, 0)
	watch("a second with no change", func() { r.passInSteps(time.Second) }, 0)

	if r.do(&call.Watch{OnResource: lock, NewestToken: 2, HolderCount: 1, Wait: true}) == nil {
		t.Error("a watcher that had missed a change was kept waiting")
	}
}

func TestAWatcherThatLosesItsRightIsNotToldTheNextHolder(t *testing.T) {
	r := newRig()
	lock := call.OnResource{Resource: domain.Resource{Owner: honest.Member(), Name: "leader"}}
	r.do(&call.DeclarePool{OnResource: lock, Slots: 1, SharedWith: []domain.MemberID{hostile.Member()}})
	watch := r.ask(call.Call{Caller: hostile, Request: &call.Watch{OnResource: lock, Wait: true}}, time.Second)
	r.passInSteps(10 * time.Millisecond)
	r.do(&call.DeclarePool{OnResource: lock, Slots: 1, Replaces: 1})
	r.do(&call.Acquire{OnResource: lock, Ticket: 1, Serial: 1, TTL: time.Minute})
	if !refusedAs(domain.NotPermitted)(r.answers[watch]) {
		t.Errorf("got %+v", r.answers[watch])
	}
}

// Once its owner has deleted something, a new name's version is not zero, so the version does not show what is new.
func TestOnlyPoolsThatAreKeptUseUpTheBudget(t *testing.T) {
	for _, kept := range []bool{false, true} {
		r := newRig()
		r.Limits = domain.DefaultLimits()
		for name := range 2000 {
			pool := call.OnResource{Resource: domain.Resource{Owner: honest.Member(), Name: fmt.Sprint(name)}}
			version := r.shard.Leases.Summary(pool.Resource).Version
			r.do(&call.DeclarePool{OnResource: pool, Slots: 1, Replaces: version})
			if !kept || name == 0 {
				r.do(&call.DeletePool{OnResource: pool, Replaces: version + 1})
			}
		}
		refused, conflicts := r.count(refusedAs(domain.Quota)), r.count(refusedAs(domain.VersionConflict))
		if (refused > 0) != kept || conflicts > 0 {
			t.Errorf("kept %t: %d were over the budget, and %d in conflict", kept, refused, conflicts)
		}
	}
}
