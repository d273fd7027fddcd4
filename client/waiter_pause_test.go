//go:build heavy

package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// A pause of the servers may cost a waiter time. It must not cost it its place, since the waiter never stopped asking.
func TestLiveWaitersKeepTheirPlacesWhileTheLeaderIsPaused(t *testing.T) {
	for _, c := range []struct {
		name             string
		replicas, frozen int
	}{{"the only replica", 1, 1}, {"the leader and one follower", 3, 2}, {"all three", 3, 3}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			pausedLeaderKeepsWaiters(t, c.replicas, c.frozen)
		})
	}
}

func pausedLeaderKeepsWaiters(t *testing.T, replicas, frozen int) {
	const waiters = 20
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: replicas})
	lock := client.Resource{Name: "lock"}
	first := localtest.Dial(t, c, "1.1", client.Config{})
	held, err := first.Acquire(t.Context(), lock, client.LeaseOptions{TTL: time.Minute})
	if err != nil {
		t.Fatal(err)
	}

	var group sync.WaitGroup
	errs := make([]error, waiters)
	for i := range waiters {
		waiter := localtest.Dial(t, c, fmt.Sprint("1.", 2+i), client.Config{})
		queued := make(chan struct{})
		once := sync.OnceFunc(func() { close(queued) })
		group.Go(func() {
			defer once()
			lease, err := waiter.Acquire(t.Context(), lock, client.LeaseOptions{Queued: func(int) { once() }})
			errs[i] = err
			if err == nil {
				_ = lease.Release(t.Context())
			}
		})
		<-queued
	}

	leader, err := c.Leader(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	ids := []domain.MachineID{leader}
	for _, id := range c.Servers() {
		if id != leader && len(ids) < frozen {
			ids = append(ids, id)
		}
	}
	c.Freeze(ids...)
	time.Sleep(7 * time.Second)
	c.Thaw(ids...)
	time.Sleep(3 * time.Second)

	if err := held.Release(t.Context()); err != nil {
		t.Fatal(err)
	}
	group.Wait()
	lost := 0
	for _, e := range errs {
		if e != nil {
			lost++
			err = e
		}
	}
	if lost > 0 {
		t.Fatalf("%d of %d waiters, which never stopped asking, were dropped: %v", lost, waiters, err)
	}
}
