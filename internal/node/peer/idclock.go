package peer

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// An idClock counts on, by the monotonic clock, from the highest time that this machine has heard. Every packet
// carries it. So a call never reaches a leader before the time that its door handed out does.
type idClock struct {
	last atomic.Pointer[reading]
	// current is set once it has been raised by a leader, or by a machine whose own is current. Until
	// then it has only what disks remember, which lacks the time since, and may even be below the floor.
	current atomic.Bool
	// missed is how many milliseconds it has gained over broken paths, since it last gained any over a whole one.
	missed atomic.Int64
}

// leastMissed is more than the clocks of successive leaders should differ by.
const leastMissed = 250 * time.Millisecond

type reading struct {
	time domain.IDTime
	at   time.Duration
}

// read rounds down. Otherwise machines would push each other ahead with every packet.
func (r *reading) read(now time.Duration) domain.IDTime {
	if r == nil {
		return 0
	}
	return r.time.Add(max(now-r.at, 0))
}

func (c *idClock) read(now time.Duration) domain.IDTime { return c.last.Load().read(now) }

func (c *idClock) raise(to domain.IDTime, now time.Duration) {
	for last := c.last.Load(); to > last.read(now); last = c.last.Load() {
		c.last.CompareAndSwap(last, &reading{to, now})
	}
}

// hear takes a packet's time, and reports whether this machine has missed some. A step of the wall clocks is a gain too, but it
// comes over paths that are whole. Gains add up, since the packets of the missed time may still be queued.
func (c *idClock) hear(heard domain.IDTime, now time.Duration, broken bool) (missedTime bool) {
	own := c.read(now)
	if heard <= own {
		return false
	}
	c.raise(heard, now)
	counts := broken && c.current.Load()
	if counts && c.missed.Add(int64(heard-own)) < leastMissed.Milliseconds() {
		return false
	}
	c.missed.Store(0)
	return counts
}

// IDTime returns the id clock, or 0 if this machine has yet to hear of it.
func (m *Mesh) IDTime() domain.IDTime { return m.idClock.read(m.clock.Now()) }

// phase returns a time that all machines read alike, to about a millisecond and their distance, and that may jump ahead.
// They tick and ping at its round numbers. So pings come together, and an idle machine is seldom woken.
func (m *Mesh) phase(now time.Duration) time.Duration {
	last := m.idClock.last.Load()
	if last == nil {
		return now
	}
	const wraps = 3_600_000 // milliseconds, so that the generation's bits do not overflow it
	return time.Duration(last.time%wraps)*time.Millisecond + now - last.at
}

// UntilTick returns how long to wait for the next Tick, if they are a period apart.
func (m *Mesh) UntilTick(period time.Duration) time.Duration {
	return untilRound(m.phase(m.clock.Now()), period)
}

// UntilRound returns how long a replica should wait for periodic work. It is the same moment for all on a machine,
// so their heartbeats and marks share packets. It differs between machines, so a shard's replicas do not act in step.
func (m *Mesh) UntilRound(period time.Duration) time.Duration {
	return untilRound(m.clock.Now()+time.Duration(m.boot), period)
}

// untilRound returns from a half to one and a half periods, so that a caller that is a little early repeats nothing.
func untilRound(now, period time.Duration) time.Duration {
	return period + period/2 - (now+period/2)%period
}

// IDTimeIsCurrent reports whether IDTime, if it is called afterwards, is more than what disks remember.
func (m *Mesh) IDTimeIsCurrent() bool { return m.idClock.current.Load() }

// RecallIDTime moves the id clock on to a time that it once showed, unless it is there already.
func (m *Mesh) RecallIDTime(to domain.IDTime) { m.idClock.raise(to, m.clock.Now()) }

// RaiseIDTime does the same with a leader's word on the present.
func (m *Mesh) RaiseIDTime(to domain.IDTime) {
	m.RecallIDTime(to)
	if !m.IDTimeIsCurrent() {
		m.idClock.current.Store(true)
		m.tellAll()
	}
}
