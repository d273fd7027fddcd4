package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/node"
)

func TestALateLeaderHandsOverOnlyToAWillingReplicaThatWouldBeQuicker(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	first, followers := s.cast(0)
	slow, drained := followers[0], followers[1]
	drained.post(func(n *node.Replica) { n.Raft.SetDraining(true) })
	slow.slowness = 100 * time.Millisecond
	s.repeat(50*time.Millisecond, func() { s.alice.send(s.leaderOf(1), s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore) })
	s.runFor(3 * time.Second)

	s.delayPathsTo(first, 30*time.Millisecond)
	s.throughout(20*time.Second, "one follower is drained and the other's disk is slow, so the first leads", func() bool { return s.leaderOf(0) == first })
	drained.post(func(n *node.Replica) { n.Raft.SetDraining(false) })
	if successor := s.awaitSuccessor(time.Second, first); successor != drained {
		t.Fatalf("%v took over", successor)
	}
}

// A leader's one stalled sync lengthens its election timeout, and it syncs nothing more while it hands over.
func TestALeaderThatHasStalledSoonGivesUpAHandoverThatFails(t *testing.T) {
	t.Parallel()
	const stall = 2500 * time.Millisecond
	for name, harm := range map[string]func(s *story, leader, successor *server){
		"the successor died during the stall": func(s *story, _, successor *server) {
			s.after(200*time.Millisecond, successor.kill)
		},
		"the successor is never told": func(s *story, leader, _ *server) {
			leader.censor(ofType(raftpb.MsgTimeoutNow))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, calm(1, 3))
			leader, followers := s.cast(0)
			successor, other := followers[0], followers[1]
			other.setDrained(true)
			for _, f := range followers { // so that the leader outlasts its stall
				f.censor(ofType(raftpb.MsgPreVote))
			}
			s.runFor(time.Second)

			harm(s, leader, successor)
			leader.stalledTo = s.now + stall
			s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
			s.runFor(100 * time.Millisecond)
			leader.setDrained(true)
			other.stalledTo = s.now + stall
			s.runFor(stall)
			longest, _ := s.watchPayments(leader, 10*time.Second)
			t.Logf("the shard stopped for %v at most", longest)
			if longest > time.Second {
				t.Error("that is over a second")
			}
		})
	}
}

// The pause catches the leader and one follower in a sync, so both disks seem very slow, and the leader
// turns to the other follower. That one has just begun to campaign, and so ignores the order to, or it fails.
func TestAHandoverThatFailsAfterAPauseDoesNotStopTheShard(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*story, *server){
		"the successor misses its order": func(*story, *server) {},
		"the successor dies":             func(_ *story, successor *server) { successor.kill() },
		"the successor's disk stalls":    func(s *story, successor *server) { successor.stalledTo = s.now + time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			for phase := range time.Duration(4) {
				s := steadilySyncing(t, 3)
				s.oracle.termination.start(s.oracle)
				leader, followers := s.cast(0)
				successor, other := followers[0], followers[1]
				s.runFor(2*time.Second + phase*13*time.Millisecond)

				pay := s.small()
				needing(pay, s.bob)
				pay.Terms.VoteTimeout = 2 * time.Second
				s.expect("pending", s.once(s.alice, leader, pay))
				s.runFor(10 * time.Millisecond)
				leader.stalledTo = s.now + 80*time.Millisecond
				other.stalledTo = leader.stalledTo
				end := successor.status().LastIndex
				s.alice.send(leader, s.small(), ignore)
				s.within(50*time.Millisecond, "the successor has synced an entry", func() bool { return successor.status().LastIndex > end })
				s.runFor(10 * time.Millisecond)

				resume := all([]func(){successor.process.pause(false), other.process.pause(false), leader.process.pause(false)})
				s.runFor(10 * time.Second)
				resume()
				s.runFor(50 * time.Microsecond)
				befall(s, successor)
				s.runFor(decideWithin + time.Second)
			}
		})
	}
}
