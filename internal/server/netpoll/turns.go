package netpoll

import (
	"runtime"
	"time"
)

// timeSlice is how long handshakes keep a thread before all else that is ready has run.
const timeSlice = 20 * time.Millisecond

// Turns keep a storm of handshakes from holding up a process's other work. Go
// runs what is ready in order, so a heartbeat that came behind two thousand
// handshakes would wait a second. With turns it waits for one time slice.
//
// A handshake holds a turn while it computes, and never while it waits for the
// other end, so a staller holds none.
type Turns struct {
	free chan time.Duration // each with how much of its time slice is used
	// Only one new handshake at a time queues with those that have begun.
	// Otherwise all would be half done when their callers gave up.
	entrance chan struct{}
}

// NewTurns lets n handshakes compute at once.
func NewTurns(n int) *Turns {
	t := &Turns{free: make(chan time.Duration, n), entrance: make(chan struct{}, 1)}
	for range n {
		t.free <- 0
	}
	return t
}

// NewEntrance returns the same turns, with another queue for new handshakes. The queues take turns.
func (t *Turns) NewEntrance() *Turns {
	return &Turns{free: t.free, entrance: make(chan struct{}, 1)}
}

// Busy reports whether a new handshake is waiting for its first turn.
func (t *Turns) Busy() bool { return len(t.entrance) > 0 }

// A Turn is one handshake's use of Turns.
type Turn struct {
	Of          *Turns
	begun, held bool
	since       time.Time // when the time slice would have begun, had it been unbroken
}

// Take waits for a turn.
func (t *Turn) Take() { t.TakeUnless(nil) }

// TakeUnless waits for a turn, or gives up when done is closed.
func (t *Turn) TakeUnless(done <-chan struct{}) {
	if !t.begun {
		select {
		case t.Of.entrance <- struct{}{}:
			defer func() { <-t.Of.entrance }()
		case <-done:
			return
		}
	}
	var used time.Duration
	select {
	case used = <-t.Of.free:
	case <-done:
		return
	}
	if used >= timeSlice {
		used = 0
		runtime.Gosched()
	}
	t.begun = true
	t.held = true
	t.since = time.Now().Add(-used)
}

// Give gives the turn back, if it is held.
func (t *Turn) Give() {
	if t.held {
		t.held = false
		t.Of.free <- time.Since(t.since)
	}
}
