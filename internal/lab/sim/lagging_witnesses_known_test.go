//go:build knownissue

// Known issue: witnesses-lag-100-ms

package sim

import "testing"

func TestAShardWhoseDisksAllGoBackWhileItsWitnessesAreAwayRefusesToRun(t *testing.T) {
	s := newStory(t, calm(2, 3))
	heal := s.network.isolate(s.witnessesOf(0)...)
	s.payAndGoBack()
	heal()
	s.staysLeaderless(0)
}
