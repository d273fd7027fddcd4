package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// A deleted value's versions start again, so they no longer give the order of its writes.
// It is checked by times alone: no read may show what had certainly been replaced before it began.

// poolDeletions returns the deletions of a whole resource. Those that name one version take effect once at most.
func poolDeletions(r *resource) []*access {
	byVersion := map[uint32]*access{}
	for _, e := range r.declarations {
		request := e.Request.GetDeletePool()
		if request == nil {
			continue
		}
		d := byVersion[request.Replaces]
		if d == nil {
			d = &access{value: value{deleted: true}, write: true, from: e.Start, by: never, shown: e}
			byVersion[request.Replaces] = d
		}
		d.by = min(d.by, e.doneBy())
	}
	return slices.SortedFunc(maps.Values(byVersion), func(a, b *access) int { return cmp.Compare(a.from, b.from) })
}

func (w *worker) checkDeletedValue(r *resource, puts []*put, reads, ofPool []*access) {
	type version struct{ number, token uint64 }
	var done, contents []*access // the writes that are known to have been made, and those of them that were no deletions
	deletions, writeOf, byVersion := slices.Clone(ofPool), map[value]*access{}, map[version]*put{}
	for _, p := range puts {
		l := r.byToken[p.token]
		if !p.possible || l != nil && l.holder != p.writer { // checkFencing judges a borrowed token
			continue
		}
		write := &access{value: p.value, write: true, from: p.from, by: p.by, shown: p.first}
		if l != nil && p.from <= l.endedBy { // whatever became of its answer, it lands while its lease lasts
			write.by = min(write.by, l.endedBy)
		}
		if rival := writeOf[p.value]; rival != nil { // nobody saw whose the lease was
			write.from = min(write.from, rival.from)
			write.by = max(write.by, rival.by)
		}
		writeOf[p.value] = write
		if p.deleted {
			deletions = append(deletions, write)
		}
		if p.by == never {
			continue
		}
		done = append(done, write)
		if !p.deleted {
			contents = append(contents, write)
		}
		if other := byVersion[version{p.version, p.token}]; other != nil {
			w.report.breach(Linearizable, r.id, []*event{other.first, p.first}, "version %d was written twice under one lease", p.version)
		}
		byVersion[version{p.version, p.token}] = p
	}

	from, by := func(a *access) instant { return a.from }, func(a *access) instant { return a.by }
	lastWrite, lastContents, lastOfPool := latest(done, by, from), latest(contents, by, from), latest(ofPool, by, from)
	lastDeletion := latest(deletions, from, by)
	for _, read := range reads {
		w.report.ValueOperations++
		if read.version == 0 {
			written, deletion := lastContents(read.from), lastDeletion(read.by+1)
			if written != nil && (deletion == nil || deletion.by < written.from) {
				w.report.breach(Linearizable, r.id, []*event{written.shown, read.shown}, "version %d is gone, and nothing can have deleted it", written.version)
			}
			continue
		}
		write := writeOf[read.value]
		if write == nil || read.by < write.from {
			w.report.breach(Linearizable, r.id, []*event{read.shown}, "version %d was read, with no Put that could count", read.version)
			continue
		}
		// Deleting an empty resource succeeds even while it is leased, and then leaves its tombstones.
		if later := lastOfPool(read.from); later != nil && write.by < later.from && !read.deleted {
			w.report.breach(Linearizable, r.id, []*event{write.shown, later.shown, read.shown}, "version %d was read after its pool was deleted", read.version)
		} else if later := lastWrite(read.from); later != nil && write.by < later.from {
			w.report.breach(Linearizable, r.id, []*event{write.shown, later.shown, read.shown}, "version %d was read after it was replaced", read.version)
		}
	}
	w.report.ValueOperations += len(done)
}

// latest returns a function that finds, among the accesses whose key is before a time, the one with the highest rank, or nil.
func latest(accesses []*access, key, rank func(*access) instant) func(before instant) *access {
	sorted := slices.SortedFunc(slices.Values(accesses), func(a, b *access) int { return cmp.Compare(key(a), key(b)) })
	best := make([]*access, 1, len(sorted)+1) // among the first so many
	for i, a := range sorted {
		if best[i] != nil && rank(best[i]) >= rank(a) {
			a = best[i]
		}
		best = append(best, a)
	}
	return func(before instant) *access {
		return best[sort.Search(len(sorted), func(i int) bool { return key(sorted[i]) >= before })]
	}
}
