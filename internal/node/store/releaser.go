package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A releaser closes the snapshots of views that have been closed. Closing one waits while
// Pebble syncs its manifest, and neither a replica nor an answer should wait for that.
type releaser struct {
	mu      sync.Mutex
	waiting []*pebble.Snapshot // as many as are closed during one such sync

	releasing sync.Mutex
}

// add reports whether the snapshot is the first to wait, so that a call of release must follow.
func (r *releaser) add(snapshot *pebble.Snapshot) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, snapshot)
	return len(r.waiting) == 1
}

// release returns once all that had been added are closed.
func (r *releaser) release() {
	r.releasing.Lock()
	defer r.releasing.Unlock()
	r.mu.Lock()
	snapshots := r.waiting
	r.waiting = nil
	r.mu.Unlock()
	for _, snapshot := range snapshots {
		_ = snapshot.Close() // it was only read
	}
}
