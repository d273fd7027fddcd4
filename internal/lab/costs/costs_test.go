//go:build !race

package costs

import (
	"runtime"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	process "github.com/tollgate-clearing/tollgate/internal/server"
)

// A bill is what each commit cost, over all servers.
type bill map[string]float64

// measure makes payments at a rate a second, after a quarter of a second of them to warm up.
func (l *load) measure(payments, rate int, begin func()) bill {
	l.plan(min(rate/4, payments), rate)
	l.run()
	l.plan(payments, rate)
	l.counts = counts{}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	begin()
	l.measured()
	runtime.ReadMemStats(&after)

	b := bill{"allocations": float64(after.Mallocs - before.Mallocs), "heap-B": float64(after.TotalAlloc - before.TotalAlloc),
		"packets": float64(l.packets), "packet-B": float64(l.packetBytes), "syncs": float64(l.syncs), "log-B": float64(l.logBytes)}
	for r, spent := range l.spent {
		b[roleNames[r]+"-µs"] = float64(spent) / float64(time.Microsecond)
	}
	for unit := range b {
		b[unit] /= float64(payments)
	}
	return b
}

// measured marks what counts in a profile.
func (l *load) measured() { l.run() }

// The limits are up to a quarter above what is measured. The clock is the test's own, so a crowded machine changes no packet or
// sync. Only Pebble's flushes and compactions run by themselves, and these runs are too short to need many. Lower a limit with each gain.
func TestACommitStaysWithinItsCounts(t *testing.T) {
	shorttest.Skip(t)
	for _, c := range []struct {
		name         string
		shards, rate int
		limits       bill
	}{
		{"one busy shard", 1, 40_000, bill{"allocations": 19, "heap-B": 13_500, "packets": 0.19, "packet-B": 620, "syncs": 0.068, "log-B": 790}},
		{"four shards at the peak", 4, 10_000, bill{"allocations": 145, "heap-B": 22_500, "packets": 7, "packet-B": 1450, "syncs": 1.7, "log-B": 4800}},
	} {
		t.Run(c.name, func(t *testing.T) {
			costs := newLoad(t, c.shards, 25_000, reference).measure(c.rate, c.rate, func() {})
			t.Log(costs)
			for unit, limit := range c.limits {
				if cost := costs[unit]; cost == 0 || cost > limit {
					t.Errorf("a commit costs %.4g %s, and should cost at most %v: see go test -bench Commit -benchtime 250000x -memprofile", cost, unit, limit)
				}
			}
		})
	}
}

// BenchmarkCommit reports the time of each of the servers' goroutines for a commit, and the counts. Both followers' time is added up.
// Give it a number of payments, such as -benchtime 300000x.
func BenchmarkCommit(b *testing.B) {
	process.UseHugePages(1)
	for _, c := range []struct {
		name         string
		shards, rate int
		mix          mix
	}{
		{"reference", 1, 100_000, reference},
		{"simple", 1, 100_000, simple},
		{"one-vote", 1, 100_000, oneVote},
		{"four-shards", 4, 100_000, reference},
		{"peak", 4, 10_000, reference},
	} {
		b.Run(c.name, func(b *testing.B) {
			accounts := 1_250_000
			if b.N == 1 { // as it first is, and in CI
				accounts = 25_000
			}
			for unit, cost := range newLoad(b, c.shards, accounts, c.mix).measure(b.N, c.rate, b.ResetTimer) {
				b.ReportMetric(cost, unit+"/op")
			}
		})
	}
}
