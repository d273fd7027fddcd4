package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Clear deletes all the shard's rows, and keeps their position. Nothing else may be writing any.
// Like a Save, it becomes durable at the next flush. Files of rows go when their space is next reclaimed.
func (s *State) Clear() {
	s.settle()
	batch := s.db.NewBatch()
	s.store.check("clear the rows", errors.Join(
		batch.DeleteRange(successor(appliedKey), rows.Local.Key(), nil),
		batch.DeleteRange([]byte(indexRows), prefixEnd([]byte(indexRows)), nil),
		batch.Delete(collectedKey, nil),
		batch.Commit(pebble.NoSync), batch.Close()))
	s.collected.Store(0)
}

// IsPosition reports whether a row of a view says where in its own log that was taken.
func IsPosition(key []byte) bool {
	return bytes.Equal(key, appliedKey) || bytes.Equal(key, sumKey) || bytes.Equal(key, landmarksKey)
}

// Back returns the index that is followed by so many entries with data, through another. It reports false if the log lacks some.
func (l *Log) Back(through, entries uint64) (index uint64, kept bool) {
	index = through
	for ; entries > 0 && index > l.start.Index && index <= l.end.Index; index-- {
		if l.places[index-l.start.Index-1].length > 0 {
			entries--
		}
	}
	return index, entries == 0
}
