//go:build knownissue

// Known issue: witnesses-lag-100-ms

package sim

import "testing"

func TestAShardWhoseDisksAllGoBackJustAfterAPaymentRefusesToRun(t *testing.T) {
	s := newStory(t, calm(2, 3))
	old := map[*server]backup{}
	forEach(s.replicasOf(0), func(r *server) { old[r] = r.backUp() })
	s.expect("committed", s.payWithin(s.leaderOf(0)))
	forEach(s.replicasOf(0), (*server).powerOff)
	forEach(s.replicasOf(0), func(r *server) { restoreWithMemory(r, old[r]) })
	s.staysLeaderless(0)
}
