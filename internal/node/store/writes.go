package store

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A log's changes take effect in memory at once, and reach the disk in three steps. The log's owner puts all of
// them into one record with BeginWrite; any goroutine syncs that with Write; and the owner finds that out with Synced.
// One record is under way at a time, and what changes meanwhile shares the next.

// maxUnsynced bounds the bytes of the entries that wait for the disk. Beyond it the log is Full.
const maxUnsynced = 32 << 20

// A Writer lends a log another goroutine.
type Writer interface {
	// WriteDue asks for Write to be called, and for the owner to call Synced after it. It must not block.
	WriteDue()
	// MayShare reports whether the next record may wait for Ring.Write.
	MayShare() bool
	// WriteBegan and WriteEnded are called by whichever goroutine writes, just before and after it.
	WriteBegan()
	WriteEnded()
}

// A Record describes the log as one write leaves it.
type Record struct {
	Number       uint64 // counts the records
	Serial, Term uint64
	End          domain.Position
}

// A Stage is how far a write has come.
type Stage = int32

// A record that is DueInRing may be written either way.
const (
	NotDue Stage = iota
	DueAlone
	DueInRing
	writeTaken // by a goroutine, which will send its result
)

// writes is how far the disk has followed a log's memory.
type writes struct {
	changed bool // since the last record was made
	// Invariant (durability): syncedThrough <= recordedThrough <= the log's end. The disk has the entries that memory has, through
	// syncedThrough, and will have them through recordedThrough once the write under way has ended. Both fall when entries are replaced.
	syncedThrough, recordedThrough uint64
	synced                         Record

	// The write under way.
	stage    atomic.Int32
	record   Record
	compacts bool
	needed   *segment // the oldest with an entry that the record counts on, or nil if it has them all itself
	ended    chan written
}

// written says where a record went.
type written struct {
	in  *segment
	at  int64
	err error
}

func (l *Log) describe() Record { return Record{l.records, l.Serial, l.Head.Term, l.end} }

// NextRecord returns the number of the record that has, or will have, every change so far.
func (l *Log) NextRecord() uint64 {
	if l.changed {
		return l.records + 1
	}
	return l.records
}

// SyncedThrough returns the index through which the disk has the log's entries, as of the last call of Synced.
func (l *Log) SyncedThrough() uint64 { return l.syncedThrough }

// Full reports whether so much waits for the disk that no more entries should be staged.
func (l *Log) Full() bool { return l.Bytes(l.syncedThrough, l.end.Index) >= maxUnsynced }

// BeginWrite makes a record of the changes, and has it written. It does nothing if there are none, or a write is under way.
func (l *Log) BeginWrite() {
	if l.stage.Load() != NotDue || !l.changed && !l.Ring.waitsFor(&l.files) {
		return
	}
	l.makeRecord()
	if l.Writer == nil {
		l.Write()
	} else {
		l.Writer.WriteDue()
	}
}

func (l *Log) makeRecord() {
	l.changed = false
	l.compacts = l.moveStart()
	l.records++
	l.Serial++
	l.record = l.describe()
	l.needed = nil
	if len(l.places) > 0 {
		l.needed = l.places[0].segment
	}
	c := &l.coder
	c.Reset(append(c.Buffer()[:0], make([]byte, frameSize)...))
	c.Fixed([]byte{recordMark})
	c.Begin(new(version.Second))
	l.Fields(c)
	for index := l.recordedThrough + 1; index <= l.end.Index; index++ {
		p, e := l.placeAt(index), l.entry(index)
		codec.Uint(c, &p.term)
		sumField(c, &p.sum)
		c.Bytes(&e.Data)
		p.offset = int64(len(c.Buffer()) - len(e.Data))
	}
	l.recordedThrough = l.end.Index
	if l.Ring.suits(&l.files, len(c.Buffer())) && l.Writer.MayShare() {
		l.stage.Store(DueInRing)
	} else {
		l.stage.Store(DueAlone)
	}
}

// Write writes and syncs the record that is due, if there is one. Any goroutine may call it, even after the store has been closed.
func (l *Log) Write() {
	if l.take(DueAlone) || l.take(DueInRing) {
		l.endWrite(l.syncRecord(l.appendRecord()))
	}
}

// Due says whether a record waits to be written. Any goroutine may call it.
func (l *Log) Due() Stage {
	if stage := l.stage.Load(); stage != writeTaken {
		return stage
	}
	return NotDue
}

func (l *Log) take(due Stage) bool {
	taken := l.stage.CompareAndSwap(due, writeTaken)
	if taken && l.Writer != nil {
		l.Writer.WriteBegan()
	}
	return taken
}

func (l *Log) appendRecord() (w written) {
	defer Recover(&w.err)
	w.in, w.at = l.files.write(l.coder.Buffer())
	return w
}

func (l *Log) syncRecord(appended written) (w written) {
	w = appended
	if w.err == nil {
		defer Recover(&w.err)
		l.files.sync(w.in)
	}
	return w
}

func (l *Log) endWrite(w written) {
	if l.Writer != nil {
		l.Writer.WriteEnded()
	}
	l.ended <- w
}

// Synced returns the last record that is on the disk. It never waits.
func (l *Log) Synced() Record {
	if len(l.ended) > 0 {
		l.finishWrite()
	}
	return l.synced
}

// finishWrite waits for a write that some goroutine has taken.
func (l *Log) finishWrite() {
	w := l.awaitResult()
	if w.err != nil {
		l.ended <- w // so nothing is ever written after it, or believed
		panic(rows.Failure{Err: w.err})
	}
	for index := max(l.syncedThrough, l.start.Index) + 1; index <= l.recordedThrough; index++ {
		p := l.placeAt(index)
		p.segment = w.in
		p.offset += w.at
	}
	l.syncedThrough = l.recordedThrough
	l.synced = l.record
	l.stage.Store(NotDue)
	l.trimRecent()
	if l.compacts {
		l.files.removeBefore(cmp.Or(l.needed, w.in))
	}
	if state := l.files.store.State; state != nil {
		state.releaseSave()
	}
}

func (l *Log) awaitResult() written {
	if len(l.ended) == 0 {
		l.files.store.Scheduler.Yield(func() bool { return len(l.ended) > 0 })
	}
	return <-l.ended
}

// Sync returns when the disk has every change.
func (l *Log) Sync() {
	for l.synced.Number < l.NextRecord() {
		if l.stage.Load() == NotDue {
			l.makeRecord()
		}
		l.Write()
		l.finishWrite()
	}
}

// close loses the changes that no goroutine has begun to write, as a crash would.
func (l *Log) close() error {
	l.stage.CompareAndSwap(DueAlone, NotDue)
	l.stage.CompareAndSwap(DueInRing, NotDue)
	sound := l.stage.Load() != writeTaken || l.awaitResult().err == nil
	return errors.Join(l.Ring.leave(&l.files, sound), l.files.close())
}
