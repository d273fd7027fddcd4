//go:build knownissue

// Known issue: pushes-keep-a-ceiling

package clientcore

import (
	"fmt"
	"strings"
	"testing"
)

// The door pauses once. Then it is well: it pushes something every 100 ms, and says "pending" after the usual second.
func TestACeilingGoesThoughOnlyPushesAndPendingAreHeard(t *testing.T) {
	var p player
	play := func(script string) {
		for line := range strings.Lines(script) {
			p.play(strings.Fields(line))
		}
	}
	play(`client servers=s1 listens
		call 0 pay follows
		opened s1 window=8
		wait 800
		heard s1`)
	for n := range 3 {
		for range 10 {
			play("idle 100\nheard s1 invited")
		}
		play(fmt.Sprintf("answer %d pending more\ncall %d pay follows", n, n+1))
	}
	play("call x pay\ncall y pay")
	if sent := p.streams["s1"].starting; sent != 3 {
		t.Errorf("3 s after the pause, %d of 3 payments are sent, in a window of 8", sent)
	}
}
