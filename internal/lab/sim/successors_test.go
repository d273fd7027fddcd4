package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
)

func TestALateLeaderHandsOverOnlyToAWillingReplicaThatWouldBeQuicker(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	first, followers := s.cast(0)
	slow, drained := followers[0], followers[1]
	drained.post(func(n *node.Node) { n.Replica.SetDraining(true) })
	slow.slowness = 100 * time.Millisecond
	s.repeat(50*time.Millisecond, func() { s.alice.send(s.leaderOf(1), s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore) })
	s.runFor(3 * time.Second)

	s.delayPathsTo(first, 30*time.Millisecond)
	s.throughout(20*time.Second, "one follower is drained and the other's disk is slow, so the first leads", func() bool { return s.leaderOf(0) == first })
	drained.post(func(n *node.Node) { n.Replica.SetDraining(false) })
	if successor := s.awaitSuccessor(time.Second, first); successor != drained {
		t.Fatalf("%v took over", successor)
	}
}
