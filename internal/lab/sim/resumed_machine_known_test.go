//go:build knownissue

// Known issue: machine-restored-with-its-memory

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAResumedLeaderWithNoWitnessesForgetsNothing(t *testing.T) {
	untilOneIsCutOff := func() (s *story, leader, aware *server, heal func()) {
		s = newStory(t, calm(1, 3))
		leader, followers := s.cast(0)
		heal = s.network.isolate(followers[0])
		s.runFor(10 * time.Millisecond)
		return s, leader, followers[1], heal
	}
	_, twin, _, _ := untilOneIsCutOff()
	s, leader, aware, heal := untilOneIsCutOff()
	paid := s.payWithin(aware)
	s.expect("committed", paid)
	healAware := s.network.isolate(aware)
	s.runFor(5 * time.Millisecond)
	leader.resume(twin.takeOut())
	heal()
	for range 12 {
		s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(2 * time.Second)
	healAware()
	s.expect("committed", s.alice.await(&call.Status{ID: paid.(*domain.Payment).ID}))
	s.end()
}
