package client_test

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestAWatcherFollowsAnElectionWhileItsServerIsKilled(t *testing.T) {
	cluster := realCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dial := func(name string) *client.Client { return localtest.Dial(t, cluster, name, client.Config{}) }
	first, second, watcher := dial("1.1"), dial("1.2"), dial("1.3")
	lock, options := client.Resource{Name: "scheduler"}, client.LeaseOptions{TTL: time.Minute}

	// Declaring keeps the hold.
	check(first.SetMaxHold(ctx, lock, 100*365*24*time.Hour))
	check(first.DeclarePool(ctx, lock, 1, 2))
	next, stop := iter.Pull2(watcher.Watch(ctx, lock))
	defer stop()
	expect := func(token uint64) {
		t.Helper()
		s, err, _ := next()
		var held uint64
		for _, h := range s.Holders {
			held = h.Token
		}
		if err != nil || held != token || s.MaxHold != client.Forever {
			t.Fatalf("want token %d, and got %+v, %v", token, s, err)
		}
	}
	expect(0)

	leader, err := first.Acquire(ctx, lock, options)
	check(leader, err)
	expect(leader.Token)
	check(leader.PutSlot(ctx, 1, []byte("place")))
	check(leader.Put(ctx, 1, []byte("address")))
	check(leader.Delete(ctx, 2))
	if err := first.DeletePool(ctx, lock); !errors.Is(err, client.Busy) {
		t.Errorf("deleting it under its holder: %v", err)
	}
	check(nil, leader.Release(ctx))
	expect(0)

	cluster.Kill(domain.MachineID(watcher.Server()))
	successor, err := second.Acquire(ctx, lock, options)
	check(successor, err)
	expect(successor.Token)
	if v, err := second.GetSlot(ctx, lock, 0); err != nil || string(v.Data) != "place" {
		t.Errorf("the slot has %+v, %v", v, err)
	}
	if v, err := second.Get(ctx, lock); err != nil || v.Version != 0 {
		t.Errorf("the deleted value is %+v, %v", v, err)
	}
	if _, err := second.GetSlot(ctx, lock, -1); !errors.Is(err, client.Malformed) {
		t.Errorf("a negative slot: %v", err)
	}
	check(successor.DeleteSlot(ctx, 2))
	check(nil, successor.Release(ctx))
	check(nil, first.DeletePool(ctx, lock))
	if s, err := first.Inspect(ctx, lock); err != nil || s.MaxHold != 0 || len(s.SharedWith) > 0 {
		t.Errorf("after its deletion it is %+v, %v", s, err)
	}
}

func TestAResourceSurvivesBeingPrintedAndParsed(t *testing.T) {
	for _, name := range []string{"job", "jobs/7", "2027/x", "0/x", "account:7", "account:x"} {
		for _, r := range []client.Resource{{Name: name}, {Owner: 12, Name: name}} {
			if parsed, err := client.ParseResource(r.String()); parsed != r || err != nil {
				t.Errorf("%#v is printed as %q, and parsed as %#v, %v", r, r, parsed, err)
			}
		}
	}
}
