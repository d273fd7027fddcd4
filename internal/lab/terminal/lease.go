package terminal

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// underLease calls use while it holds a lease, if it gets one. It returns a time
// after which it neither held nor queued for the resource.
func (t *terminal) underLease(c *client.Client, resource client.Resource, use func(client.Fence)) time.Duration {
	h, lie, terms := t.host, t.behaviour(), t.host.plan.Leases
	if lie == workload.DieWaiting {
		t.dieWaiting(c, resource)
		return h.now() + terms.WaitLimit + terms.TTL
	}
	lease, err := h.acquire(c, resource, client.LeaseOptions{TTL: terms.TTL, NoRenewal: lie == workload.Stall})
	switch {
	case errors.Is(err, client.ErrClosed):
		return h.now() + terms.WaitLimit + terms.TTL
	case err != nil:
		return h.now()
	case lie == workload.Vanish || lie == workload.DieHolding:
		t.vanish(lie)
		return h.now() + terms.TTL
	case lie == workload.Stall:
		return t.stallPastLease(c, lease, use)
	}
	use(lease.Fence())
	if lease.Release(h.life) != nil {
		return h.now() + terms.TTL
	}
	if lie == workload.Replay {
		t.replay(&pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: resource.Proto(), Token: lease.Token}}})
	}
	return h.now()
}

// acquire gives up after the wait limit in a queue, but not because of an outage.
func (h *Host) acquire(c *client.Client, resource client.Resource, options client.LeaseOptions) (*client.Lease, error) {
	for {
		ctx, cancel := context.WithTimeout(h.life, h.plan.Leases.WaitLimit)
		lease, err := c.Acquire(ctx, resource, options)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.Busy) {
			return lease, err
		}
	}
}

func (h *Host) pool(i int) client.Resource {
	pool := h.plan.Pool(i)
	return client.Resource{Owner: uint32(pool.Owner), Name: pool.Name}
}

// usePool leases a slot, perhaps writes, holds it and releases it. The record ends at the grant.
func (t *terminal) usePool(c *client.Client, r *Record) {
	h := t.host
	planned := h.plan.PoolLease(r.Number)
	pool := h.pool(planned.Pool)
	if t.behaviour() == workload.Forge {
		t.borrowToken(c, pool)
		return
	}
	r.Result = Failed
	t.underLease(c, pool, func(fence client.Fence) {
		r.Done, r.Result = h.now(), Succeeded
		if planned.Write || t.behaviour() == workload.Stall {
			t.write(c, fence)
		}
		h.sleep(planned.Hold)
	})
}

// write puts the next version of a resource's value. Another holder of the pool may get there first.
func (t *terminal) write(c *client.Client, fence client.Fence) {
	if value, err := c.Get(t.host.life, fence.Resource); err == nil {
		c.Put(t.host.life, fence, value.Version+1, []byte(t.id.String()))
	}
}
