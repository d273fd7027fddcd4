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
	// minRenewalGap ends the renewals of a lease that they no longer extend.
	minRenewalGap = 20 * time.Millisecond
	// A lease from the queue may be sure to last only a few seconds until it is renewed. That waits for
	// acceptAfter, so that a brief hold needs no renewal.
	acceptAfter = 100 * time.Millisecond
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
	expiry  time.Time
	expirer *time.Timer
	renewer *time.Timer
}

func (c *Client) hold(resource Resource, granted *Attempt, options LeaseOptions) *Lease {
	m := granted.Response.GetStanding().GetLease()
	l := &Lease{Resource: resource, Token: m.Token, Slot: int(m.Slot), client: c, options: options}
	l.ctx, l.end = context.WithCancelCause(c.ctx)
	l.extend(granted.Sent, m)
	l.mu.Lock()
	defer l.mu.Unlock()
	if granted.Request.GetAwait().GetRenews() && time.Until(l.expiry)/3 > acceptAfter && l.renewer != nil && l.renewer.Stop() {
		l.renewer.Reset(acceptAfter)
	}
	return l
}

// extend counts from when the answered attempt was sent: however long the answer
// took to arrive, the cluster cannot have stamped the attempt before that.
func (l *Lease) extend(sent time.Time, m *pb.Lease) {
	validFor := time.Duration(m.GetValidForUs()) * time.Microsecond
	expiry := sent.Add(validFor - validFor/driftShare - timerSlack)

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	l.stopTimers()
	if expiry.After(l.expiry) {
		l.expiry = expiry
	}
	l.expirer = time.AfterFunc(time.Until(l.expiry), l.runOut)
	l.planRenewal()
}

// planRenewal needs mu to be held.
func (l *Lease) planRenewal() {
	if gap := time.Until(l.expiry) / 3; l.ctx.Err() == nil && !l.options.NoRenewal && gap >= minRenewalGap {
		l.renewer = time.AfterFunc(gap, l.renew)
	}
}

func (l *Lease) stopTimers() {
	for _, t := range []*time.Timer{l.expirer, l.renewer} {
		if t != nil {
			t.Stop()
		}
	}
}

func (l *Lease) renew() {
	a, err := l.client.call(l.Context(), &pb.Request{Body: &pb.Request_Renew{
		Renew: &pb.RenewRequest{Resource: l.Resource.Proto(), Token: l.Token, TtlMs: millis(l.options.TTL)}}})
	switch {
	case err == nil:
		l.check() // a lease that ran out meanwhile stays lost
		l.extend(a.Sent, a.Response.GetLease())
	case errors.Is(err, StaleToken), errors.Is(err, NotHolder), errors.Is(err, Revoked):
		l.end(fmt.Errorf("%s: %w: %s", l.Resource, ErrLeaseLost, asError(err).Message))
	default:
		// What was granted still holds until it runs out, unless it is ended. Only a renewal would hear of that.
		l.mu.Lock()
		defer l.mu.Unlock()
		l.planRenewal()
	}
}

func (l *Lease) runOut() {
	l.end(fmt.Errorf("%s: %w: it ran out before it could be renewed", l.Resource, ErrLeaseLost))
}

// check ends the lease if its time is up. A process that was frozen may run for a
// while before its timers do. The wall clock counts too, because the monotonic
// one stands still while a machine is suspended.
func (l *Lease) check() {
	expiry, now := l.Expiry(), time.Now()
	if l.ctx.Err() == nil && (!now.Before(expiry) || !now.Round(0).Before(expiry.Round(0))) {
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
func (l *Lease) Release(ctx context.Context) error {
	l.mu.Lock()
	l.end(ErrReleased)
	l.stopTimers()
	l.mu.Unlock()
	_, err := l.client.Do(ctx, releaseRequest(&pb.ReleaseRequest{Resource: l.Resource.Proto(), Token: l.Token}))
	return err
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
