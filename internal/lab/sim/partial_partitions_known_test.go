//go:build knownissue

// Known issue: partial-partitions-of-five-drained

package sim

import "testing"

func TestDrainedShardsOfFiveDecideThroughPartialPartitions(t *testing.T) {
	s := newStory(t, calm(3, 5))
	s.oracle.termination.start(s.oracle)
	n := &nemesis{world: s.world}
	for _, server := range s.servers {
		server.setDrained(true)
	}
	for i := 0; i < 40 && s.failure == nil; i++ {
		for range 12 {
			s.payAcross()
		}
		s.runFor(lookEvery)
		heal := n.partialPartitions(nil)
		s.runFor(spellFor)
		heal()
		s.awaitRecovery()
	}
}
