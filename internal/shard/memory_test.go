package shard_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// Each of these is what one thing costs a replica in live heap, and the most it may.
var costs = []struct {
	name  string
	limit float64
	calls func(n int) []call.Call
}{
	{"IdleLock", 1, func(n int) []call.Call {
		lock := call.OnResource{Resource: domain.Resource{Owner: 1, Name: fmt.Sprint("lock-", n)}}
		return []call.Call{
			{Caller: domain.Terminal(1, 1), Request: &call.Acquire{OnResource: lock, Ticket: 1, Serial: domain.Serial(n + 1), TTL: time.Minute}},
			{Caller: domain.Terminal(1, 1), Request: &call.Release{OnResource: lock, Ticket: 1}},
		}
	}},
	{"Waiter", 256, func(n int) []call.Call { // each a terminal of its own, in one queue
		lock := call.OnResource{Resource: domain.Resource{Account: 1}}
		return []call.Call{{Caller: domain.Terminal(1, uint32(n+1)), Request: &call.Acquire{OnResource: lock, Ticket: 1, TTL: time.Minute, WaitLimit: time.Hour}}}
	}},
	{"OpenPayment", 1024, func(n int) []call.Call { // at its coordinator and its participant together
		return []call.Call{shardtest.Transfer(domain.Terminal(1, 1), uint64(n), 1, 2, 1, domain.Terminal(2, uint32(n+1)))}
	}},
}

type nowhere struct{}

func (nowhere) Set(_, _ []byte) {}
func (nowhere) Delete([]byte)   {}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// bytesEach makes count things on a shard, and returns what each added to the heap.
func bytesEach(tb testing.TB, count int, calls func(n int) []call.Call) float64 {
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0}), rows.Memory{})
	limits := domain.DefaultLimits().Shard
	limits.Claims = 4 * count
	limits.WaitersPerResource = 4 * count
	limits.OpenPayments = 4 * count
	s.Apply(&shard.Entry{Limits: &limits, Calls: []call.Call{{Caller: shardtest.Operator,
		Request: &call.OpenAccounts{Runs: []domain.AccountRun{{First: 1, Count: 2, AccountSettings: shardtest.Euros(1, 1<<40)}}}}}})

	before := liveHeap()
	for n := range count {
		for _, result := range s.Apply(&shard.Entry{Calls: calls(n)}) {
			if problem, refused := result.Answer.(*domain.Problem); refused || result.Payment != nil && result.Payment.Final() {
				tb.Fatalf("number %d: %v, %+v", n, problem, result.Payment)
			}
		}
		if n%100 == 99 {
			s.Checkpoint(nowhere{})
		}
	}
	defer runtime.KeepAlive(s)
	return (liveHeap() - before) / float64(count)
}

func TestMemory(t *testing.T) {
	for _, cost := range costs {
		if got := bytesEach(t, 50_000, cost.calls); got >= cost.limit {
			t.Errorf("%s: %.1f bytes each, and should be under %v", cost.name, got, cost.limit)
		}
	}
}

// Maps and slices grow in steps, so the cost depends on the count.
func BenchmarkMemory(b *testing.B) {
	for _, cost := range costs {
		for _, count := range []int{5_000, 30_000, 300_000} {
			b.Run(fmt.Sprint(cost.name, "/", count), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(bytesEach(b, count, cost.calls), "heap-B/each")
				}
			})
		}
	}
}

// Otherwise a voter that is being invited again would be sent a stranger's payment.
func TestARefToASettledPaymentDoesNotLeadToTheNextInItsMemory(t *testing.T) {
	c, payer, voter := shardtest.New(t, 1), domain.Terminal(1, 1), domain.Terminal(2, 1)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(1, 0))
	propose := func(n uint64) *commit.Payment {
		id := c.Call(shardtest.Transfer(payer, n, 1, 2, 1, voter)).(*domain.Payment).ID
		return c.Shard(0).Coordinator.FindOpen(id)
	}
	first := propose(1)
	ref := first.Ref()
	if ref.Undecided() != first {
		t.Fatal("an open payment is not found")
	}
	c.Call(call.Call{Caller: payer, Request: &call.Cancel{ID: first.ID}})
	decided := ref.Undecided()
	c.Advance(time.Millisecond)
	wiped := ref.Undecided()
	if second := propose(2); second != first || decided != nil || wiped != nil || ref.Undecided() != nil {
		t.Errorf("it leads to %p, %p and %p, as the memory at %p goes to %p", decided, wiped, ref.Undecided(), first, second)
	}
}

type poolCountingDisk struct {
	rows.Memory
	reads int
}

func (d *poolCountingDisk) Get(key []byte) []byte {
	if rows.Table(key[0]) == rows.Pools {
		d.reads++
	}
	return d.Memory.Get(key)
}

func TestIdleLocksAndPoolsAreTakenWithoutReadingTheDiskEachTime(t *testing.T) {
	disk, holder := &poolCountingDisk{Memory: rows.Memory{}}, domain.Terminal(1, 1)
	named := func(name string) call.OnResource {
		return call.OnResource{Resource: domain.Resource{Owner: 1, Name: name}}
	}
	s := shard.Load(0, domain.Unreplicated(1), disk)
	s.Apply(&shard.Entry{Limits: new(domain.DefaultLimits().Shard), Calls: []call.Call{{Caller: holder, Request: &call.DeclarePool{OnResource: named("pool"), Slots: 3}}}})
	s.Checkpoint(disk)
	s = shard.Load(0, s.Topology, disk)
	for n := range domain.Serial(100) {
		on := named([]string{"pool", "lock"}[n%2])
		granted := s.Apply(&shard.Entry{Calls: []call.Call{
			{Caller: holder, Request: &call.Acquire{OnResource: on, Ticket: 1, Serial: n + 1, TTL: time.Second}},
			{Caller: holder, Request: &call.Release{OnResource: on, Ticket: 1}},
		}})[0].Answer
		if standing, ok := granted.(*domain.Standing); !ok || standing.Lease == nil {
			t.Fatalf("%v: %+v", on.Resource, granted)
		}
	}
	if slots := s.Leases.Summary(named("pool").Resource).Slots; slots != 3 || disk.reads > 2 { // the lock's hash may be the pool's
		t.Errorf("the pool has %d slots, after %d reads of the disk", slots, disk.reads)
	}
}
