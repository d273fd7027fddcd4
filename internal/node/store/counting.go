package store

// CountBack returns the index of the entry that so many others follow, through an index, or 0 if the log no longer has it.
// It does not count the empty entries that Raft makes for itself.
func (l *Log) CountBack(through, later uint64) (_ uint64, data []byte) {
	for index := min(through, l.end.Index); index > l.start.Index; index-- {
		if l.places[index-l.start.Index-1].length == 0 {
			continue
		}
		if later == 0 {
			return index, l.entry(index).Data
		}
		later--
	}
	return 0, nil
}
