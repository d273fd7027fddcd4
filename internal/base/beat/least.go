package beat

import "time"

// A Least is the shortest of the recent times that something took. That much is distance, or the
// speed of a disk. Whatever a time has beyond it was spent in queues. Its zero value has seen none.
type Least struct {
	newer, older time.Duration
	newerUntil   time.Duration
}

// Note takes a time, which counts for one to two spans, or until the next if that is later.
func (l *Least) Note(took, now, span time.Duration) {
	switch {
	case l.newerUntil == 0:
		*l = Least{took, took, now + span}
	case now >= l.newerUntil:
		*l = Least{took, l.newer, now + span}
	default:
		l.newer = min(l.newer, took)
	}
}

// Get returns the shortest, or zero.
func (l *Least) Get() time.Duration { return min(l.newer, l.older) }
