package drill

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/bench"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// A timeline is clean payments, as their proposers saw them.
type timeline []payment

type payment struct {
	due, done time.Duration
	wait      time.Duration // over an hour if it did not commit
	committed bool
	shards    uint64 // a bit for each that it involves
}

// A span is a stretch of a run, counted from the end of the warm-up.
type span struct{ from, to time.Duration }

func (s span) holds(at time.Duration) bool { return at >= s.from && at < s.to }

func (t *timeline) add(timed bench.Timed, plan *workload.Plan, topology *domain.Topology) {
	if !timed.Clean {
		return
	}
	think, _ := plan.Think(&timed.Payment)
	p := payment{due: timed.Due, done: timed.Due + think + timed.Wait, wait: timed.Wait, committed: timed.Committed}
	for _, leg := range timed.Payment.Legs() {
		p.shards |= 1 << topology.ShardOfAccount(leg.Account)
	}
	*t = append(*t, p)
}

func (t timeline) where(keep func(payment) bool) (kept timeline) {
	for _, p := range t {
		if keep(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

func (t timeline) dueIn(s span) timeline {
	return t.where(func(p payment) bool { return s.holds(p.due) })
}

func (t timeline) committedIn(s span) timeline {
	return t.where(func(p payment) bool { return p.committed && s.holds(p.done) })
}

func (t timeline) involving(shard domain.ShardID) timeline {
	return t.where(func(p payment) bool { return p.shards>>shard&1 == 1 })
}

func (t timeline) avoiding(shard domain.ShardID) timeline {
	return t.where(func(p payment) bool { return p.shards>>shard&1 == 0 })
}

func (t timeline) failed() int {
	return len(t.where(func(p payment) bool { return !p.committed }))
}

// wait returns a quantile of the waits, or zero if there are none.
func (t timeline) wait(quantile float64) time.Duration {
	if len(t) == 0 {
		return 0
	}
	waits := make([]time.Duration, len(t))
	for i, p := range t {
		waits[i] = p.wait
	}
	slices.Sort(waits)
	return waits[min(len(t)-1, int(quantile*float64(len(t))))]
}

// outage returns the longest stretch of a span in which none of the payments committed.
func (t timeline) outage(s span) (longest time.Duration) {
	times := []time.Duration{s.from, s.to}
	for _, p := range t.committedIn(s) {
		times = append(times, p.done)
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		longest = max(longest, times[i]-times[i-1])
	}
	return longest
}

// recovery returns how far into a span the p99 came under the limit, and stayed
// there in each of the next three seconds. If it never did, that is the whole span.
func (t timeline) recovery(s span, limit time.Duration) time.Duration {
	t = t.dueIn(s)
	calm := func(from time.Duration) bool { return t.dueIn(span{from, from + time.Second}).wait(0.99) <= limit }
	for at := s.from; at+3*time.Second <= s.to; at += 250 * time.Millisecond {
		if calm(at) && calm(at+time.Second) && calm(at+2*time.Second) {
			return at - s.from
		}
	}
	return s.to - s.from
}
