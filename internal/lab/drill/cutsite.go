package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// cutSite cuts one site from the others, for longer than a lease or a silent waiter lasts. Its
// doors still answer their terminals, but can only say "unavailable". Every holder and
// waiter is alive, so each must find another door in time.
func cutSite(r *run) {
	w := r.workload()
	w.Size.Shards = sized(r, 2, 16)
	w.Size.Terminals = sized(r, 40, 2000)
	w.SetAccounts(sized(r, 20_000, 200_000))
	w.SetRate(cmp.Or(r.Rate, sized(r, 50.0, 2000)))
	w.Liars.Terminals = 0
	w.Pools.Rate = workload.Steady(0)
	limits := domain.DefaultLimits()
	limits.Shard.MaxHold = time.Hour // so that no lease ends because others wait
	length := domain.DefaultLease + 2*time.Second
	r.start(w, localcluster.Options{Limits: &limits, Partitionable: true}, length+electionStall)

	locks, perLock := sized(r, 30, 400), sized(r, 5, 7) // the holder is one of them
	claimants := make([]*claimant, locks*perLock)
	r.each(len(claimants), 16, func(i int) { claimants[i] = r.newClaimant(i, i%locks) })
	holders, waiters := claimants[:locks], claimants[locks:]
	r.each(locks, 16, func(i int) { holders[i].hold() })
	var queued sync.WaitGroup
	queued.Add(len(waiters))
	served := r.crowd(len(waiters), func(i int) { waiters[i].wait(queued.Done) })
	queued.Wait()

	// A second cut finds clients that have moved once already.
	for shard := range domain.ShardID(sized(r, 1, 2)) {
		r.sleep(2 * time.Second)
		site, stranded := r.siteOf(r.leader(shard)), 0
		for _, c := range claimants {
			if slices.Contains(site, domain.MachineID(c.client.Server())) {
				stranded++
			}
		}
		others := slices.DeleteFunc(r.cluster.Servers(), func(id domain.MachineID) bool { return slices.Contains(site, id) })
		for _, id := range site {
			r.cluster.Partition(id, others...)
		}
		r.say("servers %v are cut from the others, with %d of %d holders and waiters", site, stranded, len(claimants))
		r.count(stranded)
		r.sleep(length)
		r.cluster.Heal()
		r.ready()
	}

	r.each(locks, 16, func(i int) { holders[i].letGo() })
	served()
	r.must(nil)
	for _, c := range waiters {
		overtook := func(o *claimant) bool {
			return o.lock == c.lock && o.place > c.place && o.token != 0 && o.token < c.token
		}
		if slices.ContainsFunc(waiters, overtook) {
			c.lost.Store(true)
			r.violate("%v lost place %d in the queue for %v, and was not told", c.client.Self(), c.place, c.lock)
		}
	}
	report := r.finish().Report
	r.figure("holders", float64(len(holders)))
	r.figure("waiters", float64(len(waiters)))
	r.promised("waiters_dropped", float64(max(countLost(waiters), report.StarvedWaiters, report.FIFOInversions)), 0)
	r.promised("leases_lost", float64(countLost(holders)), 0)
}

// A claimant is a terminal that holds one lock, or waits for it.
type claimant struct {
	*run
	client *client.Client
	lock   client.Resource

	lease *client.Lease // a holder's
	place int           // a waiter's, when it joined the queue
	token uint64        // a waiter's, once it is served
	// lost is set if the client, or any answer that it was given, says that the lease or the place has gone.
	lost atomic.Bool
}

// newClaimant spreads terminals over the doors. At each door, half have a standby.
func (r *run) newClaimant(i, lock int) *claimant {
	c := &claimant{run: r, lock: client.Resource{Owner: uint32(lessor), Name: fmt.Sprint("lock-", lock)}}
	config := r.config(identity.Terminal(domain.Terminal(lessor, uint32(1+i))))
	config.First = config.Servers[i%len(config.Servers)]
	config.Listen = i/len(config.Servers)%2 == 0
	record := config.Observer.Answered
	config.Observer.Answered = func(a *client.Attempt) {
		record(a)
		code := a.Response.GetProblem().GetCode()
		if a.Request.GetAwait() != nil && code == pb.Code_CODE_NOT_WAITING {
			c.lost.Store(true)
		}
	}
	c.client = r.dial(config)
	return c
}

func (c *claimant) hold() {
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	var err error
	c.lease, err = c.client.Acquire(ctx, c.lock, client.LeaseOptions{})
	c.must(err)
}

// letGo first writes under the lease, so that the cluster too must agree that it has lasted.
func (c *claimant) letGo() {
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	_, err := c.lease.Put(ctx, 1, []byte("still held"))
	if err != nil {
		c.say("%v lost its lease: %v", c.client.Self(), err)
		c.lost.Store(true)
	}
	_ = c.lease.Release(ctx) // if this fails, the lease runs out
}

// wait calls queued once: when it has its place, or has failed to get one.
func (c *claimant) wait(queued func()) {
	ctx, cancel := context.WithTimeout(c.ctx, 2*patience)
	defer cancel()
	queued = sync.OnceFunc(queued)
	defer queued()
	lease, err := c.client.Acquire(ctx, c.lock, client.LeaseOptions{Queued: func(position int) {
		c.place = cmp.Or(c.place, position)
		queued()
	}})
	if err != nil {
		c.say("%v lost its place: %v", c.client.Self(), err)
		c.lost.Store(true)
		return
	}
	c.token = lease.Token
	_ = lease.Release(ctx) // if this fails, the lease runs out
}

func countLost(claimants []*claimant) (lost int) {
	for _, c := range claimants {
		if c.lost.Load() {
			lost++
		}
	}
	return lost
}
