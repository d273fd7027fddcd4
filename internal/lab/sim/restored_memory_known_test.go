//go:build knownissue

// Known issue: machine-restored-with-its-memory

package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

// A and B commit while C is cut off. B goes back with its sync marker, and meets only C, which has not heard from it since.
func TestAMachineThatWentBackWithItsMemoryAndMeetsNoWitnessForgetsNothing(t *testing.T) {
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	old := b.backUp()
	heal := s.network.isolate(c)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, a, pay))
	heal()
	heal = s.network.isolate(a)
	restoreWithMemory(b, old)
	s.runFor(5 * time.Second)
	heal()
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
}
