package load

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// acceptAfter is how soon the shipped clients renew a lease that came from the queue.
const acceptAfter = 100 * time.Millisecond

// underLease calls use while it holds a lease, if it gets one. It returns a time
// after which it neither held nor queued for the resource.
func (t *terminal) underLease(op *operation, resource *pb.Resource, use func(*pb.Fence)) time.Duration {
	h := t.host
	terms := t.host.plan.Leases
	ticket := rand.Uint64() | 1
	acquire := &pb.AcquireRequest{Resource: resource, Ticket: ticket, TtlMs: millis(terms.TTL), WaitLimitMs: millis(terms.WaitLimit)}
	response := op.line.Do(loadclient.Encode(&pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}}))
	if op.lie == workload.DieWaiting {
		t.vanish(op.lie)
		response = nil
	}
	renewIn := terms.TTL / 3
	for response.GetStanding() != nil && response.GetStanding().Lease == nil {
		renewIn = min(renewIn, acceptAfter)
		await := &pb.AwaitRequest{Resource: resource, Ticket: ticket, Wait: true, Renews: op.lie == workload.Honest}
		response = op.line.Do(loadclient.Encode(&pb.Request{Body: &pb.Request_Await{Await: await}}))
	}
	if response == nil { // it died, perhaps in the queue
		return h.now() + terms.WaitLimit + terms.TTL
	} else if response.GetStanding() == nil {
		return h.now()
	}

	fence := &pb.Fence{Resource: resource, Token: response.GetStanding().Lease.Token}
	switch op.lie {
	case workload.Vanish, workload.DieHolding:
		t.vanish(op.lie)
		return h.now() + terms.TTL
	case workload.Stall:
		// It wakes after the lease has ended, and writes, renews and releases as if it had not.
		h.sleep(terms.TTL + rand.N(stallSpread))
		t.lied(op.lie)
		use(fence)
		op.line.Do(renewRequest(fence, terms.TTL))
	default:
		var done atomic.Bool
		h.keepRenewing(op.line, fence, renewIn, &done)
		use(fence)
		done.Store(true)
	}
	if op.line.Do(releaseRequest(fence)) == nil {
		return h.now() + terms.TTL
	}
	if op.lie == workload.Replay {
		t.replay(releaseRequest(fence))
	}
	return h.now()
}

func (h *Host) keepRenewing(l *loadclient.Line, fence *pb.Fence, after time.Duration, done *atomic.Bool) {
	ttl := h.plan.Leases.TTL
	h.agenda.After(after, func() {
		if !done.Load() {
			l.Call(renewRequest(fence, ttl), func(loadclient.Answer) { h.keepRenewing(l, fence, ttl/3, done) })
		}
	})
}

func (h *Host) pool(i int) *pb.Resource {
	pool := h.plan.Pool(i)
	return &pb.Resource{Owner: uint32(pool.Owner), Name: pool.Name}
}

// usePool leases a slot, perhaps writes, holds it and releases it. The operation ends at the grant.
func (t *terminal) usePool(op *operation) {
	planned := t.host.plan.PoolLease(op.Number)
	pool := t.host.pool(planned.Pool)
	op.spawn(func() {
		op.Result = Failed
		if op.lie == workload.Forge {
			t.borrowToken(op.line, pool)
			return
		}
		t.underLease(op, pool, func(fence *pb.Fence) {
			op.end(Succeeded)
			if planned.Write || op.lie == workload.Stall {
				t.write(op.line, fence)
			}
			t.host.sleep(planned.Hold)
		})
	})
}

// write puts the next version of a resource's value. Another holder of the pool may get there first.
func (t *terminal) write(l *loadclient.Line, fence *pb.Fence) {
	if value := l.Do(loadclient.Encode(&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Resource: fence.Resource}}})).GetValue(); value != nil {
		put := &pb.PutRequest{Resource: fence.Resource, Token: fence.Token, Version: value.Version + 1, Data: []byte(t.id.String())}
		l.Do(loadclient.Encode(&pb.Request{Body: &pb.Request_Put{Put: put}}))
	}
}

func renewRequest(fence *pb.Fence, ttl time.Duration) loadclient.Request {
	return loadclient.Encode(&pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Resource: fence.Resource, Token: fence.Token, TtlMs: millis(ttl)}}})
}

func releaseRequest(fence *pb.Fence) loadclient.Request {
	return loadclient.Encode(&pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: fence.Resource, Token: fence.Token}}})
}
