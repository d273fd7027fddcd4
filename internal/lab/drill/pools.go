package drill

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// pools keeps three times as many workers of two members busy as a pool has
// slots, through an election and two changes of size. Then a process that holds
// every slot is killed, and the living must get every one of them at once.
// Meanwhile another pool on its shard is made, used and deleted, again and again.
func pools(r *run) {
	r.startForLeases(nil)
	const partner, ttl = lessor + 1, 3 * time.Second
	k, length := sized(r, 16, 1000), sized(r, time.Second, 5*time.Second)
	pool := client.Resource{Owner: uint32(lessor), Name: "printers"}
	gateways := []*client.Client{r.gateway(lessor, 1), r.gateway(lessor, 2), r.gateway(partner, 1), r.gateway(partner, 2)}
	resize := func(slots int) {
		_, err := gateways[0].DeclarePool(r.ctx, pool, uint32(slots), uint32(partner))
		r.must(err)
		r.say("%v has %d slots", pool, slots)
	}
	resize(k)

	var stop atomic.Bool
	stopped := r.crowd(3*k, func(i int) {
		for c := gateways[i%len(gateways)]; !stop.Load(); {
			token := r.take(c, pool, ttl).Token
			if rand.N(k) < 2 {
				r.writeNext(c, pool, token)
			}
			r.sleep(rand.N(sized(r, 50*time.Millisecond, 200*time.Millisecond)))
			if rand.N(100) > 0 { // or else it is left to expire
				r.do(c, releaseRequest(pool, token))
			}
		}
	})
	passed := r.spawn(func() {
		for passing := r.beside(pool); !stop.Load(); {
			r.usePassingPool(gateways[:2], passing)
		}
	})
	for _, upset := range []func(){func() { r.killLeader(r.shardOf(pool)) }, func() { resize(k / 2) }, func() { resize(k) }} {
		r.sleep(length)
		upset()
	}
	r.sleep(length)
	stop.Store(true)
	stopped()
	passed()

	process := r.startScripted()
	r.each(k, k, func(int) { r.take(process.As(identity.Gateway(domain.Terminal(partner, 3))), pool, 2*ttl) })
	process.Kill()
	died := time.Now()
	r.inject("a process that holds all %d slots is killed", k)
	reached := r.holdAll(gateways, pool, k)
	r.figure("recovery_s", time.Since(died).Seconds())
	r.figure("slots_reached", float64(reached))
	if reached < k {
		r.violate("only %d of %d slots could be held after their holders died", reached, k)
	}

	report := r.finish().Report
	r.figure("slots", float64(k))
	r.figure("peak_holders", float64(report.PeakHolders))
	r.figure("leases", float64(report.Leases))
	r.figure("fifo_inversions", float64(report.FIFOInversions))
	r.figure("starved_waiters", float64(report.StarvedWaiters))
	r.figure("value_operations", float64(report.ValueOperations))
}

// beside returns another name of a pool's owner that is on the same shard.
func (r *run) beside(pool client.Resource) client.Resource {
	other := pool
	for i := 0; other == pool || r.shardOf(other) != r.shardOf(pool); i++ {
		other.Name = fmt.Sprint("passing-", i)
	}
	return other
}

// usePassingPool declares a pool, has each worker write and delete its values, and deletes it.
// An election may get any of the calls refused. The checker judges the answers.
func (r *run) usePassingPool(workers []*client.Client, pool client.Resource) {
	const ttl = time.Second
	owner := workers[0]
	_, _ = owner.DeclarePool(r.ctx, pool, uint32(len(workers)))
	r.each(len(workers), len(workers), func(i int) {
		c, lease := workers[i], r.take(workers[i], pool, ttl)
		r.do(c, &pb.Request{Body: &pb.Request_Watch{Watch: &pb.WatchRequest{Resource: pool.Proto()}}})
		for range 4 {
			get := getRequest(pool)
			if rand.N(2) == 0 {
				get.GetGet().Slot = &lease.Slot
			}
			request := putRequest(pool, lease.Token, r.do(c, get).GetValue().GetVersion()+1)
			put := request.GetPut()
			put.Slot = get.GetGet().Slot
			if rand.N(3) == 0 {
				put.Data = nil
				put.Delete = true
			}
			_, _ = c.Do(r.ctx, request)
		}
		r.do(c, releaseRequest(pool, lease.Token))
	})
	_ = owner.DeletePool(r.ctx, pool)
}

// holdAll asks for k leases that renew themselves, and returns how many
// different slots they hold together.
func (r *run) holdAll(gateways []*client.Client, pool client.Resource, k int) int {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	leases := make([]*client.Lease, k)
	r.each(k, k, func(i int) {
		leases[i], _ = gateways[i%len(gateways)].Acquire(ctx, pool, client.LeaseOptions{TTL: time.Minute})
	})
	slots := map[int]bool{}
	for _, lease := range leases {
		if lease != nil && lease.Err() == nil {
			slots[lease.Slot] = true
		}
	}
	return len(slots)
}
