package admission

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestAGaugeShowsOnlyTheLastingDelayOfLoad(t *testing.T) {
	const ms = time.Millisecond
	var g Gauge
	for _, c := range []struct {
		what    string
		steps   int
		took    time.Duration
		swamped bool
		want    time.Duration
	}{
		{"distant replicas", 5, 80 * ms, true, 0},
		{"one pause", 1, 500 * ms, true, 0},
		{"after it", 1, 80 * ms, true, 0},
		{"an overload", 100, 200 * ms, true, 120 * ms},
		{"a slow disk", 200, 300 * ms, false, 0},
		{"that disk under load", 100, 330 * ms, true, 30 * ms},
		{"a sound disk again", 1, 80 * ms, true, 0},
		{"another overload", 2, 200 * ms, true, 120 * ms},
	} {
		var got time.Duration
		for range c.steps {
			g.Note(2 * c.took)
			g.Note(c.took)
			got = g.Read(c.swamped)
		}
		if got.Round(ms) != c.want {
			t.Errorf("%s: the standing delay is %v, want %v", c.what, got, c.want)
		}
	}
}

func TestAValveNarrowsOnceForWhatIsUnderWayAndOpensAgain(t *testing.T) {
	var v Valve[int]
	v.Count(10_000)
	v.Steer(targetDelay)
	if v.Room() != math.MaxInt32 {
		t.Errorf("at the target, it has room for %d", v.Room())
	}
	for range 20 {
		v.Steer(time.Second)
	}
	if room := v.Room(); room < -3000 || room > -2900 {
		t.Errorf("with none of 10,000 ended, it has room for %d, want about -3,000", room)
	}
	v.Count(-10_000)
	v.Steer(time.Second)
	if v.Room() != narrowest {
		t.Errorf("with all ended, it has room for %d, want %d", v.Room(), narrowest)
	}
	v.Steer(0)
	if v.Room() != math.MaxInt32 {
		t.Errorf("with no delay, it has room for %d", v.Room())
	}
}

func TestAValveWithALongQueueTakesTheNewestAndRefusesTheOldest(t *testing.T) {
	var v Valve[int]
	v.Steer(time.Second)
	v.Count(narrowest)
	for n := range 20 {
		v.Hold(n, Work{Member: 1, Class: call.Proposal, Cost: turn}, time.Duration(n)*dropAfter/20)
	}
	var got [3][]int
	v.Count(-2)
	v.Release(dropAfter, func(n int, verdict Verdict) {
		got[verdict] = append(got[verdict], n)
		if verdict != Dropped {
			v.Count(1)
		}
	})
	if len(got[Served]) > 0 || !slices.Equal(got[Marked], []int{19, 18}) || !slices.Equal(got[Dropped], []int{0}) || v.Room() != -17 {
		t.Errorf("served, marked and dropped: %v, with room for %d", got, v.Room())
	}
}
