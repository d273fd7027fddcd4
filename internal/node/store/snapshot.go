package store

import (
	"bytes"
	"errors"
	"hash/crc32"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// ChunkSize is roughly how much of a View is read at a time.
func (s *Store) ChunkSize() int {
	if s.Simulated {
		return 4 << 10 // so that a simulation's few rows take many chunks too
	}
	return 256 << 10
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrViewClosed means that a View was read after its replica let it go.
var ErrViewClosed = errors.New("the snapshot is no longer kept: take a new one")

// A View is the rows as they were at one position. It is a rows.Disk. Any goroutine may use it.
type View struct {
	Applied domain.Position
	Sum     uint64       // the log's, at Applied
	Reads   atomic.Int64 // so that its owner can tell that it is in use
	state   *State
	// collected is a segment through which it shows no rows.
	collected uint64

	mu       sync.RWMutex
	snapshot *pebble.Snapshot // nil once closed
}

// View returns the rows as of the last Save.
func (s *State) View() *View {
	s.settle()
	v := s.Current()
	v.Applied = s.applied.Position
	v.Sum = s.applied.Sum
	return v
}

// Current returns the rows as of the last Save that has been written, without its position. Any goroutine may call it.
func (s *State) Current() *View {
	s.viewsMu.Lock()
	defer s.viewsMu.Unlock()
	v := &View{state: s, collected: s.collected.Load()}
	if s.views != nil {
		v.snapshot = s.db.NewSnapshot()
		s.views[v] = true
	}
	return v
}

// Close lets the rows go. It may be called again, and never waits for the disk.
func (v *View) Close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.snapshot != nil {
		if first := v.state.releaser.add(v.snapshot); first && !v.state.store.Simulated {
			go v.state.releaser.release()
		}
		v.snapshot = nil
		v.state.viewsMu.Lock()
		delete(v.state.views, v)
		v.state.viewsMu.Unlock()
	}
}

func (v *View) reading(read func(*Store)) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.snapshot == nil {
		panic(rows.Failure{Err: ErrViewClosed})
	}
	v.Reads.Add(1)
	read(v.state.store)
}

func (v *View) Get(key []byte) (value []byte) {
	v.reading(func(s *Store) { value = s.getRow(v.snapshot, key) })
	return value
}

// Scan reads a chunk at a time, so that a slow visitor never holds up the replica.
func (v *View) Scan(prefix []byte, visit func(key, value []byte)) {
	lower, upper := prefix, prefixEnd(prefix)
	var chunk []byte
	for last := false; !last; {
		chunk, last = v.read(chunk[:0], lower, upper)
		lower = successor(EachRow(chunk, visit))
	}
}

// Range yields the rows of a range, in order. It too reads a chunk at a time.
func (v *View) Range(r rows.Range) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var chunk []byte
		for lower, more := r.From, bytes.Compare(r.From, r.To) < 0; more; {
			var last bool
			chunk, last = v.read(chunk[:0], lower, r.To)
			lower = successor(EachRow(chunk, func(key, value []byte) { more = more && yield(key, value) }))
			more = more && !last
		}
	}
}

// After returns the rows that follow a key, until they take at least size bytes, and the last of their keys.
func (v *View) After(key []byte, size int) (encoded, lastKey []byte, last bool) {
	encoded = make([]byte, 0, size+size/8) // with room for the row that runs over
	for !last && len(encoded) < size {
		had := len(encoded)
		encoded, last = v.readUpTo(encoded, successor(key), nil, min(size, had+v.state.store.ChunkSize()))
		key = EachRow(encoded[had:], func(_, _ []byte) {})
	}
	return encoded, key, last
}

func successor(key []byte) []byte { return append(slices.Clip(key), 0) }

func (v *View) read(into, lower, upper []byte) (chunk []byte, last bool) {
	return v.readUpTo(into, lower, upper, v.state.store.ChunkSize())
}

func (v *View) readUpTo(into, lower, upper []byte, full int) (chunk []byte, last bool) {
	c := codec.Writer(into)
	v.reading(func(s *Store) {
		s.scanRows(v.snapshot, lower, upper, func(key, value []byte) bool {
			c.Bytes(&key)
			c.Bytes(&value)
			return len(c.Buffer()) < full
		})
	})
	return c.Buffer(), len(c.Buffer()) < full
}

// EachRow visits the rows of a chunk.
func EachRow(chunk []byte, visit func(key, value []byte)) (lastKey []byte) {
	var value []byte
	for c := codec.Reader(chunk); len(c.Buffer()) > 0; visit(lastKey, value) {
		c.Bytes(&lastKey)
		c.Bytes(&value)
	}
	return lastKey
}

// An Arrival is another replica's snapshot, being written beside the rows that
// it will replace. There is at most one at a time.
type Arrival struct {
	store *Store
	rows  *appender
	// position comes first, and is written last.
	position []byte
}

// Receive starts an arrival.
func (s *Store) Receive() *Arrival { return &Arrival{store: s, rows: newAppender(s, arrivingDir)} }

// Add writes the next rows.
func (a *Arrival) Add(chunk []byte) {
	var arrived changes
	defer arrived.reset()
	EachRow(chunk, func(key, value []byte) {
		if bytes.Equal(key, appliedKey) {
			a.position = bytes.Clone(value)
		} else {
			arrived.Set(key, value)
		}
	})
	a.rows.write(&arrived)
}

// Discard gives the arrival up.
func (a *Arrival) Discard() error {
	return errors.Join(a.rows.close(), a.store.FS.RemoveAll(a.store.path(arrivingDir)))
}

// Install replaces the rows and the log with the complete snapshot. The first
// rename is the commit point: Open finishes whatever a crash leaves undone after it.
func (a *Arrival) Install() {
	s := a.store
	var last changes
	last.Set(appliedKey, a.position)
	a.rows.write(&last)
	s.check("install a snapshot", errors.Join(a.rows.db.Flush(), a.rows.close()))
	note, err := s.FS.Create(s.path(installingFile), vfs.WriteCategoryUnspecified)
	s.check("install a snapshot", err)
	s.check("install a snapshot", note.Close())
	s.syncDir(s.Dir)
	s.check("install a snapshot", s.FS.Rename(s.path(arrivingDir), s.path(arrivedDir)))
	s.syncDir(s.Dir)
	old := s.State
	s.State = nil
	s.check("install a snapshot", old.close())
	s.finishInstall()
	s.Log.Reset(openState(s).applied)
	s.endInstall()
}

func (s *Store) endInstall() {
	if s.exists(installingFile) {
		s.check("install a snapshot", s.FS.Remove(s.path(installingFile)))
		s.syncDir(s.Dir)
	}
}

func (s *Store) finishInstall() {
	if s.exists(arrivedDir) {
		s.check("install a snapshot", s.FS.RemoveAll(s.path(stateDir)))
		s.check("install a snapshot", s.FS.Rename(s.path(arrivedDir), s.path(stateDir)))
		s.syncDir(s.Dir)
	}
}
