// Package history is what one replica does about its shard's past, away from the log: it writes
// segments, deletes the rows that they replace, and answers statements, feeds and calls about old
// payments. README.md has the design. Its goroutines come from the store's Scheduler.
package history

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Network is the mesh as a History uses it, from any goroutine.
type Network interface {
	copier.Network
	Send(door domain.MachineID, m peer.Message)
	Hurry(door domain.MachineID)
}

// Config is what a History needs.
type Config struct {
	Shard    domain.ShardID
	Topology *domain.Topology
	Store    *store.Store
	Clock    domain.Clock
	Network  Network
	Log      *slog.Logger
	// Others are the shard's other replicas, and Parents those of the shard that it is split from.
	Others, Parents []domain.ReplicaID
	// Place returns how many of the shard's replicas come before this one, counting round from its leader.
	Place func() int
	// Archive is nil if there is none.
	Archive Archive
	Keep    Keep
	// Wake asks for Work to be called soon. It must not block.
	Wake func()
}

// A History belongs to the replica's goroutine, which none of its methods holds up, except Close.
type History struct {
	Config
	Files *Files

	state   *state
	readers readers
	// farReaders serve the reads that need the archive, so that a slow one holds up no other.
	farReaders readers
	archiver   archiver
	mender     mender
	inherited  inherited
	donor      *copier.Donor

	jobs    sync.WaitGroup
	running atomic.Int32
}

// state is what is known of one set of rows. A snapshot brings another, and jobs that still hold the old one come to nothing.
type state struct {
	rows *store.State
	sealer

	// The rows had so many segments archived by an index, and so many by their last flush. Both belong to the replica's goroutine.
	saved           struct{ archived, index uint64 }
	durablyArchived uint64

	mu     sync.Mutex
	sealed []shard.Segment // only appended to
}

// New returns a History, on which Load must be called.
func New(cfg Config) *History {
	h := &History{Config: cfg, Files: &Files{FS: cfg.Store.FS, Dir: cfg.Store.FS.PathJoin(cfg.Store.Dir, Folder)}}
	h.prepareMending()
	h.prepareArchiving()
	h.Files.Misread = h.noteMisread
	h.readers.most = maxReaders
	if h.Archive != nil {
		h.farReaders.most = h.Archive.Readers()
	}
	return h
}

// Load says that the store has other rows: at the start, and after a snapshot.
func (h *History) Load() {
	first := h.state == nil
	if !first {
		h.state.stopped.Store(true)
	}
	h.state = &state{rows: h.Store.State}
	h.state.collected.Store(store.Collected(h.Store.State))
	h.mender.load(h.state)
	h.loadInherited(first)
}

// Work starts whatever the shard's state calls for. It returns the last segment that this replica has written.
// caughtUp must be false while the replica is fetching a snapshot, and so counts on Gathered.
func (h *History) Work(s *shard.Shard, caughtUp bool) shard.Sealing {
	h.StartReads(s)
	h.noteLife(s.Catalogue.Lives.Current())
	if caughtUp {
		h.checkInherited(&s.Catalogue)
	}
	h.mender.unborn = s.Unborn()
	h.mend(&s.Catalogue)
	if !s.Unborn() { // the archive is still its parent's to mend
		h.offerMended()
		h.startTidying(&s.Catalogue)
	}
	h.startReclaiming()
	return h.startSealing(&s.Catalogue)
}

// start runs a job on another goroutine.
func (h *History) start(job func()) {
	h.jobs.Add(1)
	h.running.Add(1)
	h.Store.Scheduler.Go(func() {
		defer h.jobs.Done()
		defer h.running.Add(-1)
		job()
	})
}

// Close stops the jobs, and waits for them.
func (h *History) Close() {
	h.state.stopped.Store(true) // first, so that no job reports its ending as a failure
	h.Files.stopped.Store(true)
	h.archiver.stop()
	h.Stop()
	h.Files.Close()
}

// Stop waits for the jobs, so that none touches the rows until the next Load.
func (h *History) Stop() {
	h.state.stopped.Store(true)
	h.state.rows.Hurry()
	h.Store.Scheduler.Yield(func() bool { return h.running.Load() == 0 })
	h.jobs.Wait()
}

// catalogue lists at least the segments that are sealed in a view.
func (s *state) catalogue(view *store.View, count uint64) []shard.Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	for uint64(len(s.sealed)) < count {
		s.sealed = append(s.sealed, shard.SegmentOn(view, uint64(len(s.sealed))+1))
	}
	return s.sealed
}

// HealthProblems says what an operator should see to.
func (h *History) HealthProblems() (problems []string) {
	if err := h.state.failure.Load(); err != nil {
		problems = append(problems, "it cannot seal its history, so its live state grows: "+(*err).Error())
	}
	return append(problems, h.mender.healthProblems()...)
}

// Describe returns the metrics.
func (h *History) Describe(s *shard.Shard) []metric.Reading {
	k := &s.Catalogue
	return append(h.describeArchive(k), []metric.Reading{
		{Name: "segments_sealed", Value: int64(k.Sealed.Number),
			Help: "Segments of history that this shard has sealed."},
		{Name: "segments_uncollected", Value: int64(k.Begun.Number - min(k.Begun.Number, h.state.collected.Load())),
			Help: "Segments that have been begun, and whose rows are still in this replica's live state. It is usually 0 or 1."},
		{Name: "segments_reclaimed", Value: int64(h.state.reclaimed),
			Help: "Segments whose deleted rows this replica has compacted away, or is compacting. An audit or a backup holds it back until it ends."},
		{Name: "segments_lacking", Value: int64(h.mender.count(h.mender.own, lacking)),
			Help: "Segments that are not archived, and whose files this replica has found missing or damaged and has yet to copy again."},
		{Name: "segments_copied_total", Value: h.mender.copied,
			Help: "Segments that this replica has copied, to catch up or to replace a damaged file."},
		{Name: "history_reads_total", Value: h.readers.answered.Load(),
			Help: "Statements, feeds and calls about old payments that this replica has answered."},
		{Name: "history_reads_failed_total", Value: h.readers.failed.Load(),
			Help: "Such calls that it passed on to another replica, because it was behind, was busy, or could not read a segment."},
	}...)
}
