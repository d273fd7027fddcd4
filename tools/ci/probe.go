package main

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const probeEvery = 100 * time.Millisecond

// A probe times small syncs of the disk that all lanes share. One serves every job.
type probe struct {
	mu    sync.Mutex
	sofar syncs
}

// syncs is a count of them, and the time that they took together.
type syncs struct {
	count int
	took  time.Duration
}

// watch runs until the context ends.
func (p *probe) watch(ctx context.Context, sync func() error) {
	for ; ctx.Err() == nil; time.Sleep(probeEvery) {
		began := time.Now()
		if err := sync(); err != nil {
			fmt.Println("== syncs are no longer timed:", err)
			return
		}
		p.mu.Lock()
		p.sofar.count++
		p.sofar.took += time.Since(began)
		p.mu.Unlock()
	}
}

func (p *probe) read() syncs {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sofar
}

// meanSince is 0 if no sync has ended since the earlier reading.
func (s syncs) meanSince(earlier syncs) time.Duration {
	return (s.took - earlier.took) / time.Duration(max(s.count-earlier.count, 1))
}
