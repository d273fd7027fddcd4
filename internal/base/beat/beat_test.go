package beat

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestTheNextStep(t *testing.T) {
	b := New(nil, 32*ms)
	for _, c := range []struct {
		steps               Steps
		offset, after, want time.Duration
	}{
		{1 << 0, 0, 0, 32 * ms},
		{1 << 5, 0, 5*ms - 1, 5 * ms},
		{1 << 5, 0, 5 * ms, 37 * ms},
		{1<<5 | 1<<31, 0, 6 * ms, 31 * ms},
		{1 << 5, 2 * ms, 0, 3 * ms},
		{1 << 5, -66 * ms, 0, 7 * ms},
	} {
		b.Set(32*ms, c.offset)
		if got := b.Next(c.steps, c.after); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// acts returns when a stage acts, if it has work at every multiple of a time.
func acts(b *Beat, steps Steps, every, until time.Duration) (at []time.Duration) {
	var turn Turn
	work := false
	for now := time.Duration(0); now < until; now += ms {
		work = work || now%every == 0
		if work && turn.Wait(b, steps, now) == 0 {
			turn.Take(b, now)
			at = append(at, now/ms)
			work = false
		}
	}
	return at
}

func TestABusyStageFallsIntoStepAfterItsBurst(t *testing.T) {
	if got := acts(New(nil, 32*ms), 1<<10, ms, 120*ms); !slices.Equal(got, []time.Duration{0, 1, 2, 3, 10, 42, 74, 106}) {
		t.Errorf("it acted at %d ms", got)
	}
}

func TestAQuietStageNeverWaits(t *testing.T) {
	if got := acts(New(nil, 32*ms), 1<<10, 50*ms, 400*ms); !slices.Equal(got, []time.Duration{0, 50, 100, 150, 200, 250, 300, 350}) {
		t.Errorf("it acted at %d ms", got)
	}
}

func TestNothingWaitsWithoutALength(t *testing.T) {
	if got := acts(New(nil, 0), 1<<10, ms, 100*ms); len(got) != 100 {
		t.Errorf("it acted at %d ms", got)
	}
}

func TestTheLeastTimeIsForgottenWithinTwoSpans(t *testing.T) {
	var l Least
	var got []time.Duration
	for i, took := range []time.Duration{5, 3, 9, 8, 9, 7} {
		l.Note(took, time.Duration(i)*ms, 2*ms)
		got = append(got, l.Get())
	}
	if !slices.Equal(got, []time.Duration{5, 3, 3, 3, 8, 7}) {
		t.Errorf("got %d", got)
	}
}
