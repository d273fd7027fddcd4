package backup

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAManifestAllowsForLeasesFromBeforeTheLimitWasLowered(t *testing.T) {
	c, limits := shardtest.New(t, 1), domain.DefaultLimits().Shard
	limit := func(longest time.Duration) {
		limits.MaxLease = longest
		c.SetLimits(limits)
	}
	lock := call.OnResource{Resource: domain.Resource{Owner: 1, Name: "end-of-day"}}
	expect := func(what string, want time.Duration) {
		t.Helper()
		var contents Contents
		c.Rows()[0].Scan(nil, contents.Note)
		var m Manifest
		m.Describe([]Contents{contents})
		if m.MaxLease != want {
			t.Errorf("with %s, a restore would wait %v and not %v", what, m.MaxLease, want)
		}
	}

	limit(10 * time.Minute)
	holder, waiter := domain.Terminal(1, 1), domain.Terminal(1, 2)
	for _, terminal := range []domain.TerminalID{holder, waiter} {
		c.Call(call.Call{Caller: terminal, Request: &call.Acquire{OnResource: lock, Ticket: 1, Serial: 1, TTL: time.Hour, WaitLimit: domain.NoWaitLimit}})
	}
	limit(10 * time.Second)
	c.Advance(time.Minute)
	expect("a waiter", 10*time.Minute)
	c.Call(call.Call{Caller: waiter, Request: &call.Release{OnResource: lock, Ticket: 1, Serial: 2}})
	expect("a holder", 9*time.Minute)
	c.Call(call.Call{Caller: holder, Request: &call.Release{OnResource: lock, Ticket: 1, Serial: 2}})
	expect("no lease", 10*time.Second)

	disks := c.Rows()
	shard.RestoreHistory(disks[0], disks[0], shard.Restoration{First: 1})
	c = shardtest.Load(t, disks)
	c.Call(call.Call{Caller: shardtest.Operator, Request: &call.Activate{Generation: 1, LongestLease: 9 * time.Minute}})
	c.Advance(time.Minute)
	expect("an earlier life's lease", 8*time.Minute)
}
