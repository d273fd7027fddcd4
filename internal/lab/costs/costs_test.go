package costs

import (
	"runtime"
	"testing"
	"time"
)

// A bill is what each commit cost, over all servers.
type bill map[string]float64

// measure pays at a rate a second, after a quarter of a second to warm up.
func (l *load) measure(payments, rate int, begin func()) bill {
	l.plan(rate/4, rate)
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

// BenchmarkCommit reports the time of each of the servers' goroutines for a commit, and the counts. Both followers' time is added up.
// Give it a number of payments, such as -benchtime 300000x.
func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct {
		name   string
		shards int
		mix    mix
	}{{"reference", 1, reference}, {"simple", 1, simple}, {"one-vote", 1, oneVote}, {"four-shards", 4, reference}} {
		b.Run(c.name, func(b *testing.B) {
			if b.N == 1 {
				return
			}
			for unit, cost := range newLoad(b, c.shards, 1_250_000, c.mix).measure(b.N, 100_000, b.ResetTimer) {
				b.ReportMetric(cost, unit+"/op")
			}
		})
	}
}
