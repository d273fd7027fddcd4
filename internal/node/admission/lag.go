package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lagStep is the least lag that counts.
	lagStep = 100 * time.Millisecond
	// A door is behind once all that it has read for lagFor had lain unread for that long. So one pause does not count.
	lagFor = 200 * time.Millisecond
	// The first step leaves a caller one part in 2^firstHalvings of its limit, and each further step halves that, up to mostHalvings.
	firstHalvings, mostHalvings = 5, 11
	// A lag is forgotten if nothing has been read for so much longer than that.
	lagRemembered = time.Second
)

// A Lag is how far a door is behind with reading one member's sockets. Neither windows nor the leader's queue
// can put votes first in there, so the door tells the member's callers to keep their new work. It is safe for concurrent use.
type Lag struct {
	mu    sync.Mutex
	since time.Duration
	least time.Duration // since then

	standing, until atomic.Int64
}

// Note takes how long a batch had lain unread.
func (l *Lag) Note(unread, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.least = min(l.least, unread)
	standing := min(time.Duration(l.standing.Load()), unread)
	if now-l.since >= lagFor {
		standing = l.least
		l.since = now
		l.least = unread
	}
	l.standing.Store(int64(standing))
	l.until.Store(int64(now + standing + lagRemembered))
}

// Behind returns the lag in whole steps, which is mostly zero.
func (l *Lag) Behind(now time.Duration) time.Duration {
	if int64(now) > l.until.Load() {
		return 0
	}
	return time.Duration(l.standing.Load()).Truncate(lagStep)
}

// Narrow returns the window to tell a caller whose limit is given, at a door that is so far behind.
func Narrow(window, limit int, behind time.Duration) int {
	if behind == 0 {
		return window
	}
	return min(window, max(limit>>min(firstHalvings+int(behind/lagStep)-1, mostHalvings), 1))
}
