package peer

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// An idClock counts on, by the monotonic clock, from the highest time that this server has heard. Every packet
// carries it. So a call never reaches a leader before the time that its door handed out does.
type idClock struct{ last atomic.Pointer[reading] }

type reading struct {
	time domain.IDTime
	at   time.Duration
}

// read rounds down. Otherwise servers would push each other ahead with every packet.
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

// IDTime returns the id clock, or 0 if this server has yet to hear of it.
func (m *Mesh) IDTime() domain.IDTime { return m.idClock.read(m.clock.Now()) }

// RaiseIDTime moves the id clock on to a time, unless it is there already.
func (m *Mesh) RaiseIDTime(to domain.IDTime) { m.idClock.raise(to, m.clock.Now()) }
