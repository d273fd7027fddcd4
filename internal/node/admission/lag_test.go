package admission

import (
	"testing"
	"time"
)

// readFor notes a batch every 10 ms, and returns the most that the lag was.
func (l *Lag) readFor(now *time.Duration, length, unread time.Duration) (most time.Duration) {
	for end := *now + length; *now < end; *now += 10 * time.Millisecond {
		l.Note(unread, *now)
		most = max(most, l.Behind(*now))
	}
	return most
}

func TestAPauseIsNoLag(t *testing.T) {
	for before := time.Duration(0); before < 2*lagFor; before += 10 * time.Millisecond {
		var l Lag
		now := time.Hour
		l.readFor(&now, time.Second+before, time.Millisecond)
		now += 800 * time.Millisecond
		if most := max(l.readFor(&now, 100*time.Millisecond, 800*time.Millisecond), l.readFor(&now, time.Second, 0)); most != 0 {
			t.Errorf("after %v, a pause left it %v behind", before, most)
		}
	}
}

func TestALagNarrowsWindowsOnlyWhileItLasts(t *testing.T) {
	var l Lag
	now := time.Hour
	for _, c := range []struct {
		unread            time.Duration
		terminal, gateway int
	}{{50 * time.Millisecond, 512, 1024}, {150 * time.Millisecond, 16, 1024}, {550 * time.Millisecond, 1, 64}, {2 * time.Second, 1, 16}} {
		l.readFor(&now, 4*lagFor, c.unread)
		if terminal, gateway := Narrow(512, 512, l.Behind(now)), Narrow(1024, 32_768, l.Behind(now)); terminal != c.terminal || gateway != c.gateway {
			t.Errorf("%v behind, the windows are %d and %d", c.unread, terminal, gateway)
		}
	}
	if forgotten := l.Behind(now + 2*time.Minute); forgotten != 0 {
		t.Errorf("with nothing read since, it is still %v behind", forgotten)
	}
	l.readFor(&now, 7*lagFor, 0)
	if l.Behind(now) != 0 {
		t.Error("it is behind, though it has long read every batch at once")
	}
}

func TestOnePromptReadAmongLateOnesEndsNoLag(t *testing.T) {
	var l Lag
	now := time.Hour
	for range 10 {
		l.readFor(&now, 90*time.Millisecond, time.Second)
		l.readFor(&now, 10*time.Millisecond, 0)
	}
	if behind := l.Behind(now); behind < 800*time.Millisecond {
		t.Errorf("it is only %v behind", behind)
	}
}
