package drill

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/identity"
	"github.com/tollgate-clearing/tollgate/internal/lab/local"
	"github.com/tollgate-clearing/tollgate/internal/lab/puppet"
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
	w.Size.Shards, w.Size.Terminals = sized(r, 2, 4), sized(r, 40, 500)
	w.SetAccounts(sized(r, 20_000, 200_000))
	w.SetRate(cmp.Or(r.Rate, sized(r, 50.0, 1000)))
	w.Liars.Terminals, w.Pools.Rate = 0, workload.Steady(0)
	r.start(w, local.Options{Limits: limits}, electionStall)
}

// A caller sends requests until they are answered. It is a client here, or in a puppet.
type caller interface {
	Do(context.Context, *pb.Request) (*pb.Response, error)
}

// startPuppet starts a process to freeze or kill. It is killed by finish at the latest.
func (r *run) startPuppet() *puppet.Process {
	p, err := puppet.Start(r.cluster, r.load.History())
	r.must(err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients = append(r.clients, p.Kill)
	return p
}

func (r *run) gateway(member domain.MemberID, number uint32) *client.Client {
	return r.dial(r.config(identity.Gateway(domain.Terminal(member, number))))
}

// terminals connects n terminals of a member, numbered from first.
func (r *run) terminals(member domain.MemberID, first uint32, n int) []*client.Client {
	clients := make([]*client.Client, n)
	r.each(n, 16, func(i int) {
		clients[i] = r.dial(r.config(identity.Terminal(domain.Terminal(member, first+uint32(i)))))
	})
	return clients
}

// each calls do for 0 to n-1, up to width at a time, and waits.
func (r *run) each(n, width int, do func(i int)) {
	var next atomic.Int64
	r.crowd(width, func(int) {
		for i := int(next.Add(1) - 1); i < n; i = int(next.Add(1) - 1) {
			do(i)
		}
	})()
	r.must(nil)
}

// crowd spawns n parts, and returns a function that waits for them all.
func (r *run) crowd(n int, part func(i int)) (wait func()) {
	waits := make([]func(), n)
	for i := range waits {
		waits[i] = r.spawn(func() { part(i) })
	}
	return func() {
		for _, wait := range waits {
			wait()
		}
	}
}

// do sends a request that must succeed.
func (r *run) do(c caller, request *pb.Request) *pb.Response {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	response, err := c.Do(ctx, request)
	r.must(err)
	return response
}

// killLeader kills a shard's leader, and starts it again once it has a successor.
func (r *run) killLeader(shard domain.ShardID) {
	leader := r.leader(shard)
	r.cluster.Kill(leader)
	r.inject("server %d, which leads shard %d, is killed", leader, shard)
	r.leader(shard)
	r.must(r.cluster.Restart(leader))
}

func (r *run) shardOf(resource client.Resource) domain.ShardID {
	return r.cluster.Topology.ShardOfResource(domain.Resource{
		Account: domain.AccountID(resource.Account), Owner: domain.MemberID(resource.Owner), Name: resource.Name,
	})
}

// awaitQueue waits until a resource has n waiters or more.
func (r *run) awaitQueue(c caller, resource client.Resource, n int) {
	r.must(local.Poll(r.ctx, func() error {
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

// quantile sorts the durations and returns one of them, or zero if there are none.
func quantile(durations []time.Duration, q float64) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[max(0, int(math.Ceil(q*float64(len(durations))))-1)]
}

func acquireRequest(resource client.Resource, ticket uint64, ttl, waitLimit time.Duration) *pb.Request {
	return &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{
		Resource: resource.Proto(), Ticket: ticket, TtlMs: uint32(ttl.Milliseconds()), WaitLimitMs: uint32(waitLimit.Milliseconds()),
	}}}
}

func awaitRequest(resource client.Resource, ticket uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: resource.Proto(), Ticket: ticket, Wait: true}}}
}

func renewRequest(resource client.Resource, token uint64, ttl time.Duration) *pb.Request {
	return &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Resource: resource.Proto(), Token: token, TtlMs: uint32(ttl.Milliseconds())}}}
}

func releaseRequest(resource client.Resource, token uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: resource.Proto(), Token: token}}}
}

// putRequest writes random data, so that no Put can pass for a repeat of another.
func putRequest(resource client.Resource, token, version uint64) *pb.Request {
	key := client.NewKey()
	return &pb.Request{Body: &pb.Request_Put{Put: &pb.PutRequest{Resource: resource.Proto(), Token: token, Version: version, Data: key[:]}}}
}

func inspectRequest(resource client.Resource) *pb.Request {
	return &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: resource.Proto()}}}
}

func getRequest(resource client.Resource) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Resource: resource.Proto()}}}
}

// writeNext reads a resource's value and tries to write the next version.
func (r *run) writeNext(c caller, resource client.Resource, token uint64) {
	version := r.do(c, getRequest(resource)).GetValue().GetVersion()
	c.Do(r.ctx, putRequest(resource, token, version+1)) // the checker judges the answer
}
