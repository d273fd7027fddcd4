//go:build knownissue

// Known issue: full-shared-line-stays-full

package overload

import (
	"testing"
	"time"
)

func TestWaitsAreNormalWithinThreeSecondsOfALinesStall(t *testing.T) {
	paying, stall := Span{second, 40 * second}, Span{10 * second, 15 * second}
	line := func(during Span, bytesPerSecond int) Uplink { return Uplink{during, bytesPerSecond, 200 * ms, 0} }
	all := run(t, Scene{Length: paying.To + 15*second,
		Crowds:  []Crowd{{Member: 1, Clients: 500, Standby: true, Staggered: true, Patience: 10 * second, PerSecond: 40, During: paying, Think: 50 * ms}},
		Uplinks: []Uplink{line(Span{2 * second, stall.From}, 200_000), line(stall, 1000), line(Span{stall.To, time.Hour}, 200_000)}})
	if wait := all.Wait(0.99, Span{stall.To + 3*second, paying.To}); wait > second {
		t.Errorf("from 3 s after the stall, the p99 was %v", wait)
	}
}
