// Package store is a replica's data folder: its Raft log, in segment files, and
// its shard's rows, in Pebble and in the files that postings and outcomes are appended to.
//
// The Raft log is the only write-ahead log. Rows are written in atomic batches
// that carry the applied position, are never synced, and become durable when
// Pebble flushes them; the log is compacted only behind that.
//
// A Store never guesses. After a failed write, sync or checksum it panics with a
// rows.Failure, which stops the replica.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/exactname"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// What a data folder holds.
const (
	labelFile   = "label.json"
	draftLabel  = "label.json.new" // is there from the start of a format until its end
	lockFile    = "LOCK"
	damagedFile = "DAMAGED" // left by a replica that met a bad checksum
	logDir      = "log"
	stateDir    = "state"
	arrivingDir = "state.arriving" // a snapshot that is not complete
	arrivedDir  = "state.arrived"  // one that is, on its way to replacing stateDir
	damagedDir  = "damaged"        // what was last set aside
	// installingFile is there while a snapshot may have put the rows ahead of the log. Nothing else does.
	installingFile = "INSTALLING"
	// olderDamagedDir numbers what was set aside before that, from 1.
	olderDamagedDir = "damaged-%d"
	// WitnessDir has the records of the shards that this server witnesses. It stays when the rest is set aside.
	WitnessDir = "witness"
)

// A store's cache includes its memtables, which Pebble charges to it. The stores of one
// process divide cacheForAll among them, within these bounds. A memtable is a sixth of that.
const mostCache, leastCache, cacheForAll = 96 << 20, 24 << 20, 1536 << 20

func (o Options) cacheSize() int64 {
	return min(max(cacheForAll/int64(max(o.Replicas, 1)), leastCache), mostCache)
}

// Origin is where the log of a newly formatted shard starts. An empty folder is
// before it, so it can only ever be filled from another replica.
var Origin = domain.Position{Term: 1, Index: 1}

// Options say where a store is and whose.
type Options struct {
	FS    vfs.FS
	Dir   string
	Label Label
	Log   *slog.Logger
	// Failed is told of a failure in the background, from any goroutine. The
	// replica may be stuck in a write by then, so the process should exit. See Supervise.
	Failed func(error)
	// Scheduler runs saves and flushes. If it is nil, they start at once on other goroutines.
	Scheduler Scheduler
	// Simulated keeps Pebble from starting work by itself, which no Scheduler
	// would see, and makes buffers and snapshot chunks small.
	Simulated bool
	// SegmentSize is that of the log's files, if not the usual.
	SegmentSize int64
	// OpenTables is how many files Pebble may keep open, if fewer than MaxOpenTables.
	OpenTables int
	// Replicas is how many stores the process has, if it has several.
	Replicas int
	// Nonce, if set, stands in for the random number that Format gives the log.
	Nonce uint64
}

// MaxOpenTables is low because most of a server's files are terminals' sockets.
const MaxOpenTables = 500

// A Store belongs to one goroutine, except for its Views.
type Store struct {
	Options
	lock    io.Closer
	cache   *pebble.Cache
	failure atomic.Pointer[error]

	Log   *Log
	State *State
	// LogSyncs counts the synced writes to the log.
	LogSyncs atomic.Int64
}

// Format creates a replica of a new shard, with the rows that fill writes, if any.
func Format(o Options, fill func(rows.Writer) error) (err error) {
	s, err := lockStore(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	defer Recover(&err)
	if s.exists(labelFile) {
		return fmt.Errorf("%s already holds a replica: format only a new cluster's folders. A lost replica needs no format; start it on an empty folder", o.Dir)
	}
	s.setAside()
	s.check("remove the witness's records", s.FS.RemoveAll(s.path(WitnessDir)))
	draft, err := s.FS.Create(s.path(draftLabel), vfs.WriteCategoryUnspecified)
	s.check("begin the label", err)
	s.check("begin the label", draft.Close())
	s.openDatabases()
	if fill != nil {
		if err := s.State.fill(fill); err != nil {
			return err
		}
	}
	s.State.Save(Origin, func(rows.Writer) {})
	s.State.settle()
	s.check("flush the rows", s.State.db.Flush())
	s.Log.Format = cmp.Or(o.Nonce, rand.Uint64()|1)
	s.Log.Reset(domain.SummedPosition{Position: Origin})
	s.writeLabel()
	return nil
}

// Open opens a data folder, which may be empty, and runs load on it. If the
// folder is damaged, its contents are set aside and it is opened as an empty one.
func Open(o Options, load func(*Store)) (*Store, error) {
	s, err := lockStore(o)
	if err != nil {
		return nil, err
	}
	err = s.open(load)
	if isDamage(err) {
		s.Options.Log.Error("the data folder is damaged; setting it aside and copying from the other replicas",
			"error", err, "aside", s.path(damagedDir))
		_ = s.closeDatabases() // they are damaged, and about to be set aside
		s.failure.Store(nil)
		s.markDamaged(err)
		err = s.open(load)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func lockStore(o Options) (*Store, error) {
	if err := o.FS.MkdirAll(o.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := o.FS.Lock(o.FS.PathJoin(o.Dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is another server using it?): %w", o.Dir, err)
	}
	if o.Scheduler == nil {
		o.Scheduler = goScheduler{}
	}
	return &Store{Options: o, lock: lock, cache: pebble.NewCache(o.cacheSize())}, nil
}

func (s *Store) open(load func(*Store)) (err error) {
	defer Recover(&err)
	labelled, damaged := s.exists(labelFile), s.exists(damagedFile)
	layout := 0
	if labelled {
		layout, err = s.checkLabel()
		if err != nil && !(damaged && isDamage(err)) {
			return err
		}
	}
	if damaged || !labelled {
		s.setAside()
	}
	if damaged || layout != Layout { // before the first new record, which an earlier release would take for damage
		s.writeLabel()
	}
	s.check("remove half a snapshot", s.FS.RemoveAll(s.path(arrivingDir)))
	s.syncDir(s.Dir) // the last process may have stopped just after the rename that lets the old rows go
	s.finishInstall()
	s.openDatabases()

	applied := s.State.applied
	if applied.Index < s.Log.start.Index {
		s.check("open", fmt.Errorf("%w: the rows end at %d and the log starts after %d", errDamaged, applied.Index, s.Log.start.Index))
	}
	switch {
	case s.Log.Has(applied):
	case s.exists(installingFile):
		s.Log.Serial-- // so that this sync cannot pass for one that was lost
		s.Log.Reset(applied)
	default: // The log has lost its end. Nothing is written, so every start sees that until the replica has saved the news.
		s.Log.files.decayed = true
		s.Log.stageReset(applied)
	}
	s.endInstall()
	s.Options.Log.Info("read the log; loading the rows", "entries_to_apply", s.Log.End().Index-applied.Index)
	load(s)
	return nil
}

func (s *Store) openDatabases() {
	s.Log = openLog(s)
	s.State = openState(s)
	s.syncDir(s.Dir)
	s.syncDir(s.FS.PathDir(s.Dir))
}

func (s *Store) closeDatabases() (err error) {
	if s.State != nil {
		err = s.State.close()
	}
	if s.Log != nil {
		err = errors.Join(err, s.Log.close())
	}
	s.Log, s.State = nil, nil
	return err
}

// Close closes the store. Rows that were not flushed are applied again from the log.
func (s *Store) Close() error {
	defer s.cache.Unref()
	return errors.Join(s.closeDatabases(), s.lock.Close())
}

// setAside empties the folder. Only people delete the old contents, which may be the last copy of something.
func (s *Store) setAside() {
	if s.exists(draftLabel) && !s.exists(labelFile) { // a format never finished, and keeping that would only take room
		s.check("remove half a format", errors.Join(s.FS.RemoveAll(s.path(logDir)), s.FS.RemoveAll(s.path(stateDir))))
	}
	names := slices.DeleteFunc([]string{FallbacksDir, logDir, stateDir, arrivedDir, labelFile, damagedFile}, func(name string) bool { return !s.exists(name) })
	if slices.ContainsFunc(names, func(name string) bool { return s.exists(s.FS.PathJoin(damagedDir, name)) }) {
		n := 1
		for s.exists(fmt.Sprintf(olderDamagedDir, n)) {
			n++
		}
		s.check("keep older damage", s.FS.Rename(s.path(damagedDir), s.path(fmt.Sprintf(olderDamagedDir, n))))
		s.syncDir(s.Dir)
	}
	for _, name := range names {
		s.check("set aside", s.FS.MkdirAll(s.path(damagedDir), 0o700))
		s.check("set aside", s.FS.Rename(s.path(name), s.FS.PathJoin(s.Dir, damagedDir, name)))
	}
	s.syncDir(s.Dir)
}

func (s *Store) openRows(dir string, beforeTable func() error, pace *compactionPace) *pebble.DB {
	o := &pebble.Options{DisableWAL: true, MemTableSize: uint64(s.cacheSize() / 6), MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100}
	// Each flush overlaps the last, and open work leaves tombstones. Compacting as soon as Pebble would rewrites the accounts many times.
	o.L0CompactionThreshold = 12
	o.Experimental.TombstoneDenseCompactionThreshold = -1
	o.Levels[0].BlockSize = 16 << 10
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // most rows that are looked up are not there
	o.FS = orderedFS{s.FS, s.halt, beforeTable, pace}
	o.Cache = s.cache
	o.Logger = pebbleLogger{s}
	o.FormatMajorVersion = pebble.FormatTableFormatV6
	o.MaxOpenFiles = cmp.Or(s.OpenTables, MaxOpenTables)
	if s.Simulated {
		o.DisableAutomaticCompactions = true
		o.DisableTableStats = true
		o.L0StopWritesThreshold = math.MaxInt32
		o.MemTableSize = 2 << 20 // a simulation opens thousands
	}
	o.EventListener = &pebble.EventListener{
		BackgroundError: s.failInBackground,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			s.failInBackground(fmt.Errorf("%w: %w", errDamaged, info.Details))
		},
	}
	pace.listen(o.EventListener)
	gate := newCompactionGate()
	o.Experimental.CompactionScheduler = gate
	s.removeOptions(dir)
	db, err := pebble.Open(s.path(dir), o)
	if errno := syscall.Errno(0); err != nil && (errors.Is(err, fs.ErrNotExist) || !errors.As(err, &errno)) {
		err = fmt.Errorf("%w: %w", errDamaged, err) // the disk works, and what it holds does not
	}
	s.check("open "+dir, err)
	gate.open()
	return db
}

// removeOptions removes Pebble's note of its options. Each opening writes another, but fails if the last is damaged.
func (s *Store) removeOptions(dir string) {
	names, _ := s.FS.List(s.path(dir)) // Pebble makes the folder, or meets the same error
	for _, name := range names {
		if exactname.Scan(name, "OPTIONS-%06d", new(uint64)) {
			s.check("remove "+name, s.FS.Remove(s.FS.PathJoin(s.path(dir), name)))
		}
	}
}

// FreeBytes returns the room left on the disk, or -1.
func (s *Store) FreeBytes() int64 {
	usage, err := s.FS.GetDiskUsage(s.Dir)
	if err != nil {
		return -1
	}
	return int64(usage.AvailBytes)
}

// WatchFolder returns a check that the log's folder is still the one that it is now. Writes to open files
// succeed even if those have been deleted, or hidden by a mount. The store must be on a real disk.
func (o Options) WatchFolder() (check func() error) {
	path := o.FS.PathJoin(o.Dir, logDir)
	opened, _ := os.Stat(path) // if this fails, so does the check
	return func() error {
		if now, err := os.Stat(path); err != nil || !os.SameFile(opened, now) {
			return fmt.Errorf("the log in %s was deleted, replaced or unmounted while it was in use", o.Dir)
		}
		return nil
	}
}

// AsideDir returns the folder that has what was last set aside.
func (s *Store) AsideDir() string { return s.path(damagedDir) }

func (s *Store) path(name string) string { return s.FS.PathJoin(s.Dir, name) }

func (s *Store) exists(name string) bool {
	_, err := s.FS.Stat(s.path(name))
	if !errors.Is(err, fs.ErrNotExist) {
		s.check("look for "+name, err)
	}
	return err == nil
}

func (s *Store) syncDir(path string) { s.check("sync a folder", SyncDir(s.FS, path)) }

// SyncDir makes the names in a folder durable.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
