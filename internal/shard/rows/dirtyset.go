package rows

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A Live row is kept in memory by its owner. It embeds a Mark.
type Live interface {
	codec.Value
	AppendKey([]byte) []byte
	DirtyMark() *Mark
}

// A Mark is what the dirty set knows about a live row.
type Mark struct {
	dirty       int32 // its place in DirtySet.live, from 1; 0 if it is unchanged
	saved, gone bool
	// A row is written at the version of its last change, and not of the
	// checkpoint, which replicas take at different times.
	version version.Number
}

// DirtyMark is for DirtySet alone.
func (m *Mark) DirtyMark() *Mark { return m }

// A DirtySet gathers the changes since the last checkpoint. Most open work comes
// and goes between two checkpoints, and so never reaches the disk.
type DirtySet struct {
	// Version is the one that changes are made at. The shard keeps it up to date.
	Version version.Number
	// Checksum is a sum of the history that has been written. The shard takes it after each entry.
	Checksum uint64

	disk Disk
	live []Live // nil where a row has come and gone
	// free lists those places, from 1. They are used again, so that live is as short as what is open, and stays in the processor's caches.
	free    []int32
	changes uint64
	// The keys of the dropped rows that the disk has, one after another, and where each ends.
	dropped     []byte
	droppedEnds []int

	// History written since the last checkpoint, and before that: the last
	// checkpoint may still be on its way to the disk.
	fresh, saving unsaved

	coder codec.Coder
	key   []byte
}

// NewDirtySet returns an empty set of changes to disk.
func NewDirtySet(disk Disk) *DirtySet {
	return &DirtySet{disk: disk}
}

// Disk returns the rows as of a checkpoint, for loading.
func (d *DirtySet) Disk() Disk { return d.disk }

// Touch notes that a live row is new or has changed.
func (d *DirtySet) Touch(row Live) {
	d.changes++
	m := row.DirtyMark()
	m.version = d.Version
	if m.dirty != 0 || m.gone {
		return
	}
	if last := len(d.free) - 1; last >= 0 {
		m.dirty = d.free[last]
		d.free = d.free[:last]
		d.live[m.dirty-1] = row
	} else {
		d.live = append(d.live, row)
		m.dirty = int32(len(d.live))
	}
}

// Drop notes that a live row is gone for good. It keeps no pointer to the row, whose memory may be used again.
func (d *DirtySet) Drop(row Live) {
	d.changes++
	m := row.DirtyMark()
	if m.dirty != 0 {
		d.live[m.dirty-1] = nil
		d.free = append(d.free, m.dirty)
	}
	if m.saved {
		d.dropped = row.AppendKey(d.dropped)
		d.droppedEnds = append(d.droppedEnds, len(d.dropped))
	}
	*m = Mark{gone: true}
}

// Put writes a row of history. It returns the value's bytes, which are only lent.
func (d *DirtySet) Put(key []byte, v codec.Value) []byte {
	d.changes++
	value := d.encode(d.Version, v)
	d.Checksum += xxhash.Sum64(key) ^ xxhash.Sum64(value)
	d.fresh.of(key).put(key, value)
	return value
}

// Delete removes a row that Put wrote. Until the checkpoint it is a row with an empty value, which Put never writes.
func (d *DirtySet) Delete(key []byte) {
	d.changes++
	d.Checksum += xxhash.Sum64(key)
	d.fresh.of(key).put(key, nil)
}

// Get reads a row of history into v, and reports whether there is one.
func (d *DirtySet) Get(key []byte, v codec.Value) bool {
	value := d.find(key)
	if len(value) == 0 {
		return false
	}
	Decode(key, value, v)
	return true
}

// VersionOf returns the version at which a row of history was written, or zero if there is none.
func (d *DirtySet) VersionOf(key []byte) version.Number {
	value := d.find(key)
	if len(value) == 0 {
		return 0
	}
	return Reader(value).Version
}

func (d *DirtySet) find(key []byte) []byte {
	value := d.fresh.of(key).get(key)
	if value == nil {
		value = d.saving.of(key).get(key)
	}
	if value == nil {
		value = d.disk.Get(key)
	}
	return value
}

// Keys visits the keys of history that have a prefix, in no order and some
// perhaps twice, until visit returns false. The keys are only lent. It needs a HaltingDisk, and a table without deletions.
func (d *DirtySet) Keys(prefix []byte, visit func(key []byte) bool) {
	for _, part := range []*history{d.fresh.of(prefix), d.saving.of(prefix)} {
		for key := range part.all() {
			if bytes.HasPrefix(key, prefix) && !visit(key) {
				return
			}
		}
	}
	d.KeysOnDisk(prefix, visit)
}

// FirstKeys returns the lowest keys of history in a range of one table, up to a limit. They do not depend on what has been saved.
func (d *DirtySet) FirstKeys(r Range, limit int) (keys [][]byte) {
	fresh, saving := d.fresh.of(r.From), d.saving.of(r.From)
	take := func(key []byte) {
		value := fresh.get(key)
		if value == nil {
			value = saving.get(key)
		}
		if deleted := value != nil && len(value) == 0; !deleted {
			keys = append(keys, bytes.Clone(key))
		}
	}
	for key := range d.disk.(HaltingDisk).Range(r) {
		if len(keys) == limit {
			break
		}
		take(key)
	}
	for _, part := range []*history{fresh, saving} {
		for key := range part.all() {
			if r.Has(key) {
				take(key)
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	return keys[:min(len(keys), limit)]
}

// KeysOnDisk is Keys, for a prefix with which no row has been put.
func (d *DirtySet) KeysOnDisk(prefix []byte, visit func(key []byte) bool) {
	d.disk.(HaltingDisk).ScanWhile(prefix, func(key, _ []byte) bool { return visit(key) })
}

// Write gives w one row, during a checkpoint.
func (d *DirtySet) Write(w Writer, key []byte, v codec.Value) { d.WriteAt(d.Version, w, key, v) }

// WriteAt is Write, for a row that was made at an earlier version.
func (d *DirtySet) WriteAt(at version.Number, w Writer, key []byte, v codec.Value) {
	w.Set(key, d.encode(at, v))
}

// Checkpoint gives w every change since the last checkpoint, which must by now
// be readable from the disk.
func (d *DirtySet) Checkpoint(w Writer) {
	start := 0
	for _, end := range d.droppedEnds { // first, since a live row may have taken one's key
		w.Delete(d.dropped[start:end])
		start = end
	}
	d.dropped = d.dropped[:0]
	d.droppedEnds = d.droppedEnds[:0]
	for _, row := range d.live {
		if row == nil {
			continue
		}
		m := row.DirtyMark()
		d.key = row.AppendKey(d.key[:0])
		d.WriteAt(m.version, w, d.key, row)
		m.dirty = 0
		m.saved = true
	}
	for _, part := range d.fresh.parts() {
		part.giveTo(w)
	}
	clear(d.live)
	d.live = d.live[:0]
	d.free = d.free[:0]
	for _, part := range d.saving.parts() {
		part.reset()
	}
	d.fresh, d.saving = d.saving, d.fresh
}

// RowWeight is what Pending counts for a row that is kept, and goes to the store by itself.
const RowWeight = 4

// Pending weighs what the next checkpoint will write. Outcomes and pages go in bulk, and count by their size. A live row counts only 1,
// since most are open work, which an earlier checkpoint would only write more often: each writes all that is open, and the next deletes it.
func (d *DirtySet) Pending() int {
	const bulkBytes = 256 // weigh 1
	bulk, live := d.fresh.outcomes.bytes.Size()+d.fresh.pages.bytes.Size(), len(d.live)-len(d.free)+len(d.droppedEnds)
	return RowWeight*len(d.fresh.others.rows) + bulk/bulkBytes + live
}

// Changes returns a number that rises with every Touch, Drop, Put and Delete.
func (d *DirtySet) Changes() uint64 { return d.changes }

func (d *DirtySet) encode(at version.Number, v codec.Value) []byte {
	d.coder.Reset(d.coder.Buffer()[:0])
	d.coder.Begin(&at)
	v.Fields(&d.coder)
	return d.coder.Buffer()
}
