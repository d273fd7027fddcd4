package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// LeaseOptions say how to take a lease. The zero value suits most uses.
type LeaseOptions struct {
	// TTL is how long the lease outlasts a holder that dies. The default is 10 s.
	TTL time.Duration
	// Try refuses with Busy instead of waiting.
	Try bool
	// NoRenewal lets the lease run out after TTL. Closing the client does not release it.
	NoRenewal bool
	// Queued, if set, is told the caller's place in the queue, from 1, whenever
	// the cluster reports it. By then the place is durable.
	Queued func(position int)
}

// Acquire takes a lease on a resource, or on one slot of a pool. It waits its
// turn until the context ends, which it reports as Busy. The context bounds only
// the wait: the lease lasts until it is released or lost.
//
// A waiter that the cluster has not heard from for 6 s loses its place. That is
// reported as NotWaiting: acquire again to join the back of the queue. So is a lease
// that ran out before word of it came, as one with a TTL of a second can in a fault.
func (c *Client) Acquire(ctx context.Context, resource Resource, options LeaseOptions) (*Lease, error) {
	if options.TTL < 0 {
		return nil, negativeTime("TTL")
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	w := waiter{ticket: 1 + rand.Uint64N(math.MaxUint64)}
	drop := c.claim(&pb.ReleaseRequest{Resource: resource.Proto(), Ticket: w.ticket}, stop)
	withdraws := true // even if Queued panics
	defer func() {
		if withdraws {
			c.withdraw(resource, w)
		}
		drop()
	}()

	granted, err := c.queue(ctx, resource, &w, options)
	withdraws = errors.Is(err, ErrUnknown) && !errors.Is(err, NotWaiting)
	if errors.Is(err, NotWaiting) {
		return nil, refusal(NotWaiting, "lost its place in the queue for %s, or was granted a lease that ended before it heard of it: acquire again", resource)
	}
	if err != nil {
		return nil, err
	}
	l := c.hold(ctx, resource, granted, w.trip, options)
	if !drop() { // Close has released the ticket
		l.end(ErrClosed)
	}
	return l, nil
}

// A waiter is what an Acquire knows of its ticket.
type waiter struct {
	ticket uint64
	serial uint64        // the highest, or zero if its last Acquire did not succeed
	trip   time.Duration // how long that took to be answered
}

// queue returns the attempt whose answer was the grant.
func (c *Client) queue(ctx context.Context, resource Resource, w *waiter, options LeaseOptions) (*Attempt, error) {
	acquire := &pb.AcquireRequest{Resource: resource.Proto(), Ticket: w.ticket, TtlMs: millis(options.TTL), WaitLimitMs: math.MaxUint32}
	if options.Try {
		acquire.WaitLimitMs = 0
	} else if deadline, ok := ctx.Deadline(); ok {
		acquire.WaitLimitMs = max(1, millis(time.Until(deadline)))
	}
	a, err := c.call(ctx, &pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}})
	if err != nil {
		return nil, err
	}
	w.serial = a.Request.GetAcquire().Serial
	w.trip = time.Since(a.Sent)

	await := &pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: acquire.Resource, Ticket: w.ticket, Wait: true, Renews: !options.NoRenewal}}}
	for a.Response.GetStanding().GetLease() == nil {
		position := int(a.Response.GetStanding().GetPosition())
		if options.Queued != nil {
			options.Queued(position)
		}
		a, err = c.call(ctx, await)
		if err != nil {
			if deadline, ok := ctx.Deadline(); ok && !time.Now().Before(deadline) {
				<-ctx.Done() // the cluster has the same limit, and its answer can beat the context's timer
			}
			if ctx.Err() != nil && context.Cause(ctx) != ErrClosed {
				busy := refusal(Busy, "gave up waiting for %s at place %d in its queue", resource, position)
				busy.cause = context.Cause(ctx)
				err = busy
			}
			return nil, afterEffect(err)
		}
	}
	return a, nil
}

// withdraw gives up a ticket, and its lease if the grant came first. It waits
// only a moment, in case the program is about to exit, and then carries on alone.
// If it fails, the cluster drops the silent waiter by itself. A serial of zero stands
// for a new one, which also refuses any other attempt that the terminal has on its way.
func (c *Client) withdraw(resource Resource, w waiter) {
	c.startRelease(&pb.ReleaseRequest{Resource: resource.Proto(), Ticket: w.ticket, Serial: w.serial}).endsWithin(releaseMoment)
}

// Leases are held together.
type Leases struct {
	// Each is in the order that the leases were taken.
	Each []*Lease
	ctx  context.Context
}

// AcquireAll takes a lease on every resource, or on none. All clients take them
// in the same order, so none can deadlock with another.
func (c *Client) AcquireAll(ctx context.Context, resources []Resource, options LeaseOptions) (*Leases, error) {
	ordered := each(resources, func(r Resource) Resource {
		if r.Account == 0 && r.Owner == 0 {
			r.Owner = c.Self().Member
		}
		return r
	})
	slices.SortFunc(ordered, func(a, b Resource) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Name, b.Name))
	})

	// Losing one lease while waiting for the next ends the wait.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	held, lose := context.WithCancelCause(c.ctx)
	all := new(Leases)
	for _, resource := range slices.Compact(ordered) {
		l, err := c.Acquire(ctx, resource, options)
		if err != nil {
			lose(err)
			cleanup, done := context.WithTimeout(c.ctx, time.Second)
			defer done()
			if all.Release(cleanup) != nil {
				err = afterEffect(err)
			}
			return nil, err
		}
		all.Each = append(all.Each, l)
		context.AfterFunc(l.ctx, func() {
			lose(context.Cause(l.ctx))
			stop(context.Cause(l.ctx))
		})
	}
	all.ctx = checkedContext{held, func() {
		for _, l := range all.Each {
			if err := l.Err(); err != nil {
				lose(err)
			}
		}
	}}
	return all, nil
}

// Context ends before any of the leases can have expired.
func (ls *Leases) Context() context.Context { return ls.ctx }

// Fences makes a payment conditional on all the leases.
func (ls *Leases) Fences() []Fence { return each(ls.Each, (*Lease).Fence) }

// Release releases every lease, as [Lease.Release] does.
func (ls *Leases) Release(ctx context.Context) error {
	errs := make([]error, len(ls.Each))
	var releasing sync.WaitGroup
	for i, l := range slices.Backward(ls.Each) {
		r := l.startRelease()
		releasing.Go(func() { errs[i] = r.wait(ctx) })
	}
	releasing.Wait()
	return errors.Join(errs...)
}
