//go:build knownissue

// Known issue: partial-partitions-of-five-drained

package sim

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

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

// partialPartitions cuts some of the paths of a minority of every shard, one way or both. The majorities still reach each other.
func (n *nemesis) partialPartitions(*server) func() {
	var heal []func()
	share := pick(n.world, 0.2, 0.5, 0.8)
	for shard := range domain.ShardID(n.shards) {
		replicas := n.replicasOf(shard)
		minority := only(n.soleVictim(pick(n.world, n.leaderOf(shard), pick(n.world, replicas...))))
		if n.replicas >= 5 {
			minority = append(minority, pick(n.world, replicas...))
		}
		for _, s := range slices.Compact(minority) {
			for _, other := range except(n.servers, s) {
				if n.chance(share) {
					n.note("%v is cut from %v", s, other)
					heal = append(heal, pick(n.world, n.network.partition, n.network.partition, n.network.partitionOneWay,
						func(these, those []*server) func() { return n.network.partitionOneWay(those, these) })(only(s), only(other)))
				}
			}
		}
	}
	return all(heal)
}
