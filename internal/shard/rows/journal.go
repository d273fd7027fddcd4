package rows

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A Live row is kept in memory by its owner. It embeds a Mark.
type Live interface {
	codec.Value
	AppendKey([]byte) []byte
	JournalMark() *Mark
}

// A Mark is the journal's note on a live row.
type Mark struct {
	dirty       int32 // its place in the journal's list, from 1
	saved, gone bool
	// A row is written at the version of its last change, and not of the
	// checkpoint, which replicas take at different times.
	version version.Number
}

// JournalMark is for the journal alone.
func (m *Mark) JournalMark() *Mark { return m }

// A Journal gathers the changes since the last checkpoint. Most open work comes
// and goes between two checkpoints, and so never reaches the disk.
type Journal struct {
	// Version is the one that changes are made at. The shard keeps it up to date.
	Version version.Number
	// Checksum is a sum of the history that has been written. The shard takes it after each entry.
	Checksum uint64

	disk    Disk
	dirty   []Live // nil where a row has come and gone
	passed  int    // how many of those
	changes uint64

	// History written since the last checkpoint, and before that: the last
	// checkpoint may still be on its way to the disk.
	fresh, saving history

	coder codec.Coder
	key   []byte
}

// NewJournal returns a journal of changes to disk.
func NewJournal(disk Disk) *Journal {
	return &Journal{disk: disk}
}

// Disk returns the rows as of a checkpoint, for loading.
func (j *Journal) Disk() Disk { return j.disk }

// Touch notes that a live row is new or has changed.
func (j *Journal) Touch(row Live) {
	j.changes++
	m := row.JournalMark()
	m.version = j.Version
	if m.dirty == 0 {
		j.dirty = append(j.dirty, row)
		m.dirty = int32(len(j.dirty))
	}
}

// Drop notes that a live row is gone for good.
func (j *Journal) Drop(row Live) {
	j.Touch(row)
	m := row.JournalMark()
	if m.gone = true; !m.saved {
		j.dirty[m.dirty-1] = nil
		j.passed++
	}
}

// Put writes a row of history. It returns the value's bytes, which are only lent.
func (j *Journal) Put(key []byte, v codec.Value) []byte {
	j.changes++
	value := j.encode(j.Version, v)
	j.Checksum += xxhash.Sum64(key) ^ xxhash.Sum64(value)
	j.fresh.put(key, value)
	return value
}

// Get reads a row of history into v, and reports whether there is one.
func (j *Journal) Get(key []byte, v codec.Value) bool {
	value := j.fresh.get(key)
	if value == nil {
		value = j.saving.get(key)
	}
	if value == nil {
		value = j.disk.Get(key)
	}
	if value == nil {
		return false
	}
	Decode(key, value, v)
	return true
}

// Keys visits the keys of history that have a prefix, in no order and some
// perhaps twice, until visit returns false. The keys are only lent. It needs a HaltingDisk.
func (j *Journal) Keys(prefix []byte, visit func(key []byte) bool) {
	for _, unsaved := range []*history{&j.fresh, &j.saving} {
		for key := range unsaved.all() {
			if bytes.HasPrefix(key, prefix) && !visit(key) {
				return
			}
		}
	}
	j.disk.(HaltingDisk).ScanWhile(prefix, func(key, _ []byte) bool { return visit(key) })
}

// Write gives w one row, during a checkpoint.
func (j *Journal) Write(w Writer, key []byte, v codec.Value) { j.WriteAt(j.Version, w, key, v) }

// WriteAt is Write, for a row that was made at an earlier version.
func (j *Journal) WriteAt(at version.Number, w Writer, key []byte, v codec.Value) {
	w.Set(key, j.encode(at, v))
}

// Checkpoint gives w every change since the last checkpoint, which must by now
// be readable from the disk.
func (j *Journal) Checkpoint(w Writer) {
	for _, row := range j.dirty {
		if row == nil {
			continue
		}
		m := row.JournalMark()
		if j.key = row.AppendKey(j.key[:0]); m.gone {
			w.Delete(j.key)
		} else {
			j.WriteAt(m.version, w, j.key, row)
		}
		m.dirty, m.saved = 0, true
	}
	for key, value := range j.fresh.all() {
		w.Set(key, value)
	}
	clear(j.dirty)
	j.dirty, j.passed = j.dirty[:0], 0
	j.saving.reset()
	j.fresh, j.saving = j.saving, j.fresh
}

// Pending returns how many rows the next checkpoint will look at.
func (j *Journal) Pending() int { return len(j.dirty) - j.passed + len(j.fresh.rows) }

// Changes returns a number that rises with every Touch, Drop and Put.
func (j *Journal) Changes() uint64 { return j.changes }

func (j *Journal) encode(at version.Number, v codec.Value) []byte {
	j.coder.Reset(j.coder.Buffer()[:0])
	j.coder.Begin(&at)
	v.Code(&j.coder)
	return j.coder.Buffer()
}
