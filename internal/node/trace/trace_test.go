package trace

import (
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
