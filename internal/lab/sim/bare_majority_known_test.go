//go:build knownissue

// Known issue: majority-needs-its-witnesses

package sim

import (
	"testing"
	"time"
)

func TestAMajorityGoesOnWithoutItsWitnesses(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.leaderOf(0).kill()
	for _, witness := range s.witnessesOf(0) {
		witness.kill()
	}
	s.within(5*time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
}

func TestAMajorityGoesOnBesideTwoBlankWitnesses(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	witnesses := s.witnessesOf(0)
	s.leaderOf(0).kill()
	witnesses[0].kill()
	s.restartOn(witnesses[1], nil)
	s.restartOn(witnesses[2], nil)
	s.within(5*time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
}
