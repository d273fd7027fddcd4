package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A compactionGate lets no compaction start until its database has opened. Otherwise: Pebble starts one as it
// opens; a later step finds the disk full; it frees the file cache without waiting; the compaction panics.
type compactionGate struct {
	pebble.CompactionScheduler
	opened atomic.Bool
}

// newCompactionGate wraps Pebble's own scheduler, which is exported only without its timer. The timer
// is for a limit that rises. Ours rises once, in open, and after that each compaction starts the next.
func newCompactionGate() *compactionGate {
	return &compactionGate{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// Register is called by Pebble as it opens.
func (g *compactionGate) Register(goroutines int, db pebble.DBForCompaction) {
	g.CompactionScheduler.Register(goroutines, gatedDB{db, g})
}

// open lets compactions start, by ending a turn, which goes to any that waits.
func (g *compactionGate) open() {
	g.opened.Store(true)
	if granted, turn := g.TrySchedule(); granted {
		turn.Done()
	}
}

type gatedDB struct {
	pebble.DBForCompaction
	gate *compactionGate
}

// GetAllowedWithoutPermission returns how many compactions may run at once.
func (db gatedDB) GetAllowedWithoutPermission() int {
	if !db.gate.opened.Load() {
		return 0
	}
	return db.DBForCompaction.GetAllowedWithoutPermission()
}
