package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestAnIdleFollowersQuestionSharesAPacketWithItsAnswerToAHeartbeat(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.runFor(3 * time.Second)
	overheard := func(kind raftpb.MessageType) (*int, func(*server, []byte)) {
		return overhear(s, func(m *peer.Raft) bool { return m.Message.GetType() == kind }), s.network.tap
	}
	questions, countQuestions := overheard(raftpb.MsgReadIndex)
	answers, countAnswers := overheard(raftpb.MsgHeartbeatResp)
	alone := 0
	s.network.tap = func(to *server, packet []byte) {
		asked, answered := *questions, *answers
		countQuestions(to, packet)
		countAnswers(to, packet)
		if *questions > asked && *answers == answered {
			alone++
		}
	}
	s.runFor(5 * time.Second)
	if *questions < 80 || alone > *questions/10 {
		t.Errorf("of %d questions, %d had a packet to themselves", *questions, alone)
	}
}

func TestIdleFollowersAskADeadLeaderAsSoonAsItsHeartbeatIsOverdue(t *testing.T) {
	t.Parallel()
	for i := range time.Duration(10) {
		s := newStory(t, calm(1, 3))
		s.runFor(2*time.Second + i*20*time.Millisecond)
		leader := s.leaderOf(0)
		leader.powerOff()
		askers := map[uint64]bool{}
		overhear(s, func(m *peer.Raft) bool {
			if kind := m.Message.GetType(); kind == raftpb.MsgReadIndex || kind == raftpb.MsgPreVote || kind == raftpb.MsgPreVoteResp {
				askers[m.Message.GetFrom()] = true
			}
			return false
		})
		s.within(130*time.Millisecond, "both followers have asked, or have begun an election", func() bool { return len(askers) == 2 })
	}
}
