package drill

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// pools keeps three times as many workers of two members busy as a pool has
// slots, through an election and two changes of size. Then a process that holds
// every slot is killed, and the living must get every one of them at once.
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
	for _, upset := range []func(){func() { r.killLeader(r.shardOf(pool)) }, func() { resize(k / 2) }, func() { resize(k) }} {
		r.sleep(length)
		upset()
	}
	r.sleep(length)
	stop.Store(true)
	stopped()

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
