package drill

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/scripted"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

const deadWaiterCount = 5000

// deadWaiters times how long a live waiter is kept by a dead holder and a queue
// of the dead. A full run gives each its own connection, and does it again with
// an election, since a new leader does not know who has been silent.
func deadWaiters(r *run) {
	r.startForLeases(nil)
	live := r.gateway(lessor, 1)
	accounts := r.open(lessor, 2)[0]
	lease := domain.DefaultLease

	recovery := r.outliveQueue(live, client.Resource{Account: accounts[0]}, func() {})
	r.figure("lease_s", lease.Seconds())
	r.atMost("recovery_s", recovery.Seconds(), lease.Seconds()+10)
	if r.Full {
		recovery = r.outliveQueue(live, client.Resource{Account: accounts[1]}, func() {
			r.sleep(lease / 4)
			r.killLeader(0)
		})
		r.atMost("recovery_with_election_s", recovery.Seconds(), lease.Seconds()+10)
	}

	report := r.finish().Report
	r.atLeast("peak_waiters", float64(report.PeakWaiters), deadWaiterCount)
	r.figure("fifo_inversions", float64(report.FIFOInversions))
	r.figure("starved_waiters", float64(report.StarvedWaiters))
}

// outliveQueue returns the time from the death of the holder and the waiters
// until the live one is granted. Half are killed, and half frozen with their
// connections open.
func (r *run) outliveQueue(live *client.Client, resource client.Resource, meanwhile func()) time.Duration {
	killed, frozen := r.startScripted(), r.startScripted()
	holder := frozen.As(identity.Gateway(domain.Terminal(lessor, 2)))
	token := r.take(holder, resource, domain.DefaultLease).Token
	var expiry time.Time
	stopRenewing := r.repeat(time.Second, func() {
		renewed := r.do(holder, renewRequest(resource, token, domain.DefaultLease)).GetLease()
		expiry = time.Now().Add(time.Duration(renewed.ValidForUs) * time.Microsecond)
	})

	ctx, giveUp := context.WithCancel(r.ctx)
	defer giveUp()
	gone := r.crowd(deadWaiterCount, func(i int) {
		who := sized(r, identity.Gateway(domain.Terminal(lessor, uint32(10+i%20))), identity.Terminal(domain.Terminal(lessor, uint32(10+i))))
		_, _ = takeTurn(ctx, []*scripted.Process{killed, frozen}[i%2].As(who), resource, domain.DefaultLease) // these waiters are meant to die
	})
	r.awaitQueue(live, resource, deadWaiterCount)
	var granted time.Time
	served := r.spawn(func() {
		lease := r.take(live, resource, 0)
		granted = time.Now()
		r.writeNext(live, resource, lease.Token)
	})
	r.awaitQueue(live, resource, deadWaiterCount+1)
	stopRenewing()

	// The worst moment to die is shortly before the lease ends. The next waiter has
	// not been silent for long by then, so it is granted a whole lease in vain.
	r.sleep(time.Until(expiry.Add(-domain.DefaultLease / 2)))
	frozen.Freeze()
	killed.Kill()
	died := time.Now()
	r.inject("the holder of %v and its %d waiters are frozen or killed", resource, deadWaiterCount)
	giveUp()
	meanwhile()
	served()
	r.must(nil)
	r.say("the live waiter is granted after %.1f s", granted.Sub(died).Seconds())

	frozen.Thaw()
	r.writeNext(holder, resource, token)
	gone()
	frozen.Kill()
	return granted.Sub(died)
}
