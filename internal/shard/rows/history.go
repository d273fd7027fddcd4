package rows

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"
)

// unsaved is the rows that have yet to reach the disk. They are kept in parts, so that
// reading one of the few does not index the many, and reading an outcome does not index the pages.
type unsaved struct{ outcomes, pages, others history }

func (u *unsaved) of(key []byte) *history {
	switch Table(key[0]) {
	case Settled:
		return &u.outcomes
	case Postings, Owners, Accounts:
		return &u.pages
	}
	return &u.others
}

func (u *unsaved) parts() [3]*history { return [...]*history{&u.outcomes, &u.pages, &u.others} }

// history is one part of them. Nearly all its rows are never read, so
// writing one only appends, and the index is brought up to date by the next read.
type history struct {
	bytes []byte
	rows  []historyRow
	// newest has the last of the first indexed rows with each hash of a key, counted from 1.
	newest  map[uint64]int32
	indexed int
}

// A historyRow is a key followed by its value, in bytes.
type historyRow struct {
	key, value, end int
	older           int32 // with the same hash
}

var seed = maphash.MakeSeed()

func (h *history) put(key, value []byte) {
	at := len(h.bytes)
	h.bytes = Room(h.bytes, len(key)+len(value))
	h.rows = Room(h.rows, 1)
	h.bytes = append(append(h.bytes, key...), value...)
	h.rows = append(h.rows, historyRow{key: at, value: at + len(key), end: len(h.bytes)})
}

// get returns a copy of a key's last value, or nil.
func (h *history) get(key []byte) []byte {
	if h.newest == nil {
		h.newest = map[uint64]int32{}
	}
	for ; h.indexed < len(h.rows); h.indexed++ {
		row := &h.rows[h.indexed]
		hash := maphash.Bytes(seed, h.bytes[row.key:row.value])
		row.older = h.newest[hash]
		h.newest[hash] = int32(h.indexed + 1)
	}
	for n := h.newest[maphash.Bytes(seed, key)]; n != 0; n = h.rows[n-1].older {
		if row := h.rows[n-1]; bytes.Equal(key, h.bytes[row.key:row.value]) {
			return slices.Clone(h.bytes[row.value:row.end])
		}
	}
	return nil
}

// all visits the rows in the order in which they were written.
func (h *history) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, row := range h.rows {
			if !yield(h.bytes[row.key:row.value], h.bytes[row.value:row.end]) {
				return
			}
		}
	}
}

func (h *history) giveTo(w Writer) {
	borrower, borrows := w.(Borrower)
	for _, row := range h.rows {
		switch key := h.bytes[row.key:row.value]; {
		case row.value == row.end:
			w.Delete(key)
		case borrows:
			borrower.Borrow(h.bytes[row.key:row.end], len(key))
		default:
			w.Set(key, h.bytes[row.value:row.end])
		}
	}
}

// reset keeps the memory, unless a burst has left far more than was needed this time.
func (h *history) reset() {
	if cap(h.bytes) > 1<<20+4*len(h.bytes) {
		*h = history{}
	}
	clear(h.newest)
	h.bytes = h.bytes[:0]
	h.rows = h.rows[:0]
	h.indexed = 0
}

// Room makes room for n more, by doubling. Append grows a long list by only a
// quarter, and so copies a burst five times over.
func Room[T any](list []T, n int) []T {
	if len(list)+n <= cap(list) {
		return list
	}
	return slices.Grow(list, len(list)+n)
}
