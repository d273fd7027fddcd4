package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// A censor loses some of the Raft messages that a replica sends.
type censor struct {
	replica.Network
	loses func(*raftpb.Message) bool
}

func (c censor) SendToReplica(to domain.ReplicaID, m peer.Message) {
	if envelope, ok := m.(*peer.Raft); !ok || !c.loses(envelope.Message) {
		c.Network.SendToReplica(to, m)
	}
}

func (s *server) censor(loses func(*raftpb.Message) bool) {
	s.post(func(n *node.Replica) { n.Raft.Network = censor{n.Raft.Network, loses} })
}

func ofType(kind raftpb.MessageType) func(*raftpb.Message) bool {
	return func(m *raftpb.Message) bool { return m.GetType() == kind }
}

// watchPayments pays at a door every 20 ms for a while. It returns the longest
// time in which none committed, and the sum of all such times that were over 200 ms.
func (s *story) watchPayments(door *server, length time.Duration) (longest, total time.Duration) {
	last := s.now
	mark := func() {
		gap := s.now - last
		last = s.now
		longest = max(longest, gap)
		if gap > 200*time.Millisecond {
			total += gap
		}
	}
	from, to := s.account(0, 0), s.account(0, 1)
	for end := s.now + length; s.now < end && s.failure == nil; s.runFor(20 * time.Millisecond) {
		from, to = to, from // so that neither runs out
		s.alice.send(door, s.transfer(s.alice, from, to), func(answer call.Answer) {
			if p, ok := answer.(*domain.Payment); ok && p.State == domain.Committed {
				mark()
			}
		})
	}
	mark()
	return longest, total
}

func TestPaymentsAreDecidedWhicheverReplicasAreDrained(t *testing.T) {
	t.Parallel()
	for set := range 1 << 3 {
		t.Run(fmt.Sprintf("%03b", set), func(t *testing.T) {
			s := newStory(t, calm(1, 3))
			for i, server := range s.servers {
				server.setDrained(set>>i&1 == 1)
			}
			if _, paused := s.watchPayments(s.servers[0], time.Second); paused > 0 {
				t.Errorf("draining stopped the shard for %v", paused)
			}
			leader, followers := s.cast(0)
			pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
			needing(pay, s.bob)
			pay.Terms.VoteTimeout = 100 * time.Millisecond
			s.expect("pending", s.once(s.alice, leader, pay))

			leader.kill()
			if _, paused := s.watchPayments(followers[0], 3*time.Second); paused > 1500*time.Millisecond {
				t.Errorf("the election stopped the shard for %v", paused)
			}
			s.expect("aborted", s.once(s.alice, followers[0], &call.Status{ID: pay.ID}))
		})
	}
}

func TestADrainedLeaderStaysUntilAnotherIsWilling(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	followers[0].setDrained(true)
	followers[1].setDrained(true)
	s.runFor(5 * time.Millisecond)
	leader.setDrained(true)
	if _, paused := s.watchPayments(leader, 2*time.Second); paused > 0 {
		t.Errorf("the shard stopped for %v", paused)
	}
	if !s.says(leader, "is drained") {
		t.Errorf("the leader does not say that it is drained: %+v", leader.status())
	}
	followers[1].setDrained(false)
	if successor := s.awaitSuccessor(200*time.Millisecond, leader); successor != followers[1] {
		t.Errorf("%v took over", successor)
	}
	s.end()
}

// In each case a follower says that it will take over, and never does.
func TestHandoversThatFailCostLittle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		harm           func(s *story, leader, target *server)
		longest, total time.Duration
	}{
		"it is never told": {func(_ *story, leader, _ *server) {
			leader.censor(ofType(raftpb.MsgTimeoutNow))
		}, 500 * time.Millisecond, 2 * time.Second},
		"it wins the votes and falls silent": {func(_ *story, _, target *server) {
			target.censor(func(m *raftpb.Message) bool {
				return ofType(raftpb.MsgApp)(m) || ofType(raftpb.MsgHeartbeat)(m) || ofType(raftpb.MsgPreVote)(m)
			})
		}, 1500 * time.Millisecond, 10 * time.Second}, // each of the two drained replicas tries four times
		"operators keep asking": {func(s *story, leader, _ *server) {
			leader.censor(ofType(raftpb.MsgTimeoutNow))
			s.repeat(10*time.Millisecond, func() {
				to := pick(s.world, s.servers...).id
				leader.post(func(n *node.Replica) { n.Raft.HandOver(domain.ReplicaID(to)) })
			})
		}, 500 * time.Millisecond, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, calm(1, 3))
			leader, followers := s.cast(0)
			followers[0].setDrained(true)
			s.runFor(time.Second)
			test.harm(s, leader, followers[1])
			leader.setDrained(true)
			longest, total := s.watchPayments(leader, 30*time.Second)
			t.Logf("the shard stopped for %v at most, and %v in all", longest, total)
			if total == 0 || longest > test.longest || total > test.total {
				t.Errorf("it should stop, but for no more than %v, and %v in all", test.longest, test.total)
			}
		})
	}
}

func TestALogThatStandsStillIsReported(t *testing.T) {
	t.Parallel()
	const problem = "has stood still"
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	s.runFor(3 * time.Second)
	if s.says(leader, problem) {
		t.Fatal("an idle log is reported")
	}

	// Heartbeats are answered, so the leader stays, but no entry is replicated.
	losing := true
	leader.censor(func(m *raftpb.Message) bool { return losing && m.GetType() == raftpb.MsgApp })
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	needing(pay, s.bob)
	s.expect("unknown", s.once(s.alice, leader, pay))
	s.runFor(time.Second)
	if !s.says(leader, problem) {
		t.Fatal("a call waits, and the leader reports nothing")
	}

	losing = false
	s.runFor(3 * time.Second)
	if s.says(leader, problem) || s.says(followers[0], problem) {
		t.Fatal("a log that moves is reported")
	}

	losing = true
	s.runFor(2500 * time.Millisecond)
	if !s.says(leader, problem) || !s.says(followers[0], problem) {
		t.Fatalf("a deadline is running, and the leader says %+v, and a follower %+v", leader.status(), followers[0].status())
	}
}
