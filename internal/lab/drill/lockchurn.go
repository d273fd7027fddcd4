package drill

import (
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// lockChurn takes and leaves millions of different locks while hostile terminals
// fill queues, and watches the servers' memory.
func lockChurn(r *run) {
	r.startForLeases(nil)
	locks, width := sized(r, 20_000, 5_000_000), sized(r, 64, 2048)
	var gateways []*client.Client
	for number := range sized[uint32](r, 2, 8) {
		gateways = append(gateways, r.gateway(lessor, number+1))
	}
	stopSpam := r.spamQueues()

	var taken, busy atomic.Int64
	var quarters [4]map[uint32]int64 // each server's most resident memory
	for i := range quarters {
		quarters[i] = map[uint32]int64{}
	}
	stopWatching := r.repeat(sized(r, 50*time.Millisecond, 500*time.Millisecond), func() {
		most := quarters[min(3, int(taken.Load())*4/locks)]
		for _, state := range r.cluster.States(r.ctx, r.cluster.Servers()...) {
			most[state.GetServer()] = max(most[state.GetServer()], state.GetMetrics()["rss_bytes"])
		}
	})
	began := time.Now()
	r.each(locks, width, func(i int) {
		c, lock := gateways[i%len(gateways)], client.Resource{Name: "job-" + strconv.Itoa(i)}
		// One in a hundred is left to expire.
		abandon, ttl := i%100 == 0, domain.DefaultLease
		if abandon {
			ttl = time.Second
		}
		response, err := c.Do(r.ctx, acquireRequest(lock, uint64(i+1), ttl, 0))
		if errors.Is(err, client.Busy) || errors.Is(err, client.QueueFull) {
			busy.Add(1)
			return
		}
		r.must(err)
		if !abandon {
			r.do(c, releaseRequest(lock, response.GetStanding().GetLease().GetToken()))
		}
		n := int(taken.Add(1))
		if n%(locks/4) == 0 {
			r.say("%d locks have come and gone", n)
		}
	})
	r.figure("locks_per_s", float64(locks)/time.Since(began).Seconds())
	stopWatching()
	stopSpam()

	var growth, most float64
	for server, second := range quarters[1] {
		if second > 0 {
			growth = max(growth, float64(quarters[3][server])/float64(second))
			most = max(most, float64(quarters[3][server]))
		}
	}
	if r.Full && growth == 0 {
		r.must(errors.New("the servers did not report their memory"))
	}
	// A small run ends before any cache has filled, so its ratio has no target.
	r.figure("memory_growth_ratio", growth)
	if r.Full {
		r.atMost("memory_growth_ratio", growth, 1.1)
	}
	r.figure("server_rss_max_mb", most/(1<<20))
	r.figure("locks", float64(taken.Load()))
	r.atMost("locks_refused", float64(busy.Load()), 0)

	report := r.finish().Report
	r.figure("peak_waiters", float64(report.PeakWaiters))
	r.figure("fifo_inversions", float64(report.FIFOInversions))
	r.figure("starved_waiters", float64(report.StarvedWaiters))
}

// spamQueues has a hostile member's terminals and its gateway join queues that
// they never ask about again, hoard new locks for an hour, and send made-up
// tickets and tokens. They do not wait for answers.
func (r *run) spamQueues() (stop func()) {
	const hostile = lessor + 1
	spam := func() *pb.Request {
		queue := client.Resource{Name: fmt.Sprint("queue-", rand.N(4))}
		switch number := 1 + rand.Uint64N(1<<60); rand.N(8) {
		case 0:
			return acquireRequest(client.Resource{Name: fmt.Sprint("hoard-", number)}, number, time.Hour, 0)
		case 1:
			return awaitRequest(queue, number)
		case 2:
			return releaseRequest(client.Resource{Name: fmt.Sprint("none-", number)}, number)
		case 3:
			return putRequest(queue, number, 1)
		default:
			return acquireRequest(queue, number, time.Second, time.Hour)
		}
	}
	var stops []func()
	send := func(c *client.Client, burst int) {
		stops = append(stops, r.repeat(100*time.Millisecond, func() {
			conn, err := c.Conn(r.ctx)
			for i := 0; i < burst && err == nil; i++ {
				if err = conn.Send(numbered(spam())); err == nil {
					r.count(1)
				}
			}
		}))
	}
	send(r.gateway(hostile, 1), sized(r, 50, 500))
	for _, c := range r.terminals(hostile, 2, sized(r, 5, 100)) {
		send(c, 5)
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}
