package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

const (
	// The forecast compares the free room with that of up to forecastOver ago, and at least forecastAfter.
	// Compactions make it swing from minute to minute.
	forecastOver  = 6 * time.Hour
	forecastAfter = 10 * time.Minute
	sampleEvery   = time.Minute
	noForecast    = -1
)

// A diskGauge follows the room on the data folder's disk. Any goroutine may read the atomics.
type diskGauge struct {
	mu      sync.Mutex
	samples []diskSample // oldest first

	free, size, reserve atomic.Int64
	secondsLeft         atomic.Int64 // until only the reserve is free
	short               atomic.Bool
}

type diskSample struct {
	at   time.Time
	free int64
}

func (g *diskGauge) note(now time.Time, free, size, reserve int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.free.Store(free)
	g.size.Store(size)
	g.reserve.Store(reserve)
	enough := reserve
	if g.short.Load() { // or each compaction would let payments in again for a moment
		enough += reserve / 4
	}
	g.short.Store(free < enough)

	if len(g.samples) == 0 || now.Sub(g.samples[len(g.samples)-1].at) >= sampleEvery {
		g.samples = append(g.samples, diskSample{now, free})
	}
	for now.Sub(g.samples[0].at) > forecastOver {
		g.samples = g.samples[1:]
	}
	span, used := now.Sub(g.samples[0].at), g.samples[0].free-free
	switch {
	case g.short.Load():
		g.secondsLeft.Store(0)
	case span < forecastAfter || used <= 0:
		g.secondsLeft.Store(noForecast)
	default:
		g.secondsLeft.Store(int64(span.Seconds() * float64(free-reserve) / float64(used)))
	}
}

func (g *diskGauge) healthProblems() []string {
	if !g.short.Load() {
		return nil
	}
	return []string{fmt.Sprintf("its disk is nearly full, with %d MB free and a reserve of %d MB: make room before it stops. "+
		"New payments are refused while its shard has no majority with room", g.free.Load()>>20, g.reserve.Load()>>20)}
}

func (g *diskGauge) readings() []metric.Reading {
	return []metric.Reading{
		{Name: "disk_size_bytes", Value: g.size.Load(), Help: "The size of the data folder's disk."},
		{Name: "disk_reserve_bytes", Value: g.reserve.Load(), Help: "The room on the data folder's disk that new payments may not take."},
		{Name: "disk_full_in_seconds", Value: g.secondsLeft.Load(),
			Help: "How long until only the reserve is free, at the rate of the last six hours. It is -1 if the disk is not filling, or that is not yet known."},
	}
}

// watchDisk tells a replica every second whether its disk is nearly full, and stops it if its folder has gone.
func (h *hosted) watchDisk(ctx context.Context, r *run, disk store.Options, checkFolder func() error) {
	for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
		if err := checkFolder(); err != nil && ctx.Err() == nil { // once it is closed, a remedy may replace the folder
			disk.Failed(err)
			return
		}
		usage, err := vfs.Default.GetDiskUsage(h.dir)
		if err != nil {
			continue // disk_free_bytes shows that it is not known
		}
		size := int64(usage.TotalBytes)
		h.disk.note(time.Now(), int64(usage.AvailBytes), size, h.server.current().DiskReserve(size))
		r.NoteShortOfRoom(h.disk.short.Load())
	}
}
