package netpoll

import "time"

// A Bell wakes one goroutine, as a Notifier does, but keeps no processor for it. Each waking costs more, and
// sleeping costs nothing. So it is for goroutines that are many, or that can share a thread since they are woken together.
type Bell struct {
	rung  chan struct{}
	timer *time.Timer
}

// NewBell returns a bell.
func NewBell() *Bell { return &Bell{make(chan struct{}, 1), time.NewTimer(time.Hour)} }

// Notify ends the present Wait, or else the next. It does not block.
func (b *Bell) Notify() {
	select {
	case b.rung <- struct{}{}:
	default:
	}
}

// Wait returns when Notify is called or d has passed.
func (b *Bell) Wait(d time.Duration) {
	if d <= 0 {
		return
	}
	b.timer.Reset(d)
	select {
	case <-b.rung:
	case <-b.timer.C:
	}
}

// Close must follow the last Wait. Notify may still be called.
func (b *Bell) Close() { b.timer.Stop() }
