package peer

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A round of work is remembered for twice as long as it took, up to maxRemembered.
const maxRemembered = 2 * time.Second

// rounds times the replica's side, which reads no message until its round of work is over. The door's
// side tells the other servers, so they learn of a slow sync while it is still under way.
type rounds struct {
	mu       sync.Mutex
	underWay bool
	began    time.Duration
	// longest is the longest round that is remembered, which it is until forgetAt.
	longest, forgetAt time.Duration
}

// BeginRound says that the replica's side has begun a round of work.
func (m *Mesh) BeginRound() {
	r := &m.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	r.underWay = true
	r.began = m.clock.Now()
}

// EndRound says that it is over.
func (m *Mesh) EndRound() {
	r := &m.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	r.underWay = false
	now := m.clock.Now()
	if took := now - r.began; took >= r.longest || now >= r.forgetAt {
		r.longest = took
		r.forgetAt = now + min(2*took, maxRemembered)
	}
}

// busy returns the longest of the recent rounds and the one under way.
func (r *rounds) busy(now time.Duration) (busy time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now < r.forgetAt {
		busy = r.longest
	}
	if r.underWay {
		busy = max(busy, now-r.began)
	}
	return busy
}

// Slowness returns how long a replica may now take to answer this one: a round trip, and a round of its work.
// It follows a change at once, which Fitness must not. alive is false if the server has not been heard lately.
func (m *Mesh) Slowness(id domain.ServerID) (slowness time.Duration, alive bool) {
	p, now := m.path(id), m.clock.Now()
	if id == m.self {
		return m.rounds.busy(now), true
	}
	p.sending.Lock()
	defer p.sending.Unlock()
	return max(p.lastRoundTrip, p.waited(now, 0)) + time.Duration(p.busyMillis.Load())*time.Millisecond, counts(&p.alive, now)
}
