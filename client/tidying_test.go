package client_test

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func release(ctx context.Context, l interface{ Release(context.Context) error }) func() (any, error) {
	return start(func() (any, error) { return nil, l.Release(ctx) })
}

func TestAReleaseIsNotCancelledByItsOwnLease(t *testing.T) {
	withFake(t, func(f *fake) {
		l := f.held()
		ctx, cancel := context.WithTimeout(l.Context(), time.Minute)
		defer cancel()
		result := release(ctx, l)
		r := f.next("release")
		time.Sleep(500 * time.Millisecond)
		r.released()
		must(result())
	})
}

func TestSeveralLeasesAreReleasedUnderTheirOwnContext(t *testing.T) {
	withFake(t, func(f *fake) {
		acquired := acquireAll(f, client.Resource{Account: 1}, client.Resource{Account: 2})
		f.next("acquire").grant(4, 10*time.Second)
		f.next("acquire").grant(5, 10*time.Second)
		all := must(acquired())
		result := release(all.Context(), all)
		first, second := f.next("release"), f.next("release")
		time.Sleep(500 * time.Millisecond)
		first.released()
		second.released()
		must(result())
	})
}

func TestAReleaseOutlastsACallerThatHasGivenUp(t *testing.T) {
	withFake(t, func(f *fake) {
		err := f.held().Release(f.within(0))
		f.is(err, client.ErrUnknown, context.DeadlineExceeded)
		f.next("release").crash()
		f.next("release").released()
		f.quietFor(time.Minute)
	})
}

func TestAWaiterWhoseHandlerDoesNotReturnIsWithdrawn(t *testing.T) {
	withFake(t, func(f *fake) {
		acquire(f.Context(), f.dial(), client.LeaseOptions{Queued: func(int) { runtime.Goexit() }})
		asked := f.next("acquire")
		asked.queued()
		f.equal(f.next("release").GetRelease().Ticket, asked.GetAcquire().Ticket)
	})
}

func TestCloseWaitsForAWithdrawalThatIsSlow(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		result := acquire(f.within(time.Second), c, client.LeaseOptions{})
		f.next("acquire").queued()
		f.next("await")
		_, err := result()
		f.is(err, client.Busy)
		go c.Close()
		synctest.Wait()
		f.next("release").crash()
		f.next("release").released()
	})
}

func TestCloseEndsALeaseBeforeItReleasesItAndWaitsOnlyASecond(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		result := acquire(f.Context(), c, client.LeaseOptions{})
		f.next("acquire").grant(5, 10*time.Second)
		l, began := must(result()), time.Now()
		closed := start(func() (any, error) {
			c.Close()
			return nil, nil
		})
		f.equal(f.next("release").GetRelease().Token, 5)
		f.is(l.Err(), client.ErrClosed)
		closed()
		f.equal(time.Since(began), time.Second)
	})
}

func TestAClientThatClosesLeavesOnlyLeasesThatDoNotRenew(t *testing.T) {
	ctx, cluster := t.Context(), localtest.Start(t, localcluster.Options{Replicas: 1})
	leaver, other := localtest.Dial(t, cluster, "1.1", client.Config{}), localtest.Dial(t, cluster, "1.2", client.Config{})
	held, kept, awaited := client.Resource{Name: "held"}, client.Resource{Name: "kept"}, client.Resource{Name: "awaited"}
	must(leaver.Acquire(ctx, held, client.LeaseOptions{TTL: time.Minute}))
	must(leaver.Acquire(ctx, kept, client.LeaseOptions{TTL: time.Minute, NoRenewal: true}))
	must(other.Acquire(ctx, awaited, client.LeaseOptions{TTL: time.Minute}))
	closing := make(chan time.Duration, 1)
	_, err := leaver.Acquire(ctx, awaited, client.LeaseOptions{Queued: func(int) {
		began := time.Now()
		leaver.Close()
		closing <- time.Since(began)
	}})
	if !errors.Is(err, client.ErrClosed) {
		t.Fatalf("the waiter got %v", err)
	}
	if <-closing >= time.Second { // Close waits no longer, so its releases may be waiting for the disk. This is logged behind them.
		must(other.Acquire(ctx, client.Resource{Name: "later"}, client.LeaseOptions{}))
	}
	for resource, want := range map[client.Resource]int{held: 0, kept: 1, awaited: 1} {
		if s := must(other.Inspect(ctx, resource)); s.HolderCount != want || s.WaiterCount != 0 {
			t.Errorf("%s has %d holders and %d waiters", resource, s.HolderCount, s.WaiterCount)
		}
	}
}
