package store

// FlushNow has Pebble flush, as it may at any time by itself.
func (s *State) FlushNow() error { return s.db.Flush() }

// Flushing reports whether a flush is under way, so that Flush would begin none.
func (s *State) Flushing() bool { return s.flushRuns() }

// Compact forgets the entries through index, and waits for the disk.
func (l *Log) Compact(index uint64) {
	if index > l.start.Index {
		l.CompactWithNext(index)
		l.Append(nil)
	}
}
