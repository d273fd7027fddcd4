package drill

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// lessor is the member whose accounts, locks and pools the lease drills use.
const lessor = ownMember + 1

// electionStall is far more than one election can stop a shard for.
const electionStall = 8 * time.Second

// startForLeases starts a cluster with light and honest traffic, so that the
// checker's figures about leases are the script's own.
func (r *run) startForLeases(limits *domain.Limits) {
	w := r.workload()
	w.Size.Shards = sized(r, 2, 4)
	w.Size.Terminals = sized(r, 40, 500)
	w.SetAccounts(sized(r, 20_000, 200_000))
	w.SetRate(cmp.Or(r.Rate, sized(r, 50.0, 1000)))
	w.Liars.Terminals = 0
	w.Pools.Rate = workload.Steady(0)
	r.start(w, localcluster.Options{Limits: limits}, electionStall)
}

// awaitQueue waits until a resource has n waiters or more.
func (r *run) awaitQueue(c caller, resource client.Resource, n int) {
	r.must(localcluster.Poll(r.ctx, func() error {
		if int(r.do(c, inspectRequest(resource)).GetResource().GetWaiterCount()) < n {
			return errors.New("the queue does not fill")
		}
		return nil
	}))
}

// takeTurn waits for a lease, which it does not renew. If its place is lost it
// queues again, and the checker judges whether it had been silent.
func takeTurn(ctx context.Context, c caller, resource client.Resource, ttl time.Duration) (*pb.Lease, error) {
	for {
		ticket := 1 + rand.Uint64N(math.MaxUint64)
		response, err := c.Do(ctx, acquireRequest(resource, ticket, ttl, time.Hour))
		for err == nil && response.GetStanding().GetLease() == nil {
			response, err = c.Do(ctx, awaitRequest(resource, ticket))
		}
		if !errors.Is(err, client.NotWaiting) {
			return response.GetStanding().GetLease(), err
		}
	}
}

// take is takeTurn for a lease that must be granted in the end.
func (r *run) take(c caller, resource client.Resource, ttl time.Duration) *pb.Lease {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	lease, err := takeTurn(ctx, c, resource, ttl)
	if errors.Is(err, context.DeadlineExceeded) {
		r.violate("a waiter for %v was not served in %v", resource, patience)
	}
	r.must(err)
	return lease
}

// writeNext reads a resource's value and tries to write the next version.
func (r *run) writeNext(c caller, resource client.Resource, token uint64) {
	version := r.do(c, getRequest(resource)).GetValue().GetVersion()
	_, _ = c.Do(r.ctx, putRequest(resource, token, version+1)) // the checker judges the answer
}
