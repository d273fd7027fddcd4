package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// leastGarbage may gather between two collections, unless less than that is live.
const leastGarbage = 256 << 20

// garbagePercent returns the collector's setting. Go's own lets as much garbage gather as there is live memory, to bound its work.
// But most of a replica's is accounts, which it never reads. journal/bad-seconds.md has the figures.
func garbagePercent(live, scanned uint64) int {
	const step = 5 // each change stops the world
	percent := 100 * max(leastGarbage, 2*scanned) / max(live, 1)
	return int(min(percent/step*step+step, 100))
}

// tuneCollector sets that after each collection, until ctx ends. It leaves an operator's GOGC alone.
func tuneCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	percent := 100
	for awaitCollection(ctx) {
		metrics.Read(sizes)
		if next := garbagePercent(sizes[0].Value.Uint64(), sizes[1].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

func awaitCollection(ctx context.Context) bool {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(c chan struct{}) { close(c) }, collected)
	select {
	case <-collected:
		return true
	case <-ctx.Done():
		return false
	}
}
