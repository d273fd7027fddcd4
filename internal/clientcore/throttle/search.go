package throttle

import (
	"math/rand/v2"
	"time"
)

const (
	// MaxConnectTime is what the time allowed for connecting grows to.
	MaxConnectTime = 16 * time.Second
	// maxQueueTime is what it grows to without a timeout. The next server may be frozen.
	maxQueueTime = 3 * time.Second
	// A few dead servers are no reason to slow down.
	freeFailures = 3
	// Pauses add to an outage, so they stay short while a call is waiting.
	firstPause, maxBusyPause, maxIdlePause = 10 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second
)

// A Search paces one client's attempts to connect. A client that finds every door
// shut is not alone, and all will be back in the same second. So those with nothing
// to send let the others go first, and all expect a queue: a handshake that is given
// up half done costs both ends as much as one that is finished.
type Search struct {
	// Limit is the time allowed for the next attempt.
	Limit time.Duration

	failures int
	ceiling  time.Duration // of the last pause
}

// Failed notes an attempt that came to nothing, and returns the pause before the next.
// An idle client must end its pause as soon as it has something to send.
func (s *Search) Failed(timedOut, idle bool) (pause time.Duration) {
	if s.failures++; s.failures > freeFailures {
		longest := maxBusyPause
		if idle {
			longest = maxIdlePause
		}
		s.ceiling = min(max(2*s.ceiling, firstPause), longest)
		pause = s.ceiling/2 + rand.N(s.ceiling/2)
	}
	longer := min(s.Limit+2*pause, maxQueueTime)
	if timedOut { // perhaps the server is frozen, or perhaps every server is busy with handshakes
		longer = max(longer, s.Limit*3/2)
	}
	s.Limit = max(s.Limit, min(longer, MaxConnectTime))
	return pause
}
