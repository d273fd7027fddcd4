package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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

// A compaction writes compactionStep in about a millisecond, and then rests. Replicas with the same
// load compact at nearly the same time, and at full speed they would take every core of their machine.
const compactionStep, compactionRest = 64 << 10, 15 * time.Millisecond

// compactionWrites is how Pebble marks the files of its compactions.
const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

// A compactionPace slows one database's compactions, but never so much that they fall behind its flushes.
type compactionPace struct {
	sleep   func(time.Duration)
	running atomic.Int32
	// behind says that the last flush found a compaction running. None rests until a flush finds that all have ended.
	behind, stopped atomic.Bool
}

func (p *compactionPace) listen(to *pebble.EventListener) {
	to.CompactionBegin = func(pebble.CompactionInfo) { p.running.Add(1) }
	to.CompactionEnd = func(pebble.CompactionInfo) { p.running.Add(-1) }
	to.FlushBegin = func(pebble.FlushInfo) { p.behind.Store(p.running.Load() > 0) }
}

// Hurry ends the pacing of compactions, for a caller that is about to wait for them and close the rows.
func (s *State) Hurry() { s.appender.pace.stopped.Store(true) }

// A pacedFile is being written by a compaction.
type pacedFile struct {
	vfs.File
	pace      *compactionPace
	sinceRest int
}

func (f *pacedFile) Write(p []byte) (int, error) {
	f.sinceRest += len(p)
	if f.sinceRest >= compactionStep && !f.pace.behind.Load() && !f.pace.stopped.Load() {
		f.sinceRest = 0
		f.pace.sleep(compactionRest)
	}
	return f.File.Write(p)
}
