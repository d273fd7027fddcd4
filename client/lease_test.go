package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (r request) standing(s *pb.Standing) {
	r.reply(&pb.Response{Body: &pb.Response_Standing{Standing: s}})
}

func (r request) queued() { r.standing(&pb.Standing{Position: 1}) }

func (r request) grant(token uint64, validFor time.Duration) {
	r.standing(&pb.Standing{Lease: &pb.Lease{Token: token, ValidForUs: validFor.Microseconds()}})
}

func (r request) renewed(validFor time.Duration) {
	r.reply(&pb.Response{Body: &pb.Response_Lease{Lease: &pb.Lease{ValidForUs: validFor.Microseconds()}}})
}

func (r request) released() {
	r.reply(&pb.Response{Body: &pb.Response_Released{Released: &pb.Released{}}})
}

func acquire(ctx context.Context, c *client.Client, options client.LeaseOptions) func() (*client.Lease, error) {
	return start(func() (*client.Lease, error) { return c.Acquire(ctx, client.Resource{Name: "job"}, options) })
}

// held returns a lease of 10 s that has just been granted.
func (f *fake) held() *client.Lease {
	result := acquire(f.Context(), f.dial(), client.LeaseOptions{})
	f.next("acquire").grant(5, 10*time.Second)
	return must(result())
}

// endsJustBefore checks that a context ends before end, and not much before.
func (f *fake) endsJustBefore(ctx context.Context, end time.Time) {
	f.Helper()
	<-ctx.Done()
	if margin := time.Until(end); margin <= 0 || margin > 200*time.Millisecond {
		f.Fatalf("the context ended %v before the lease", margin)
	}
	f.is(context.Cause(ctx), client.ErrLeaseLost)
}

func TestLeaseCountsFromWhenTheAnsweredAttemptWasSent(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		result := acquire(f.Context(), f.dial(), client.LeaseOptions{NoRenewal: true})
		f.next("acquire").queued()
		for range 59 {
			r := f.next("await")
			time.Sleep(time.Second)
			r.queued()
		}
		r, sent := f.next("await"), time.Now()
		time.Sleep(2 * time.Second) // the answer is slow on its way
		r.grant(5, 10*time.Second)
		f.endsJustBefore(must(result()).Context(), sent.Add(10*time.Second))
	})
}

func TestLeaseRenewsItselfUntilTheClusterFallsSilent(t *testing.T) {
	withFake(t, func(f *fake) {
		l := f.held()
		for range 20 {
			f.next("renew").renewed(10 * time.Second)
		}
		f.endsJustBefore(l.Context(), time.Now().Add(10*time.Second))
		_, err := l.Put(f.Context(), 1, nil)
		f.is(err, client.ErrRefused, client.StaleToken, client.ErrLeaseLost)
	})
}

func TestALeaseFromTheQueueIsRenewedSoonUnlessItNeverWillBe(t *testing.T) {
	for _, renews := range []bool{true, false} {
		withFake(t, func(f *fake) {
			result := acquire(f.Context(), f.dial(), client.LeaseOptions{TTL: time.Minute, NoRenewal: !renews})
			f.next("acquire").queued()
			r := f.next("await")
			if got := r.GetAwait().GetRenews(); got != renews {
				f.Fatalf("it says that it renews: %t", got)
			}
			r.grant(5, 6*time.Second)
			l, granted := must(result()), time.Now()
			if !renews {
				f.quietFor(5 * time.Second)
				return
			}
			f.next("renew").renewed(time.Minute)
			if after := time.Since(granted); after > 200*time.Millisecond {
				f.Errorf("it is first renewed after %v", after)
			}
			f.quietFor(10 * time.Second)
			f.is(l.Err(), nil)
		})
	}
}

func TestRenewalsStopAtTheMaximumHold(t *testing.T) {
	withFake(t, func(f *fake) {
		l, end := f.held(), time.Now().Add(10*time.Second)
		for renewals := 0; l.Err() == nil; {
			select {
			case r := <-f.requests:
				r.renewed(time.Until(end))
				renewals++
				if renewals > 20 {
					f.Fatal("it keeps renewing")
				}
			case <-l.Context().Done():
			}
		}
		f.endsJustBefore(l.Context(), end)
	})
}

func TestLeaseEndedByForceIsLostAtItsNextRenewal(t *testing.T) {
	withFake(t, func(f *fake) {
		l := f.held()
		f.next("renew").refuse(client.StaleToken)
		f.quietFor(time.Millisecond)
		f.is(l.Err(), client.ErrLeaseLost)
	})
}

func TestAHolderWhoseRenewalWasRefusedStillHearsThatItsLeaseWasEnded(t *testing.T) {
	withFake(t, func(f *fake) {
		l := f.held()
		for _, code := range []client.Code{client.NotPermitted, client.Suspended, client.Confined} {
			f.next("renew").refuse(code)
			f.quietFor(500 * time.Millisecond)
			f.is(l.Err(), nil)
		}
		f.next("renew").refuse(client.StaleToken)
		f.quietFor(time.Millisecond)
		f.is(l.Err(), client.ErrLeaseLost)
	})
}

func TestRefusedRenewalsEndWithTheLease(t *testing.T) {
	withFake(t, func(f *fake) {
		l, end := f.held(), time.Now().Add(10*time.Second)
		for renewals := 0; l.Err() == nil; {
			select {
			case r := <-f.requests:
				r.refuse(client.Suspended)
				renewals++
				if renewals > 20 {
					f.Fatal("it keeps renewing")
				}
			case <-l.Context().Done():
			}
		}
		f.endsJustBefore(l.Context(), end)
		f.quietFor(time.Minute)
	})
}

func TestLeaseIsLostEvenIfItsTimersHaveNotRun(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		l := f.held()
		ctx := l.Context()
		l.StopTimers()
		time.Sleep(10 * time.Second)
		f.is(ctx.Err(), context.Canceled)
	})
}

func TestReleaseEndsTheContextFirst(t *testing.T) {
	withFake(t, func(f *fake) {
		l := f.held()
		go l.Release(f.Context())
		r := f.next("release")
		f.is(l.Err(), client.ErrReleased)
		f.equal(r.GetRelease().Token, 5)
		r.released()
		f.quietFor(time.Minute)
	})
}

func TestWaiterKeepsItsTicketAndWithdrawsIt(t *testing.T) {
	withFake(t, func(f *fake) {
		result := acquire(f.within(3*time.Second), f.dial(), client.LeaseOptions{})
		first := f.next("acquire")
		ticket := first.GetAcquire().Ticket
		first.crash()
		second := f.next("acquire")
		second.queued()
		f.equal(second.GetAcquire().Ticket, ticket)
		f.equal(f.next("await").GetAwait().Ticket, ticket)
		f.equal(f.next("release").GetRelease().Ticket, ticket)
		_, err := result()
		f.is(err, client.Busy, context.DeadlineExceeded)
	})
}

// A lateContext ends some time after its deadline, as one does on a busy machine.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestAWaitThatTheClusterEndsFirstIsBusyToo(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		c := f.dial()
		result := acquire(lateContext{f.within(600 * time.Millisecond), time.Now().Add(500 * time.Millisecond)}, c, client.LeaseOptions{})
		f.next("acquire").queued()
		await := f.next("await")
		time.Sleep(500 * time.Millisecond)
		await.refuse(client.NotWaiting)
		f.next("release")
		_, err := result()
		f.is(err, client.Busy, context.DeadlineExceeded)
	})
}

func TestDroppedWaiterIsTold(t *testing.T) {
	withFake(t, func(f *fake) {
		result := acquire(f.Context(), f.dial(), client.LeaseOptions{})
		f.next("acquire").queued()
		f.next("await").refuse(client.NotWaiting)
		f.quietFor(time.Minute)
		_, err := result()
		f.is(err, client.ErrRefused, client.NotWaiting)
	})
}

// A door that is cut off from the other sites holds a request for 1.5 s before it gives up.
func TestWaiterLeavesASiteThatIsCutOffAtItsFirstFailure(t *testing.T) {
	shorttest.Skip(t)
	withFake(t, func(f *fake) {
		result := acquire(f.Context(), f.dial(), client.LeaseOptions{})
		f.next("acquire").queued()
		held := f.next("await")
		time.Sleep(1500 * time.Millisecond)
		held.problem(&pb.Problem{Fate: pb.Fate_FATE_UNKNOWN, Code: pb.Code_CODE_UNAVAILABLE})
		moved := f.next("await")
		f.equal(moved.server == held.server, false)
		moved.grant(9, time.Second)
		f.equal(must(result()).Token, 9)
	})
}

func acquireAll(f *fake, resources ...client.Resource) func() (*client.Leases, error) {
	c := f.dial()
	return start(func() (*client.Leases, error) {
		return c.AcquireAll(f.Context(), resources, client.LeaseOptions{NoRenewal: true})
	})
}

func TestSeveralResourcesAreTakenInOneOrder(t *testing.T) {
	withFake(t, func(f *fake) {
		result := acquireAll(f, client.Resource{Account: 9}, client.Resource{Name: "b"}, client.Resource{Account: 2},
			client.Resource{Owner: 12, Name: "a"}, client.Resource{Owner: 12, Name: "b"})
		for _, seconds := range []time.Duration{10, 3, 10, 10} {
			f.next("acquire").grant(1, seconds*time.Second)
		}
		all := must(result())
		f.equal(all.Fences(), "[{12/a 1 0.0} {12/b 1 0.0} {account:2 1 0.0} {account:9 1 0.0}]")
		f.endsJustBefore(all.Context(), time.Now().Add(3*time.Second))
	})
}

func TestSeveralResourcesAreAllOrNone(t *testing.T) {
	withFake(t, func(f *fake) {
		result := acquireAll(f, client.Resource{Account: 1}, client.Resource{Account: 2})
		f.next("acquire").grant(4, 10*time.Second)
		f.next("acquire").refuse(client.QueueFull)
		r := f.next("release")
		f.equal(r.GetRelease().Token, 4)
		r.released()
		_, err := result()
		f.is(err, client.ErrRefused, client.QueueFull)
	})
}

// A higher serial would also refuse the attempts that the terminal has made since, for other resources.
func TestAWaiterWithdrawsOnlyItsOwnSerials(t *testing.T) {
	withFake(t, func(f *fake) {
		ctx, giveUp := context.WithCancel(f.Context())
		result := acquire(ctx, f.dial(), client.LeaseOptions{})
		asked := f.next("acquire")
		asked.queued()
		f.next("await")
		giveUp()
		withdrawal := f.next("release")
		withdrawal.released()
		result()
		if got, want := withdrawal.GetRelease().Serial, asked.GetAcquire().Serial; got != want {
			f.Errorf("it asked with serial %d, and withdrew through %d", want, got)
		}
	})
}

// A waiter's turn comes and goes between two of its calls. It must not be told only that it was silent for too long.
func TestAWaiterIsToldThatItsLeaseMayHaveRunOutUnheard(t *testing.T) {
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Replicas: 1})
	holder, waiter, job := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "1.2", client.Config{}), client.Resource{Name: "job"}
	held := must(holder.Acquire(ctx, job, client.LeaseOptions{TTL: time.Minute}))
	_, err := waiter.Acquire(ctx, job, client.LeaseOptions{TTL: 500 * time.Millisecond, Queued: func(int) {
		if err := held.Release(ctx); err != nil {
			t.Fatal(err)
		}
		localtest.Eventually(t, func(context.Context) error {
			_, err := holder.Acquire(ctx, job, client.LeaseOptions{Try: true})
			return err
		})
	}})
	if !errors.Is(err, client.NotWaiting) || !strings.Contains(err.Error(), "granted") {
		t.Errorf("got %v", err)
	}
}
