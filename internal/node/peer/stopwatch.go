package peer

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A spell of work is remembered for twice as long as it took, up to maxRemembered.
const maxRemembered = 2 * time.Second

// A Stopwatch times the spells in which a replica or a witness reads no message, or a disk writes. The door's side
// tells the other machines, so they learn of a long one while it is still under way.
type Stopwatch struct {
	clock    domain.Clock
	mu       sync.Mutex
	underWay bool
	began    time.Duration
	counted  time.Duration // of all its spells, by the last lap
	total    time.Duration // of those that have ended
	// The last spell outlasts the longest, so that a steady series of them never seems to end.
	longest, last memory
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

// Stop ends it, and returns its length.
func (s *Stopwatch) Stop() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay = false
	now := s.clock.Now()
	took := now - s.began
	s.total += took
	s.last = memory{took, now + min(2*took, maxRemembered)}
	if took >= s.longest.at(now) {
		s.longest = s.last
	}
	return took
}

// read returns the longest of the recent spells and the one under way.
func (s *Stopwatch) read(now time.Duration) time.Duration {
	present := s.present(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(present, s.longest.at(now), s.last.at(now))
}

// present returns the length of the spell under way, or 0.
func (s *Stopwatch) present(now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.underWay {
		return 0
	}
	return now - s.began
}

// lap returns for how long it has run since the last lap.
func (s *Stopwatch) lap(now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.counted
	s.counted = s.total
	if s.underWay {
		s.counted += now - s.began
	}
	return s.counted - before
}
