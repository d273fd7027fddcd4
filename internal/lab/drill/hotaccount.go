package drill

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// hotAccount passes one account's lease along a queue as fast as it will go,
// first a short queue and then a long one. Each waiter has its own connection,
// releases at once, and queues again. These waiters never renew, so each must accept its
// lease by asking again. Last comes a queue of the Go client's own, which need not.
func hotAccount(r *run) {
	r.startForLeases(nil)
	few := sized(r, 10, 100)
	many := sized(r, 200, 5000)
	length := sized(r, 2*time.Second, 10*time.Second)
	accounts := r.open(lessor, 2)
	q := &hotQueue{run: r, owner: r.gateway(lessor, 1), account: client.Resource{Account: accounts[0][0]}, supplier: accounts[1][1]}
	waiters := r.terminals(lessor, 2, many)
	stopCredits := q.keepCrediting()

	var short, calm, long span
	q.circulate(waiters[:few], func() {
		short.from = r.now()
		r.sleep(length)
		short.to = r.now()
	})
	q.circulate(waiters, func() {
		calm.from = r.now()
		r.sleep(length)
		calm.to = r.now()
		r.killLeader(r.shardOf(q.account))
		r.sleep(length)
		long = span{calm.from, r.now()}
	})
	shipped := q.circulateByDefault(waiters[:sized(r, 40, 1000)], length/2)
	stopCredits()

	report := r.finish().Report
	r.atLeast("peak_waiters", float64(report.PeakWaiters), float64(many))
	r.figure("fifo_inversions", float64(report.FIFOInversions))
	r.figure("starved_waiters", float64(report.StarvedWaiters))
	r.figure("leases", float64(report.Leases))
	r.figure("fenced_writes", float64(report.FencedWrites))

	handoffs := q.handoffs(long)
	rate := func(s span) float64 { return float64(len(q.handoffs(s))) / (s.to - s.from).Seconds() }
	r.atLeast("handoffs_per_s", rate(long), 500)
	r.atLeast("handoffs_per_s_by_default", shipped, 1000)
	r.figure("handoffs_per_s_short_queue", rate(short))
	r.atLeast("handoffs_per_s_before_kill", rate(calm), rate(short))
	r.figure("handoff_p50_ms", ms(quantile(handoffs, 0.5)))
	r.atMost("handoff_p99_ms", ms(quantile(handoffs, 0.99)), 20)
	r.figure("handoff_max_ms", ms(quantile(handoffs, 1)))
	r.figure("credits", float64(len(q.credits)))
	r.figure("credit_p99_ms", ms(quantile(q.credits, 0.99)))
	r.atMost("credits_failed", float64(q.creditsFailed.Load()), 0)
	r.figure("unfenced_debits", float64(q.debits.Load()))
	r.atMost("unfenced_debits_failed", float64(q.debitsFailed.Load()), 0)
}

type hotQueue struct {
	*run
	owner    *client.Client
	account  client.Resource
	supplier uint64 // an account on another shard

	creditsFailed, debits, debitsFailed atomic.Int64

	notes   sync.Mutex
	turns   []turn
	credits []time.Duration
}

// A turn is one lease: when its grant was received, and its release sent.
type turn struct {
	token             uint64
	granted, released time.Duration
}

// circulate lets the waiters queue up behind the owner, and then go round while
// measure runs. In their last round some of them write under the lease, and the
// owner pays without it. Every one must be served.
func (q *hotQueue) circulate(waiters []*client.Client, measure func()) {
	first, err := q.owner.Acquire(q.ctx, q.account, client.LeaseOptions{})
	q.must(err)
	var lastRound atomic.Bool
	served := q.crowd(len(waiters), func(i int) {
		for last := false; !last; {
			lease := q.take(waiters[i], q.account, 0)
			t := turn{token: lease.Token, granted: q.now()}
			last = lastRound.Load()
			if last && i%10 == 0 {
				q.writeNext(waiters[i], q.account, lease.Token)
				q.debit(waiters[i], client.Fence{Resource: q.account, Token: lease.Token})
			}
			t.released = q.now()
			q.do(waiters[i], releaseRequest(q.account, lease.Token))
			q.notes.Lock()
			q.turns = append(q.turns, t)
			q.notes.Unlock()
		}
	})
	q.awaitQueue(q.owner, q.account, len(waiters))
	q.say("%d terminals wait for %v", len(waiters), q.account)
	q.must(first.Release(q.ctx))
	measure()

	lastRound.Store(true)
	stopDebits := q.repeat(20*time.Millisecond, func() {
		q.debits.Add(1)
		if !q.debit(q.owner) {
			q.debitsFailed.Add(1)
		}
	})
	served()
	stopDebits()
	q.must(nil)
}

// circulateByDefault returns the hand-offs a second among waiters that leave everything to the Go client.
func (q *hotQueue) circulateByDefault(waiters []*client.Client, length time.Duration) float64 {
	first, err := q.owner.Acquire(q.ctx, q.account, client.LeaseOptions{})
	q.must(err)
	var lastRound atomic.Bool
	var turns atomic.Int64
	served := q.crowd(len(waiters), func(i int) {
		for !lastRound.Load() {
			ctx, cancel := context.WithTimeout(q.ctx, patience)
			lease, err := waiters[i].Acquire(ctx, q.account, client.LeaseOptions{})
			cancel()
			q.must(err)
			turns.Add(1)
			q.must(lease.Release(q.ctx))
		}
	})
	q.awaitQueue(q.owner, q.account, len(waiters))
	began := time.Now()
	q.must(first.Release(q.ctx))
	q.sleep(length)
	rate := float64(turns.Load()) / time.Since(began).Seconds()
	lastRound.Store(true)
	served()
	q.must(nil)
	return rate
}

func (q *hotQueue) debit(c *client.Client, fences ...client.Fence) (committed bool) {
	terms := client.Transfer(q.account.Account, q.supplier, 1, workload.Currency)
	terms.Fences = fences
	return q.pay(c, terms)
}

func (q *hotQueue) pay(c *client.Client, terms client.Terms) (committed bool) {
	ctx, cancel := context.WithTimeout(q.ctx, patience)
	defer cancel()
	outcome, err := c.Pay(ctx, c.NewID(terms), terms)
	q.must(err)
	return outcome.Committed()
}

// keepCrediting pays into the account from every shard, and reads both ends of
// each tenth payment the moment that it has committed.
func (q *hotQueue) keepCrediting() (stop func()) {
	p := q.prober()
	var paying sync.WaitGroup
	stopPaying := q.repeat(sized(q.run, 20*time.Millisecond, 2*time.Millisecond), func() {
		paying.Go(func() {
			payer, began := p.accounts[rand.N(len(p.accounts))][0], time.Now()
			if !q.pay(p.Client, client.Transfer(payer, q.account.Account, 1, workload.Currency)) {
				q.creditsFailed.Add(1)
				return
			}
			q.notes.Lock()
			q.credits = append(q.credits, time.Since(began))
			q.notes.Unlock()
			if rand.N(10) == 0 {
				q.do(q.owner, accountRequest(q.account.Account))
				q.do(p, accountRequest(payer))
			}
		})
	})
	return func() { stopPaying(); paying.Wait() }
}

// handoffs returns the time from each release in the span to the next grant.
func (q *hotQueue) handoffs(s span) (took []time.Duration) {
	slices.SortFunc(q.turns, func(a, b turn) int { return cmp.Compare(a.token, b.token) })
	for i := 1; i < len(q.turns); i++ {
		if released := q.turns[i-1].released; s.holds(released) {
			took = append(took, q.turns[i].granted-released)
		}
	}
	return took
}
