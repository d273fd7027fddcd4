package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Pebble is told to flush, or to compact, only if that would give back one part in so many of what the rows take.
// Less waits until it does so anyway. A flush for each segment would be cheap, but every sixth has it rewrite all the accounts.
const (
	flushShare, compactionShare = 3, 8
	// firstCompactionShare asks for more, since until then even the accounts' only versions count as waste.
	firstCompactionShare = 3
)

// A file is ended once it has one part in fileShare of what all take, so that it does not keep sealed rows for long.
const fileShare = 16

// collectedKey holds the number of the last segment of history whose rows have been deleted.
var collectedKey = rows.Local.Key('c')

// Collected returns the number of the last segment of history whose rows a disk no longer has.
func Collected(disk rows.Disk) uint64 { return numberIn(disk, collectedKey) }

// numberIn returns the number that a row holds, or 0 if there is no such row.
func numberIn(disk rows.Disk, key []byte) uint64 {
	if value := disk.Get(key); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// SetCollected says that rows which are being restored lack those of the segments through a number.
func SetCollected(w rows.Writer, segment uint64) {
	w.Set(collectedKey, binary.BigEndian.AppendUint64(nil, segment))
}

// Collect deletes the rows of the next segment of history from the state that this is a view of.
// That follows the Save which the view shows, and no crash can keep it without keeping that too.
// A range of postings or outcomes must begin where the last one ended, and no later Save may have a row in it.
func (v *View) Collect(segment uint64, ranges []rows.Range) {
	v.reading(func(s *Store) {
		batch := v.state.db.NewBatch()
		for _, r := range withIndex(ranges) {
			_ = batch.DeleteRange(r.From, r.To, nil) // it only appends to memory
		}
		for _, r := range ranges {
			if isAppended(r.To) {
				v.trimExtents(batch, r.To)
			}
		}
		_ = batch.Set(collectedKey, binary.BigEndian.AppendUint64(nil, segment), nil)
		s.check("delete sealed rows", errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
		v.state.collected.Store(segment)
	})
}

// withIndex returns the ranges that are not empty, and those of the index that have their buckets, but for each one's last.
func withIndex(ranges []rows.Range) (all []rows.Range) {
	for _, r := range ranges {
		all = append(all, r)
		if isAppended(r.To) {
			all = append(all, rows.Range{From: bucketKey(r.From), To: bucketKey(r.To)})
		}
	}
	return slices.DeleteFunc(all, func(r rows.Range) bool { return bytes.Compare(r.From, r.To) >= 0 })
}

// trimExtents deletes what the extents of a key's bucket have before it.
func (v *View) trimExtents(batch *pebble.Batch, before []byte) {
	s := v.state.store
	s.scan(v.snapshot, bucketKey(before), prefixEnd(bucketKey(before)), func(key, value []byte) bool {
		e := s.decodeExtent(key, value)
		e.from = before
		if bytes.Compare(e.lastKey(), before) < 0 {
			_ = batch.Delete(key, nil)
		} else {
			_ = batch.Set(key, codec.Append(nil, &e), nil)
		}
		return true
	})
}

// Reclaimable returns the last segment whose rows have been deleted, and are shown by no view that is open.
// Any goroutine may call it.
func (s *State) Reclaimable() uint64 {
	if s.store.Simulated {
		return 0 // a compaction is work that no Scheduler would see
	}
	through := s.collected.Load()
	for _, view := range s.openViews() {
		through = min(through, view.collected)
	}
	return through
}

func (s *State) openViews() []*View {
	s.viewsMu.Lock()
	defer s.viewsMu.Unlock()
	return slices.Collect(maps.Keys(s.views))
}

// Reclaim gives back the space of ranges whose rows have all been deleted, and that of the accounts' old versions. One may run at a time.
func (v *View) Reclaim(ranges []rows.Range) {
	v.state.releaser.release()
	var files []rowFile
	v.reading(func(s *Store) { files = s.rowFiles(v.snapshot) })
	// Any view that is older than this one is among these. A newer one shows no more of a file that has not grown.
	unshown := slices.Clone(files)
	for _, view := range v.state.openViews() {
		unshown = view.unshown(unshown)
	}
	var kept int64
	for _, f := range files {
		if !slices.Contains(unshown, f) {
			kept += f.size
		}
	}
	v.reading(func(*Store) {
		v.state.removeFiles(unshown, kept)
		v.state.compact(withIndex(ranges), uint64(kept))
	})
}

// unshown keeps those files of which the view shows no extent.
func (v *View) unshown(files []rowFile) []rowFile {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.snapshot == nil {
		return files
	}
	for _, table := range appendedTables {
		index := bucketKey(table.Key())
		v.state.store.scan(v.snapshot, index, prefixEnd(index), func(lowest, _ []byte) bool {
			files = slices.DeleteFunc(files, func(f rowFile) bool {
				return f.table == table && bytes.Compare(f.highest[:], bucketOfExtent(lowest)) >= 0
			})
			return false
		})
	}
	return files
}

// A doomedFile has been given up, and may go once a flush that began after so many others has ended.
type doomedFile struct {
	rowFile
	afterFlushes uint64
}

// removeFiles leaves any that have grown since they were listed. The others go now, or in a later call.
//
// Invariant (durability): a file goes only once Pebble has flushed the deletion of its rows.
// Otherwise the power fails, and each replica comes back with an index that names a missing file.
func (s *State) removeFiles(files []rowFile, kept int64) {
	for _, f := range s.appender.giveUp(files, kept/fileShare) {
		s.doomed = append(s.doomed, doomedFile{f, s.flushesBegun.Load()})
	}
	ended := s.flushesEnded.Load()
	var free int
	var waiting int64
	for _, f := range s.doomed {
		if f.afterFlushes < ended {
			free++
		} else {
			waiting += f.size
		}
	}
	if waiting*flushShare > kept {
		s.store.check("flush rows", s.db.Flush())
		free = len(s.doomed)
	}
	if free == 0 {
		return
	}
	s.awaitReads()
	for _, f := range s.doomed[:free] {
		s.doomed = s.doomed[1:] // first, so that one failure is not repeated for ever
		s.store.check("remove a file of rows", s.store.FS.Remove(s.store.rowFilePath(stateDir, f.table, f.number)))
	}
}

// giveUp deletes the rows of those files that have not grown, and returns them. It also ends the open files that have reached a size.
func (a *appender) giveUp(files []rowFile, enough int64) []rowFile {
	a.mu.Lock()
	defer a.mu.Unlock()
	for table, f := range a.open {
		if f.size >= enough || slices.Contains(files, f.rowFile) {
			a.endFile(table)
		}
	}
	now := a.store.rowFiles(a.db)
	files = slices.DeleteFunc(files, func(f rowFile) bool { return !slices.Contains(now, f) })
	for _, f := range files {
		a.store.check("give up a file of rows", a.db.Delete(f.key(), pebble.NoSync))
	}
	return files
}

// compact is for when the rows are few. Pebble would keep a dozen versions of each page of accounts,
// and leave what is deleted until other writes called for a compaction there.
func (s *State) compact(deleted []rows.Range, inFiles uint64) {
	usage := func(r rows.Range) uint64 {
		size, err := s.db.EstimateDiskUsage(r.From, r.To)
		s.store.check("measure the rows", err)
		return size
	}
	accounts := rows.Range{From: rows.Accounts.Key(), To: prefixEnd(rows.Accounts.Key())}
	s.leastOfAccounts = min(s.leastOfAccounts, usage(accounts))
	waste := usage(accounts) - s.leastOfAccounts
	for _, r := range deleted {
		waste += usage(r)
	}
	share := uint64(compactionShare)
	if s.leastOfAccounts == 0 {
		share = firstCompactionShare
	}
	if waste*share < inFiles+usage(rows.Range{From: appliedKey, To: prefixEnd([]byte(indexRows))}) {
		return
	}
	// Rows that a view kept may have reached the last level, where Compact rewrites only what something newer overlaps.
	for _, r := range deleted {
		s.store.check("delete sealed rows", s.db.DeleteRange(r.From, r.To, pebble.NoSync))
	}
	for _, r := range append(deleted, accounts) {
		s.store.check("compact old rows", s.db.Compact(context.Background(), r.From, r.To, false))
	}
	s.leastOfAccounts = usage(accounts)
}
