package server

import (
	"testing"
	"time"
)

func TestTheDiskGauge(t *testing.T) {
	var g diskGauge
	start := time.Now()
	for _, step := range []struct {
		at         time.Duration
		free, left int64
		short      bool
	}{
		{0, 9000, noForecast, false},
		{time.Minute, 8000, noForecast, false}, // too soon to say
		{time.Hour, 7000, 3 * 3600, false},
		{2 * time.Hour, 9500, noForecast, false},
		{8 * time.Hour, 5250, 6 * 3600, false}, // by the last six hours alone
		{9 * time.Hour, 999, 0, true},
		{10 * time.Hour, 1100, 0, true}, // a little more room does not end it
		{20 * time.Hour, 1250, noForecast, false},
	} {
		g.note(start.Add(step.at), step.free, 10_000, 1000)
		if g.secondsLeft.Load() != step.left || g.short.Load() != step.short || (g.healthProblems() != nil) != step.short {
			t.Errorf("%+v: %d s are left, and the problems are %q", step, g.secondsLeft.Load(), g.healthProblems())
		}
	}
}
