package store

import "time"

// A Scheduler decides when a store's background work runs. A simulation supplies
// one, so that saves and flushes overlap the replica's work and still repeat exactly.
type Scheduler interface {
	// Go runs work on another goroutine.
	Go(work func())
	// Begin calls start before it returns. The work that this starts runs on
	// Pebble's goroutines, and has ended when the channel is closed.
	Begin(start func() <-chan struct{})
	// Yield comes before the store blocks on background work. A scheduler that
	// holds work back must let it run until done reports true.
	Yield(done func() bool)
	// Sleep holds up the work that calls it, which Go must have started. Compactions call it too, but a simulation has none.
	Sleep(time.Duration)
}

// goScheduler leaves everything to the Go runtime.
type goScheduler struct{}

func (goScheduler) Go(work func())                     { go work() }
func (goScheduler) Begin(start func() <-chan struct{}) { start() }
func (goScheduler) Sleep(d time.Duration)              { time.Sleep(d) }
func (goScheduler) Yield(func() bool)                  {}
