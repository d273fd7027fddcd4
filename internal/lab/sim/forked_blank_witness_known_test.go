//go:build knownissue

// Known issue: resumed-leader-and-blank-witness-stop-a-shard

package sim

import "testing"

func TestAShardGoesOnThoughNobodyKnowsWhichSideWasConfirmed(t *testing.T) {
	s := splitTheWitnesses(t, 0)
	s.restartLeader()
	s.expectToGoOn()
}
