package door

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// movable gives a door one address to tell, which move changes.
func movable() (configure func(*Config), move func()) {
	var moved atomic.Bool
	addresses := func(bool) []string {
		if moved.Load() {
			return []string{"new:1"}
		}
		return []string{"old:1"}
	}
	return func(c *Config) { c.Addresses = addresses }, func() { moved.Store(true) }
}

func TestADoorTellsItsTerminalsOfAMove(t *testing.T) {
	configure, move := movable()
	r := newSweepingRig(t, 10*time.Millisecond, configure)
	s := r.connect(alice, true)
	move()
	r.eventually("it hears the new address", func() bool {
		return slices.Equal(s.ping().Welcome.GetServers(), []string{"new:1"})
	})
}

func TestATerminalHearsOfAMoveOnceAndBeforeItLeaves(t *testing.T) {
	configure, move := movable()
	r := newRig(t, configure)
	r.frames = true
	s := r.connect(alice, true)
	hearsBeforeLeaving := func(want ...string) {
		t.Helper()
		r.door.SayLeave()
		var got []string
		for left := false; !left; {
			batch := must(s.Recv())
			got = append(got, batch.Welcome.GetServers()...)
			left = batch.Leave
		}
		if !slices.Equal(got, want) {
			t.Fatalf("it heard %v, want %v", got, want)
		}
	}
	hearsBeforeLeaving()
	move()
	hearsBeforeLeaving("new:1")
	hearsBeforeLeaving()
}
