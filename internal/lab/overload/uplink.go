package overload

import (
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// An Uplink is one line that carries all that terminals send and get, for a span.
type Uplink struct {
	During         Span
	BytesPerSecond int
	// It drops a segment that would wait for longer than Buffer, and the share Loss of the others.
	Buffer time.Duration
	Loss   float64
}

const (
	// segmentBytes are the headers of IP, TCP and TLS, and the segment's acknowledgement.
	segmentBytes = 130
	// greetingBytes are those of a resumed handshake, each way.
	greetingBytes = 2000
	// TCP sends a lost segment again after a pause, which doubles each time.
	firstResend, firstResendOfSYN = 200 * time.Millisecond, time.Second
	// A door bounds that pause, on a line as short as this.
	doorsLongestPause = 2 * time.Second
	// A socket that has been closed is forgotten when that pause is over lastResendOfOrphan.
	lastResendOfOrphan = 30 * time.Second
)

// cross returns when a segment that is sent now has crossed the uplink.
func (w *world) cross(bytes int) (at time.Duration, lost bool) {
	for _, u := range w.scene.Uplinks {
		if !u.During.holds(w.now) {
			continue
		}
		if w.uplink.Used(w.now) > u.Buffer || w.random.Float64() < u.Loss {
			return 0, true
		}
		w.uplink.Charge(w.now, ratelimit.Cost(segmentBytes+bytes, u.BytesPerSecond))
	}
	return w.now + w.uplink.Used(w.now), false
}

// knock returns when a SYN that is sent now, and only once, is answered. Its answer waits in the line as long as it did.
func (w *world) knock(id domain.MachineID) time.Duration {
	there, lost := w.cross(0)
	if lost || w.scene.lightAgain(id, there) > there {
		return math.MaxInt64
	}
	return there + (there - w.now) + 2*latency
}

// A flow is one direction of a connection over the uplink. It delivers in order, also after its sender has closed it.
type flow struct {
	unsent []segment
	closed bool
	pause  time.Duration // before the first of those is sent again
	// longestPause, unless zero, bounds that.
	longestPause time.Duration
}

type segment struct {
	bytes   int
	crossed func(at time.Duration)
}

func (f *flow) send(w *world, s segment) {
	f.unsent = append(f.unsent, s)
	if len(f.unsent) == 1 {
		f.transmit(w)
	}
}

func (f *flow) transmit(w *world) {
	for ; len(f.unsent) > 0; f.unsent = f.unsent[1:] {
		at, lost := w.cross(f.unsent[0].bytes)
		if lost && f.closed && f.pause > lastResendOfOrphan {
			return
		}
		if lost {
			f.pause = max(f.pause, firstResend+w.uplink.Used(w.now))
			if f.longestPause != 0 {
				f.pause = min(f.pause, f.longestPause)
			}
			w.at(w.now+f.pause, func() { f.transmit(w) })
			f.pause *= 2
			return
		}
		f.pause = 0
		f.unsent[0].crossed(at)
	}
}
