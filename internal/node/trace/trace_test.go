package trace

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestTheSlowestAreKeptForAWhileAndSlowVotersHideNone(t *testing.T) {
	r := new(Recorder)
	record := func(wait, voters time.Duration) {
		r.Record(&Payment{Stages: [stages]time.Duration{Leader: wait, Voters: voters}}, func() []domain.ShardID { return nil })
	}
	for i := range time.Duration(50) {
		record(100+i*7%50, 0)
		record(1+i, time.Second+i)
	}
	want := []time.Duration{149, 148, 147, 146, 145, 50, 49, 48, 47, 46}
	for _, now := range []time.Duration{0, 2*period - 1} {
		var waits []time.Duration
		for _, p := range r.Slowest(now) {
			waits = append(waits, p.Wait())
		}
		if !slices.Equal(waits, want) {
			t.Errorf("at %v it has %v", now, waits)
		}
	}
	if old := r.Slowest(2 * period); len(old) > 0 {
		t.Errorf("it still has %v", old)
	}
}

func TestAHistogramCountsEachTimeWithinEveryBoundThatItMeets(t *testing.T) {
	r, times := new(Recorder), []time.Duration{1, 125_000, 125_001, 176_776, 176_777, 250_000, 250_001, time.Second, 4096 * time.Millisecond, time.Hour, math.MaxInt64}
	r.Observe(Log, 0)
	for _, took := range times {
		r.Observe(Log, took)
	}
	h := r.Histograms()["log"]
	if h.Count != uint64(len(times)) || len(h.AtMost) != 31 || h.Sum < time.Duration(math.MaxInt64).Seconds() {
		t.Errorf("%+v", h)
	}
	for bound, count := range h.AtMost {
		if want := slices.IndexFunc(times, func(took time.Duration) bool { return took.Seconds() > bound }); count != uint64(want) {
			t.Errorf("%d took at most %v s, want %d", count, bound, want)
		}
	}
}
