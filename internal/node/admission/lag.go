package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lagStep is the least lag that counts.
	lagStep = 100 * time.Millisecond
	// Waits are averaged over spells of lagFor. A door is as far behind as the better of the last two shows, so one pause does not count.
	// The least wait would not do: the poller reads a member's sockets together, down to the newest.
	lagFor = 200 * time.Millisecond
	// The first step leaves a caller one part in 2^firstHalvings of its limit, and each further step halves that, up to mostHalvings.
	firstHalvings, mostHalvings = 5, 11
	// A lag is forgotten if nothing has been read for so much longer than that.
	lagRemembered = time.Second
)

// A Lag is how far a door is behind with reading one member's sockets. Neither windows nor the leader's queue
// can put votes first in there, so the door tells the member's callers to keep their new work. It is safe for concurrent use.
type Lag struct {
	mu      sync.Mutex
	since   time.Duration // when this spell began
	sum     time.Duration // of its waits
	batches time.Duration // how many those are
	before  time.Duration // the mean of the spell before

	standing, until atomic.Int64
}

// Note takes how long a batch had lain unread.
func (l *Lag) Note(unread, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now-l.since >= lagFor {
		mean := l.sum / max(l.batches, 1)
		// It falls by at most half, or the callers would all send what they have held back.
		standing := max(min(mean, l.before), l.Behind(now)/2)
		l.standing.Store(int64(standing))
		l.until.Store(int64(now + standing + lagRemembered))
		l.before = mean
		l.since = now
		l.sum, l.batches = 0, 0
	}
	l.sum += unread
	l.batches++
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
