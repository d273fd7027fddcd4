package peer

import (
	"time"
)

// A machine is slow either because of its own work, or because something else keeps it from running. Only the second
// makes it unfit: its work would slow any other machine as much, and Load says whether some of that should move.

const (
	// A machine is swamped while its poller works for over swampedReading of the time, or its process takes over swampedThreads of
	// what its threads could. Both are averaged over about exertionSpan. It counts as swamped until its paths have forgotten that they were late.
	swampedReading, swampedThreads = 0.5, 0.7
	exertionSpan                   = 200 * time.Millisecond
	// A Tick that is leastStall late shows a stall, if the process took under stalledThreads of what its threads could meanwhile.
	leastStall, stalledThreads = 10 * time.Millisecond, 0.25
	// Stalls are averaged over about stallSpan. None counts for more than mostStall, so that one long pause moves nothing.
	stallSpan, mostStall = 2 * time.Second, 50 * time.Millisecond
)

// Exertion is what a machine has done since its last Tick.
type Exertion struct {
	// Elapsed is that time, and Late how much longer it was than planned.
	Elapsed, Late time.Duration
	// Reading is how long its poller has worked, and Computing how much processor time its process has taken for each of its threads.
	Reading, Computing time.Duration
}

// exertion has shares of recent time. It belongs to Tick.
type exertion struct {
	reading, computing, stalled float64
	swampedUntil                time.Duration
}

// NoteExertion comes just before a Tick, on the same goroutine. Without it the machine is never found swamped or stalled.
func (m *Mesh) NoteExertion(e Exertion) {
	x := &m.exertion
	average(&x.reading, e.Reading, e.Elapsed, exertionSpan)
	average(&x.computing, e.Computing, e.Elapsed, exertionSpan)
	if x.reading > swampedReading || x.computing > swampedThreads {
		x.swampedUntil = m.clock.Now() + silence
	}
	var stall time.Duration
	if e.Late >= leastStall && e.Computing.Seconds() < stalledThreads*e.Elapsed.Seconds() {
		stall = min(e.Late, mostStall)
	}
	average(&x.stalled, stall, e.Elapsed-max(e.Late-mostStall, 0), stallSpan)
}

// average moves a share of the time on, by a part of what has elapsed.
func average(share *float64, part, elapsed, span time.Duration) {
	*share += (float64(part) - *share*float64(elapsed)) / float64(max(elapsed, span))
}

// blame returns as much of a delay as is not the machine's own doing.
func (x *exertion) blame(delay, now time.Duration) time.Duration {
	if now < x.swampedUntil {
		return 0
	}
	return delay
}

// measureWork is for each Tick.
func (p *Port) measureWork(now, elapsed time.Duration) {
	average(&p.working, p.Working.lap(now), elapsed, exertionSpan)
	p.swamped.Store(max(p.working, p.exertion.reading, p.exertion.computing) > swampedThreads)
}

// Swamped reports whether the replica, its machine's poller or its whole process has lately worked for over swampedThreads of the time.
func (p *Port) Swamped() bool { return p.swamped.Load() }
