package client

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"
)

// A batch has this many goroutines for each thread: as many as take about batchLasts to begin.
const (
	smallestBatch = 4
	largestBatch  = 32
	batchLasts    = 20 * time.Millisecond
)

// A starter begins goroutines in batches, and gives whatever else can run a turn after each.
//
// Those that compute for long get small batches. Otherwise: Go interrupts each, and puts it behind the next batch;
// they pile up; some votes take seconds longer than their neighbours, and time out.
type starter struct {
	perThread atomic.Int64 // zero at first
}

// startAll runs n tasks, which it makes in order.
func (s *starter) startAll(n int, task func(int) func()) {
	for next := 0; next < n; {
		perThread := cmp.Or(s.perThread.Load(), largestBatch)
		b := &batch{starter: s, perThread: perThread, full: perThread * int64(runtime.GOMAXPROCS(0)), made: time.Now()}
		size := min(int(b.full), n-next)
		for i := range size {
			go b.run(i, task(next+i))
		}
		next += size
		runtime.Gosched()
	}
}

// A batch times its goroutines from the first's beginning to the last's.
// They follow each other in Go's queue, so neither their waiting nor the program's other work counts.
type batch struct {
	starter         *starter
	perThread, full int64
	made            time.Time
	begun           atomic.Int64
	firstAfter      atomic.Int64 // nanoseconds since it was made
}

func (b *batch) run(i int, task func()) {
	if i == 0 {
		b.firstAfter.Store(int64(time.Since(b.made)))
	}
	if b.begun.Add(1) == b.full {
		took := max(int64(time.Since(b.made))-b.firstAfter.Load(), 1)
		b.starter.perThread.Store(min(max(b.perThread*int64(batchLasts)/took, smallestBatch), largestBatch))
	}
	task()
}
