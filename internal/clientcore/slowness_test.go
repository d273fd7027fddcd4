package clientcore

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Both streams answer a ping 2 s late. A second later the path to s1 goes dark, while s3 answers at once.
func TestAStandbyTakesOverInTimeAfterBothStreamsWereSlow(t *testing.T) {
	var p player
	for line := range strings.Lines(`client servers=s1 listens standby
		connect
		opened s1 standbys=3,4 window=8
		opened s3 standbys=1,2 window=8
		call a pay
		wait 2200
		answer a
		heard s3
		idle 1000
		call b pay`) {
		p.play(strings.Fields(line))
	}
	darkAt, standby := p.now, p.streams["s3"]
	for p.client.First() != standby && p.now < darkAt+time.Minute {
		p.wait(p.now + 10*time.Millisecond)
		if standby.looks > 0 {
			p.client.Heard(p.now, standby, Batch{})
		}
	}
	if took := p.now - darkAt; took > 350*time.Millisecond {
		t.Errorf("the standby took over after %v", took)
	}
}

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
	if sent := p.streams["s1"].inWindow; sent != 3 {
		t.Errorf("3 s after the pause, %d of 3 payments are sent, in a window of 8", sent)
	}
}

func TestResendsAreBoundedOnlyBehindAPingAndByItsLastRoundTrip(t *testing.T) {
	var p player
	for _, step := range []struct {
		script string
		want   any
	}{
		{"client servers=s1\ncall a pay\nopened s1", nil},
		{"wait 300", time.Second},
		{"wait 800\nheard s1", time.Duration(0)},
		{"wait 300", 1600 * time.Millisecond},
	} {
		for line := range strings.Lines(step.script) {
			p.play(strings.Fields(line))
		}
		if got := p.streams["s1"].Data; got != step.want {
			t.Errorf("after %q the bound is %v, want %v", step.script, got, step.want)
		}
	}
}
