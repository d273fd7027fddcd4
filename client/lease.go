package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var (
	// ErrLeaseLost is why a lease's context ends when the lease ran out or was ended by force.
	ErrLeaseLost = errors.New("lease lost")
	// ErrReleased is why a lease's context ends when its holder released it.
	ErrReleased = errors.New("lease released")
)

const (
	// A holder trusts all but one part in driftShare of its lease. That allows for
	// a clock that runs 1% slower than the leader's; quartz errs by about 0.01%.
	driftShare = 100
	// timerSlack allows for the timer that ends the context firing late.
	timerSlack = 5 * time.Millisecond
)

// A Lease is the right to a resource for a time. It renews itself until it is
// released. A holder can be frozen at any instant, even just after checking its
// lease, so every write must carry the token.
type Lease struct {
	Resource Resource
	// Token is greater than every token granted before on this resource.
	Token uint64
	// Slot is from 0 to k-1 in a pool of k.
	Slot int

	client  *Client
	options LeaseOptions
	ctx     context.Context
	end     context.CancelCauseFunc

	mu sync.Mutex
	// Invariant (exclusion): the cluster cannot expire the lease before expiry.
	expiry   time.Time
	expirer  *time.Timer
	renewals renewals
}

// hold returns a lease that has just been granted. trip is how long the cluster took to answer the Acquire.
func (c *Client) hold(ctx context.Context, resource Resource, granted *Attempt, trip time.Duration, options LeaseOptions) *Lease {
	m := granted.Response.GetStanding().GetLease()
	l := &Lease{Resource: resource, Token: m.Token, Slot: int(m.Slot), client: c, options: options}
	l.ctx, l.end = context.WithCancelCause(c.ctx)
	if !options.NoRenewal {
		drop := c.claim(l.releaseRequest(), l.end)
		context.AfterFunc(l.ctx, func() { drop() })
	}
	l.beginRenewals(ctx, granted, trip)
	return l
}

// take counts from when the answered attempt was sent: however long the answer took to
// arrive, the cluster cannot have stamped the attempt before that. It needs mu to be held.
func (l *Lease) take(sent time.Time, m *pb.Lease) {
	validFor := time.Duration(m.GetValidForUs()) * time.Microsecond
	if expiry := sent.Add(validFor - validFor/driftShare - timerSlack); expiry.After(l.expiry) {
		l.expiry = expiry
	}
	if l.options.TTL > 0 {
		validFor = min(validFor, l.options.TTL) // a grant also counts the time for which its Await was held
	}
	l.renewals.length = max(l.renewals.length, validFor)
}

// setTimers needs mu to be held, as does stopTimers.
func (l *Lease) setTimers() {
	l.stopTimers()
	if l.ctx.Err() == nil {
		l.expirer = time.AfterFunc(time.Until(l.expiry), l.check)
		l.planRenewal()
	}
}

func (l *Lease) stopTimers() {
	for _, t := range []*time.Timer{l.expirer, l.renewals.timer} {
		if t != nil {
			t.Stop()
		}
	}
}

func (l *Lease) runOut() {
	l.end(fmt.Errorf("%s: %w: it ran out before it could be renewed", l.Resource, ErrLeaseLost))
}

// check ends the lease if its time is up. A process that was frozen may run for a
// while before its timers do. The wall clock counts too, because the monotonic
// one stands still while a machine is suspended.
func (l *Lease) check() {
	l.mu.Lock()
	defer l.mu.Unlock()
	expiry, now := l.expiry, time.Now()
	if l.ctx.Err() == nil && l.renewals.confirming == nil && (!now.Before(expiry) || !now.Round(0).Before(expiry.Round(0))) {
		l.runOut()
	}
}

// Expiry returns the time until which the lease is certain, unless an operator ends it.
func (l *Lease) Expiry() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.expiry
}

// Context ends before the lease can have expired. Its Done and Err read the clock.
func (l *Lease) Context() context.Context { return checkedContext{l.ctx, l.check} }

// Err is nil while the lease holds. Then it is ErrLeaseLost, ErrReleased or ErrClosed.
func (l *Lease) Err() error {
	l.check()
	return context.Cause(l.ctx)
}

// Fence makes a payment conditional on the lease. Add it to [Terms.Fences].
func (l *Lease) Fence() Fence { return Fence{Resource: l.Resource, Token: l.Token} }

// Put writes the resource's value under the lease. See [Client.Put].
func (l *Lease) Put(ctx context.Context, version uint64, data []byte) (Value, error) {
	return l.put(ctx, &pb.PutRequest{Version: version, Data: data})
}

// PutSlot writes the value of the lease's slot. See [Client.PutSlot].
func (l *Lease) PutSlot(ctx context.Context, version uint64, data []byte) (Value, error) {
	return l.put(ctx, &pb.PutRequest{Slot: slotProto(l.Slot), Version: version, Data: data})
}

// Delete deletes the resource's value under the lease. See [Client.Delete].
func (l *Lease) Delete(ctx context.Context, version uint64) (Value, error) {
	return l.put(ctx, &pb.PutRequest{Version: version, Delete: true})
}

// DeleteSlot deletes the value of the lease's slot. See [Client.DeleteSlot].
func (l *Lease) DeleteSlot(ctx context.Context, version uint64) (Value, error) {
	return l.put(ctx, &pb.PutRequest{Slot: slotProto(l.Slot), Version: version, Delete: true})
}

func (l *Lease) put(ctx context.Context, put *pb.PutRequest) (Value, error) {
	if err := l.Err(); err != nil {
		return Value{}, &Error{Code: StaleToken, Message: "acquire a new lease and read again before writing", cause: err}
	}
	return l.client.put(ctx, l.Fence(), put)
}

// Release ends the lease's context and then the lease. If it fails, the lease runs out.
// The context bounds only the wait for the answer, so it may have ended already, or be the lease's own.
func (l *Lease) Release(ctx context.Context) error { return l.startRelease().wait(ctx) }

func (l *Lease) startRelease() *release {
	// Both happen in one step, or a Close in between would find neither a claim nor a release.
	l.client.tidying.mu.Lock()
	defer l.client.tidying.mu.Unlock()
	l.mu.Lock()
	l.end(ErrReleased)
	l.stopTimers()
	l.mu.Unlock()
	return l.client.startReleaseLocked(l.releaseRequest())
}

func (l *Lease) releaseRequest() *pb.ReleaseRequest {
	return &pb.ReleaseRequest{Resource: l.Resource.Proto(), Token: l.Token}
}

// A checkedContext runs a check, which may cancel it, whenever it is consulted.
type checkedContext struct {
	context.Context
	check func()
}

func (c checkedContext) Done() <-chan struct{} {
	c.check()
	return c.Context.Done()
}

func (c checkedContext) Err() error {
	c.check()
	return c.Context.Err()
}
