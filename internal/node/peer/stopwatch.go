package peer

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A spell of work is remembered for twice as long as it took, up to maxRemembered.
const maxRemembered = 2 * time.Second

// A Stopwatch times the spells in which a replica or a witness reads no message. The door's side
// tells the other machines, so they learn of a long one while it is still under way.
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
