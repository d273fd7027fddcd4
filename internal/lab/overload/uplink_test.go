package overload

import (
	"fmt"
	"testing"
	"time"
)

// Each till finds every server silent, and their handshakes alone would be more than the line can carry.
func TestTillsRecoverOnceTheirSharedUplinkDoes(t *testing.T) {
	for _, standby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby ", standby), func(t *testing.T) {
			t.Parallel()
			wantRecoveryOnALine(t, 280_000, standby)
		})
	}
}

func TestTillsRecoverOnASharedUplinkThatOnlyHadRoomForTheirPayments(t *testing.T) {
	t.Parallel()
	wantRecoveryOnALine(t, 120_000, true)
}

// wantRecoveryOnALine narrows one for 15 s. It carries so many bytes a second before and after.
func wantRecoveryOnALine(t *testing.T, usual int, standby bool) {
	paying, narrow := Span{second, 90 * second}, Span{10 * second, 25 * second}
	line := func(during Span, bytesPerSecond int) Uplink { return Uplink{during, bytesPerSecond, 200 * ms, 0.002} }
	all := run(t, Scene{Length: paying.To + 5*second,
		Crowds:  []Crowd{{Member: 1, Clients: 500, Standby: standby, Staggered: true, Patience: 10 * second, PerSecond: 40, During: paying, Think: 50 * ms}},
		Uplinks: []Uplink{line(Span{2 * second, narrow.From}, usual), line(narrow, 15_000), line(Span{narrow.To, time.Hour}, usual)}})
	if wait := all.Wait(0.99, Span{narrow.From - 4*second, narrow.From - second}); wait > second {
		t.Fatalf("before the line was narrowed, the p99 was %v", wait)
	}
	if wait := all.Wait(0.99, Span{narrow.To + 45*second, paying.To}); wait > second || all.Hanging > 0 {
		t.Errorf("45 s after the line was mended, the p99 was %v, and %d payments hang", wait, all.Hanging)
	}
}

// Servers without power refuse nothing, so every attempt meets silence.
func TestALongSilenceLeavesNoClientSlowToReturn(t *testing.T) {
	t.Parallel()
	out := Span{2 * second, 200 * second}
	after := Span{out.To, out.To + 15*second}
	all := run(t, Scene{Length: after.To + second, Doors: 3, Crowds: network(0, 120, 100, after),
		Faults: []Fault{{DarkToTerminals, servers(4, 5), out}, {DarkToTerminals, servers(6), Span{out.From, time.Hour}}}})
	wantTermination(t, all)
	if took := recovery(all, after); took > 7*second {
		t.Errorf("waits were normal after %v", took)
	}
}
