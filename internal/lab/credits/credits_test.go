package credits

import (
	"encoding/binary"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

var (
	creditRate  = flag.Int("credits", 1_500_000, "credits a second, from all the other shards together")
	paymentRate = flag.Int("payments", 10_000, "payments a second within the shard")
	blockSize   = flag.Int("block", 32, "credits in each block; 0 runs version 3, which sends a decision for each")
)

const (
	senders = 15
	window  = 5 * time.Second // so that a short run seals
	step    = 2 * time.Millisecond
)

var (
	euro     = domain.CurrencyOf("EUR")
	operator = domain.Terminal(0, 1)
)

// A flood is credits to one account, and its shard's own payments.
type flood struct {
	*cluster
	on       [senders + 1][]domain.AccountID // by shard. The first of shard 0's takes the credits.
	messages uint64                          // that each sender makes
	every    time.Duration                   // between two of those
	start    atomic.Int64                    // on the cluster's clock, or 0

	mu           sync.Mutex
	applied      [senders + 1]uint64 // by the replica that is furthest
	delays       []time.Duration     // of messages, from when each was due until it was applied
	waits        []time.Duration     // of payments
	failed       int
	longestPause time.Duration
	leaders      map[uint64]bool // by term
	sealed       uint64
}

// BenchmarkCredits makes b.N credits. A pause is one turn of work of one of the shard's replicas. The processor time is that of everything.
func BenchmarkCredits(b *testing.B) {
	accounts := 1_250_000
	if b.N == 1 { // as it first is, and in CI
		accounts = 1000
	}
	f := newFlood(b, accounts)
	credits := f.messages * senders * perMessage()
	b.ResetTimer()
	spent, began := processorTime(), f.Now()
	f.start.Store(int64(began))
	var paying sync.WaitGroup
	f.pay(&paying, time.Duration(f.messages)*f.every)
	for !f.allApplied() {
		time.Sleep(step)
	}
	took := f.Now() - began
	paying.Wait()
	spent = processorTime() - spent
	b.StopTimer()

	account := f.await(call.Call{Caller: operator, Request: &call.GetAccount{OnAccount: call.OnAccount{Account: f.on[0][0]}}}).(*domain.Account)
	if account.Balance != domain.SumOf(account.Opening+int64(credits)*fee) {
		b.Fatalf("after %d credits the account is %+v", credits, account)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for unit, value := range map[string]float64{"credits/s": float64(credits) / took.Seconds(), "cpu-µs/credit": float64(spent.Microseconds()) / float64(credits),
		"credit-p99-ms": p99(f.delays), "payment-p99-ms": p99(f.waits), "payments-failed": float64(f.failed),
		"longest-pause-ms": f.longestPause.Seconds() * 1000, "elections": float64(len(f.leaders) - 1), "sealed-share": float64(f.sealed) / float64(credits+uint64(accounts+2*len(f.waits)))} {
		b.ReportMetric(value, unit)
	}
}

const fee = 100

func perMessage() uint64 { return uint64(max(*blockSize, 1)) }

// newFlood starts a cluster, and opens so many accounts on shard 0.
func newFlood(b *testing.B, accounts int) *flood {
	release, limits := version.This, domain.DefaultLimits()
	if *blockSize == 0 {
		release.Newest = version.Third
	}
	limits.Shard.Window = window
	f := &flood{cluster: newCluster(b, senders, release, limits), leaders: map[uint64]bool{},
		messages: (uint64(b.N)-1)/(senders*perMessage()) + 1, every: time.Duration(senders*perMessage()) * time.Second / time.Duration(*creditRate)}
	var last domain.AccountID
	for len(f.on[0]) < accounts {
		last++
		if shard := f.topology.ShardOfAccount(last); shard == 0 || len(f.on[shard]) < 1000 {
			f.on[shard] = append(f.on[shard], last)
		}
	}
	f.work = f.watch
	f.cluster.start()
	const atOnce = 50_000
	for first := domain.AccountID(1); first <= last; first += atOnce {
		run := domain.AccountRun{First: first, Count: uint32(min(atOnce, last-first+1)), AccountSettings: domain.AccountSettings{Owner: 1, Currency: euro, Opening: 1e9}}
		f.await(call.Call{Caller: operator, Request: &call.OpenAccounts{Runs: []domain.AccountRun{run}}})
	}
	return f
}

// await repeats a call until it is not refused.
func (f *flood) await(c call.Call) call.Answer {
	answers := make(chan call.Answer, 1)
	for deadline := f.Now() + time.Minute; ; time.Sleep(10 * step) {
		f.submit(f.machines[0], c, func(a call.Answer) { answers <- a })
		answer := <-answers
		if _, refused := answer.(*domain.Problem); !refused {
			return answer
		} else if f.Now() > deadline {
			f.tb.Fatal(answer)
		}
	}
}

func (f *flood) submit(door *machine, c call.Call, done func(call.Answer)) {
	if problem := c.Check(); problem != nil {
		f.tb.Fatal(problem)
	}
	door.Router.Submit(c, func(a call.Answer, _ bool) { done(a) })
	door.door.ring()
}

// watch is each replica's turn of work.
func (f *flood) watch(r *node.Replica) (time.Duration, error) {
	start := time.Duration(f.start.Load())
	if start == 0 {
		return r.Work()
	}
	began := f.Now()
	if r.ShardID != 0 {
		f.send(r, min(uint64((began-start)/f.every)+1, f.messages))
		wait, err := r.Work()
		return min(wait, step), err
	}
	wait, err := r.Work()
	now := f.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.longestPause = max(f.longestPause, now-began)
	if term := r.Shard.Catalogue.Term; term != 0 {
		f.leaders[term] = true
	}
	f.sealed = max(f.sealed, r.Shard.Catalogue.Sealed.Postings)
	for from := range f.applied {
		for ; f.applied[from] < r.Shard.Ends.Applied(domain.ShardID(from)); f.applied[from]++ {
			if f.applied[from]%16 == 0 {
				f.delays = append(f.delays, now-start-time.Duration(f.applied[from])*f.every)
			}
		}
	}
	return wait, err
}

// send fills a sender's outbox up to a number. That is no part of its log, which is why it has only one replica.
func (f *flood) send(r *node.Replica, through uint64) {
	var block commit.Credits
	var coder codec.Coder
	credit := domain.Leg{Account: f.on[0][0], Amount: fee, Currency: euro}
	for r.Shard.Ends.Last(0) < through {
		var m commit.Message = &block
		block.Runs = block.Runs[:0]
		for range *blockSize {
			block.Add(new(f.newID(r.ShardID, r.Shard.IDClock)), "", credit)
		}
		if *blockSize == 0 {
			m = &commit.Decision{ID: f.newID(r.ShardID, r.Shard.IDClock), Commit: true, Credits: []domain.Leg{credit}}
		}
		coder.Reset(coder.Buffer()[:0])
		coder.Begin(&r.Shard.Version)
		commit.Messages.Fields(&coder, &m)
		r.Shard.Ends.Send(0, coder.Buffer(), r.Shard.Now.Lease)
	}
}

func (f *flood) newID(on domain.ShardID, at domain.IDTime) domain.PaymentID {
	id := domain.PaymentID{Time: at, Maker: domain.Terminal(1, 1+rand.Uint32N(100)), Anchor: f.on[on][1+rand.IntN(len(f.on[on])-2)]}
	binary.LittleEndian.PutUint64(id.Key[:], rand.Uint64())
	binary.LittleEndian.PutUint64(id.Key[8:], rand.Uint64())
	return id
}

// pay makes the shard's own payments for some time, whatever becomes of them.
func (f *flood) pay(paying *sync.WaitGroup, length time.Duration) {
	start, accounts := time.Duration(f.start.Load()), f.on[0][1:]
	for n := 0; *paymentRate > 0; n++ {
		due := start + time.Duration(n)*time.Second/time.Duration(*paymentRate)
		if due > start+length {
			return
		}
		time.Sleep(due - f.Now())
		door, payer := f.machines[n%3], rand.IntN(len(accounts)-1)
		pay := &call.Pay{ID: f.newID(0, door.IDTime()), Wait: true, Terms: domain.Terms{Legs: []domain.Leg{
			{Account: accounts[payer], Amount: -1, Currency: euro}, {Account: accounts[payer+1+rand.IntN(len(accounts)-payer-1)], Amount: 1, Currency: euro}}}}
		pay.ID.Anchor = accounts[payer]
		paying.Add(1)
		f.submit(door, call.Call{Caller: pay.ID.Maker, Gateway: true, Request: pay}, func(a call.Answer) {
			defer paying.Done()
			f.mu.Lock()
			defer f.mu.Unlock()
			if p, ok := a.(*domain.Payment); ok && p.State == domain.Committed {
				f.waits = append(f.waits, f.Now()-due)
			} else {
				f.failed++
			}
		})
	}
}

func (f *flood) allApplied() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Min(f.applied[1:]) == f.messages
}

func p99(times []time.Duration) float64 {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)*99/100].Seconds() * 1000
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
