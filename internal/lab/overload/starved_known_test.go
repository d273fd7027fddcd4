//go:build knownissue

// Known issue: late-answers-after-a-blackout

package overload

import (
	"testing"
	"time"
)

// The tills are back before the host is starved. Then even one call from each is more than their doors can read in 2 s.
func TestAfterABlackoutOnAStarvedHostNoAnswerIsLate(t *testing.T) {
	out := Span{3 * second, 6 * second}
	all := run(t, Scene{Length: 14 * second, Crowds: network(0, 6000, 2000, Span{out.From, 12 * second}),
		Faults: []Fault{{Killed, servers(1), Span{out.From, out.To + 3*second}}, {Killed, servers(2, 3), out}, {Slow, servers(2, 3), Span{out.To + 3*second, time.Hour}}}})
	if all.SlowestAnswer > 2*second {
		t.Errorf("the slowest answer took %v", all.SlowestAnswer)
	}
}
