//go:build !portable

package netpoll

import (
	"sync/atomic"
	"time"
)

var started = time.Now()

// A lagMeter tells other goroutines how long untrusted connections wait for a poller.
type lagMeter struct {
	waitingSince atomic.Int64 // counted from started
}

// Lag returns about how long a connection now waits to be read, up to LongWait. It grows
// during a slow pass too. Each owner counts once, so a flood adds little. Any goroutine may call it.
func (m *lagMeter) Lag() time.Duration {
	return min(time.Since(started)-time.Duration(m.waitingSince.Load()), LongWait)
}

// noteLag takes all the connections that had something to read at a time. The poller's lock is held.
func (m *lagMeter) noteLag(at time.Time, due []*Task) {
	now := at.Sub(started)
	for _, task := range due {
		task.share.longest = max(task.share.longest, min(now-task.dueSince, LongWait), 1)
	}
	var sum, owners time.Duration
	for _, task := range due {
		if task.share.longest > 0 {
			sum += task.share.longest
			owners++
			task.share.longest = 0
		}
	}
	m.waitingSince.Store(int64(now - sum/max(owners, 1)))
}
