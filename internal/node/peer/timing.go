package peer

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
)

// Every packet acknowledges those that have come the other way. So a sender learns within a few round
// trips that something is late, and need not wait for a silence that is long enough to be sure of.
const (
	// A packet with messages is acknowledged at the first Tick after ackAfter, if no other has carried that.
	ackAfter = 10 * time.Millisecond
	// Such a packet is late after leastPatience, which allows for that Tick, and two usual round trips.
	leastPatience = 50 * time.Millisecond
	// maxDelay bounds what one path counts for in a machine's Fitness.
	maxDelay = time.Second
	// A path's least round trip is remembered for up to twice leastSpan.
	leastSpan = 30 * time.Second
)

// A receipt is what this machine has to acknowledge on a path.
type receipt struct {
	got     bootCursor // the last packet that was taken in
	earlier bootCursor // as in a Header
	// Since the last packet left, some have come, the first of them at firstAt.
	some    bool
	firstAt time.Duration
	dueAt   time.Duration // when to acknowledge them unprompted, or 0
}

func (r *receipt) note(h *Header, hasMessages bool, now time.Duration) {
	r.got = bootCursor{h.Boot, h.Number}
	if !r.some {
		r.some = true
		r.firstAt = now
	}
	if hasMessages && r.dueAt == 0 {
		r.dueAt = now + ackAfter
	}
}

// take fills in a header's acknowledgement.
func (r *receipt) take(h *Header, now time.Duration) {
	h.Got = r.got.number
	h.GotBoot = r.got.boot
	h.Earlier = r.earlier
	if r.some {
		h.HeldMicros = uint32((now - r.firstAt).Microseconds())
	}
	*r = receipt{got: r.got}
}

func (r *receipt) due(now time.Duration) bool { return r.dueAt != 0 && now >= r.dueAt }

// timing is how promptly a path's packets are acknowledged.
type timing struct {
	roundTrip     time.Duration // smoothed
	lastRoundTrip time.Duration
	least         beat.Least
	// waiting is set while a packet with messages is unacknowledged. The oldest left at waitingSince.
	waiting        bool
	waitingSince   time.Duration
	awakeSince     time.Duration // the mesh's, at the last Tick
	lateUntil      time.Duration // it has lately been late, one way or the other
	foundLateUntil time.Duration // this end has lately found it late
	got            uint64        // the last packet that the other end has acknowledged
	answersUntil   time.Duration // that has lately changed
}

func (t *timing) patience() time.Duration { return leastPatience + 2*t.roundTrip }

// observe bounds each sample, so that patience follows a slower network, but not one dark spell.
func (t *timing) observe(roundTrip, now time.Duration) {
	t.lastRoundTrip = max(roundTrip, 0)
	t.least.Note(t.lastRoundTrip, now, leastSpan)
	t.roundTrip += (min(max(roundTrip, 0), t.patience()) - t.roundTrip) / 8
}

func (t *timing) expect(now time.Duration) {
	if !t.waiting {
		t.waiting = true
		t.waitingSince = now
	}
}

// waited leaves out the time before awakeSince, since the answer may be here and unread.
func (t *timing) waited(now, awakeSince time.Duration) time.Duration {
	if !t.waiting {
		return 0
	}
	return now - max(t.waitingSince, awakeSince)
}

// delay is how long a round trip takes now. A path that has lately been late may well be again.
func (t *timing) delay(now, awakeSince time.Duration) time.Duration {
	if now >= t.lateUntil {
		return t.roundTrip
	}
	return min(max(t.patience(), t.waited(now, awakeSince)), maxDelay)
}
