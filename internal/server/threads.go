package server

import (
	"context"
	"runtime"
	"time"
)

// A second thread costs a wake-up whenever the first has two things to do, which
// on a crowded machine is much of a server's time. But one thread cannot see
// to a burst, such as a great many deadlines at once, and to the disk as well.
const (
	threadsEvery = 100 * time.Millisecond
	// Threads are added above this share of their time, and one is taken away when it has not been needed for calmFor.
	busyShare = 0.85
	calmFor   = 2 * time.Second
)

// rationThreads keeps the process on as few threads as its work needs, up to the number it started with.
func rationThreads(ctx context.Context) {
	most, threads := runtime.GOMAXPROCS(1), 1
	at, neededAt, used := time.Now(), time.Now(), processorTime()
	for ticks := time.Tick(threadsEvery); ctx.Err() == nil; {
		<-ticks
		now, nowUsed := time.Now(), processorTime()
		cores := float64(nowUsed-used) / float64(now.Sub(at))
		at, used = now, nowUsed
		switch {
		case cores > busyShare*float64(threads) && threads < most:
			threads, neededAt = threads+1, now
		case cores > busyShare*float64(threads-1):
			neededAt = now
		case now.Sub(neededAt) > calmFor && threads > 1:
			threads--
		}
		runtime.GOMAXPROCS(threads) // which does nothing if it is the same
	}
}
