package beat

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// acts returns when a stage acts, if it has work at every multiple of a time.
func acts(b *Beat, gap Gap, every, until time.Duration) (at []time.Duration) {
	var turn Turn
	work := false
	for now := time.Duration(0); now < until; now += ms {
		work = work || now%every == 0
		if work && turn.Wait(b, gap, now) == 0 {
			turn.Take(b, now)
			at = append(at, now/ms)
			work = false
		}
	}
	return at
}

func TestABusyStageLeavesItsGapAfterItsBurst(t *testing.T) {
	if got := acts(New(nil, 32*ms), Log, ms, 120*ms); !slices.Equal(got, []time.Duration{0, 1, 2, 3, 35, 67, 99}) {
		t.Errorf("it acted at %d ms", got)
	}
}

func TestWorkThatComesAfterTheGapDoesNotWait(t *testing.T) {
	const every, until = 17 * ms, 50 * 17 * ms
	got := acts(New(nil, 32*ms), 50, every, until)
	if len(got) != int(until/every) || slices.ContainsFunc(got, func(at time.Duration) bool { return at*ms%every != 0 }) {
		t.Errorf("it acted at %d ms", got)
	}
}

func TestAQuietStageNeverWaits(t *testing.T) {
	if got := acts(New(nil, 32*ms), Log, 50*ms, 400*ms); !slices.Equal(got, []time.Duration{0, 50, 100, 150, 200, 250, 300, 350}) {
		t.Errorf("it acted at %d ms", got)
	}
}

func TestNothingWaitsWithoutALength(t *testing.T) {
	if got := acts(New(nil, 0), Log, ms, 100*ms); len(got) != 100 {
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

func TestStagesInStepActTogetherWheneverEachBegan(t *testing.T) {
	b := New(nil, 32*ms)
	for _, began := range []time.Duration{0, 5 * ms, 20 * ms} {
		var turn Turn
		var at []time.Duration
		for now := began; now < 100*ms; now += ms {
			if turn.WaitInStep(b, Log, now) == 0 {
				turn.Take(b, now)
				at = append(at, now/ms)
			}
		}
		if !slices.Equal(at[Burst:], []time.Duration{32, 64, 96}) {
			t.Errorf("it acted at %d ms", at)
		}
	}
}
