package store

// FlushNow has Pebble flush, as it may at any time by itself.
func (s *State) FlushNow() error { return s.db.Flush() }
