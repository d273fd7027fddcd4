package peer

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Every packet acknowledges those that have come the other way. So a sender learns within a few round
// trips that something is late, and need not wait for a silence that is long enough to be sure of.
const (
	// A packet with messages is acknowledged at the first Tick after ackAfter, if no other has carried that.
	ackAfter = 10 * time.Millisecond
	// Such a packet is late after leastPatience, which allows for that Tick, and two usual round trips.
	leastPatience = 50 * time.Millisecond
	// Dark is the Lateness of a server that has not answered by a second path either.
	Dark = 2
	// maxDelay bounds what one path counts for in a server's Fitness.
	maxDelay = time.Second
)

// A receipt is what this server has to acknowledge on a path.
type receipt struct {
	got     uint64     // the number of the last packet that was taken in
	earlier bootCursor // as in a Header
	// Since the last packet left, some have come, the first of them at firstAt.
	some    bool
	firstAt time.Duration
	dueAt   time.Duration // when to acknowledge them unprompted, or 0
}

func (r *receipt) note(number uint64, hasMessages bool, now time.Duration) {
	r.got = number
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
	h.Got = r.got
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
	// waiting is set while a packet with messages is unacknowledged. The oldest left at waitingSince.
	waiting        bool
	waitingSince   time.Duration
	lateUntil      time.Duration // it has lately been late, one way or the other
	foundLateUntil time.Duration // this end has lately found it late
	got            uint64        // the last packet that the other end has acknowledged
	answersUntil   time.Duration // that has lately changed
}

func (t *timing) patience() time.Duration { return leastPatience + 2*t.roundTrip }

// observe bounds each sample, so that patience follows a slower network, but not one dark spell.
func (t *timing) observe(roundTrip time.Duration) {
	t.lastRoundTrip = max(roundTrip, 0)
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

// Lateness says how many times over, at the last Tick, a server had used up the time that it has
// to acknowledge messages. It is 0 if nothing is late, or nothing has been sent.
func (m *Mesh) Lateness(id domain.ServerID) int { return int(m.path(id).lateness.Load()) }

// findDarkReplicas has a leader tell every server which of its replicas are dark. It hears from them more often than
// any other does. If most are late, the fault is more likely its own.
func (m *Mesh) findDarkReplicas() {
	var dark uint32
	late := 0
	for i, id := range m.replicas {
		if m.Lateness(id) >= Dark {
			dark |= 1 << i
		}
		if m.Lateness(id) > 0 {
			late++
		}
	}
	if 2*late >= len(m.replicas) || m.leads.Load() == 0 {
		dark = 0
	}
	before := m.path(m.self).darkReplicas.Swap(dark)
	if dark&^before != 0 {
		m.tellAll()
	}
}

// saidToBeDark reports whether a server's leader says that it is dark.
func (m *Mesh) saidToBeDark(id domain.ServerID) bool {
	shard := m.topology.ShardOfServer(id)
	leader := m.Leader(shard).Server
	if leader == 0 {
		return false
	}
	dark := m.path(leader).darkReplicas.Load()
	return dark != 0 && dark&(1<<slices.Index(m.topology.Replicas(shard), id)) != 0 && m.Alive(leader)
}
