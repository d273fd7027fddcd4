package peer

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// A spell of work is remembered for twice as long as it took, up to maxRemembered.
	maxRemembered = 2 * time.Second
	// A sync is remembered until the next, or for syncRemembered. Otherwise: a slow shard loses its
	// leader; so nobody syncs; so all seem quick, and hold an election that is too hasty for their disks.
	syncRemembered = 15 * time.Second
)

// A Stopwatch times the spells in which the replica's side reads no message. The door's side
// tells the other servers, so they learn of a long one while it is still under way.
type Stopwatch struct {
	clock    domain.Clock
	mu       sync.Mutex
	underWay bool
	began    time.Duration
	longest  memory
}

// A memory is a length of time that counts until some moment.
type memory struct{ took, until time.Duration }

func (m memory) at(now time.Duration) time.Duration {
	if now < m.until {
		return m.took
	}
	return 0
}

// Start begins a spell.
func (s *Stopwatch) Start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay = true
	s.began = s.clock.Now()
}

// Stop ends it.
func (s *Stopwatch) Stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay = false
	now := s.clock.Now()
	if took := now - s.began; took >= s.longest.at(now) {
		s.longest = memory{took, now + min(2*took, maxRemembered)}
	}
}

// read returns the longest of the recent spells and the one under way.
func (s *Stopwatch) read(now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay {
		return max(s.longest.at(now), now-s.began)
	}
	return s.longest.at(now)
}

// busy returns how long this server's replica may take over its next round of work.
func (m *Mesh) busy(now time.Duration) time.Duration {
	lastSync := memory{time.Duration(m.lastSync.Load()), time.Duration(m.syncedAt.Load()) + syncRemembered}
	return max(m.Working.read(now), lastSync.at(now))
}

// Slowness returns how long a replica may now take to answer this one: a round trip, and a round of its work.
// It follows a change at once, which Fitness must not. alive is false unless the server has lately acknowledged something new, as
// one does however slow the path. Otherwise: a leader hears its followers, and most do not hear it; the longer it waits, the slower
// they seem; so its timeout never runs out, and those that do hear it vote for nobody else.
func (m *Mesh) Slowness(id domain.ServerID) (slowness time.Duration, alive bool) {
	p, now := m.path(id), m.clock.Now()
	if id == m.self {
		return m.busy(now), true
	}
	return p.slowness(p.busyMillis.Load(), now)
}

// WitnessSlowness is Slowness for another server's witness.
func (m *Mesh) WitnessSlowness(id domain.ServerID) (slowness time.Duration, alive bool) {
	p := m.path(id)
	return p.slowness(p.witnessing.Load(), m.clock.Now())
}

func (p *path) slowness(workMillis uint32, now time.Duration) (slowness time.Duration, alive bool) {
	p.sending.Lock()
	defer p.sending.Unlock()
	return max(p.lastRoundTrip, p.waited(now, 0)) + time.Duration(workMillis)*time.Millisecond, now < p.answersUntil
}

// RoundTrip is Slowness without the round of work.
func (m *Mesh) RoundTrip(id domain.ServerID) time.Duration {
	p, now := m.path(id), m.clock.Now()
	p.sending.Lock()
	defer p.sending.Unlock()
	return max(p.lastRoundTrip, p.waited(now, 0))
}

// Round is Slowness without the round trip.
func (m *Mesh) Round(id domain.ServerID) (round time.Duration, alive bool) {
	if id == m.self {
		return m.busy(m.clock.Now()), true
	}
	return time.Duration(m.path(id).busyMillis.Load()) * time.Millisecond, m.Alive(id)
}

// ApplyTime returns how long a server says that it has lately been applying entries without a break, or 0 if it is silent.
func (m *Mesh) ApplyTime(id domain.ServerID) time.Duration {
	if !m.Alive(id) {
		return 0
	}
	return time.Duration(m.path(id).applyMillis.Load()) * time.Millisecond
}
