package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/quorum"
)

// This file puts a quorum.Gate in front of Raft.
//
// Invariant (durability): Raft is shown a vote or an acknowledgement only when the gate has passed it.

// alignGate gives the gate the role that Raft has just taken. No message may be received in between.
func (r *Replica) alignGate(status raft.BasicStatus, sent []*raftpb.Message) {
	role, term := quorum.Following, status.GetTerm()
	switch {
	case status.RaftState == raft.StateLeader:
		role = quorum.Leading
	case status.RaftState == raft.StateCandidate:
		role = quorum.Campaigning
	case status.RaftState == raft.StatePreCandidate:
		role = quorum.Trying
		term++
	case status.Lead == raft.None:
		role = quorum.Waiting
	}
	triesAgain := slices.ContainsFunc(sent, func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgPreVote })
	if triesAgain || !r.gate.Is(role, term) {
		r.gate.Become(role, term, r.Clock.Now())
		r.objector = 0
		if role == quorum.Leading {
			r.readiness.electedAt = r.Clock.Now()
		}
	}
}

func (r *Replica) tickGate() {
	r.gate.Offers = r.makesOffers()
	r.gate.Tick(tick)
	r.passVotes()
	r.passAcknowledgements()
}

// stepThroughGate shows Raft a message, or as much of it as the gate passes.
func (r *Replica) stepThroughGate(from domain.ReplicaID, envelope *peer.Raft) {
	m, rank := envelope.Message, r.rank(from)
	status := r.raft.BasicStatus()
	leads := r.gate.Is(quorum.Leading, m.GetTerm())
	switch kind := m.GetType(); {
	case m.GetReject():
		r.stepRaft(m)
	case kind == raftpb.MsgPreVoteResp && status.RaftState == raft.StatePreCandidate:
		r.countVote(quorum.Trying, rank, envelope)
	case kind == raftpb.MsgVoteResp && status.RaftState == raft.StateCandidate:
		// A request leaves before this disk has the term. Otherwise: this replica restarts without
		// its last entries; it campaigns in the same term; a vote for the longer log elects the shorter.
		if round := takeRound(m); round == r.gate.Round() {
			r.countVote(quorum.Campaigning, rank, envelope)
		}
	case kind == raftpb.MsgAppResp && leads:
		r.countAcknowledgement(rank, m)
	case kind == raftpb.MsgAppResp && m.GetTerm() == status.GetTerm(): // it cannot be of anything that this replica has sent
	case kind == raftpb.MsgHeartbeatResp:
		if readsIn(m) > r.readiness.reads { // this machine has been resumed from a snapshot since, and Raft would panic
			m.Context = nil
		}
		r.stepRaft(m)
	default:
		r.stepRaft(m)
	}
}

// countStandingBy takes the gate's part of an answer to a heartbeat.
func (r *Replica) countStandingBy(from domain.ReplicaID, answer *peer.Raft) {
	if round := takeRound(answer.Message); r.gate.Is(quorum.Leading, answer.Message.GetTerm()) {
		r.gate.StandsBy(r.rank(from), round, answer.Synced)
	}
}

// countOwn takes this replica's vote for itself, or its acknowledgement of its own entries.
func (r *Replica) countOwn(m *raftpb.Message) {
	self, term := r.rank(r.Self), m.GetTerm()
	switch kind := m.GetType(); {
	case kind == raftpb.MsgAppResp && r.gate.Is(quorum.Leading, term):
		r.countAcknowledgement(self, m)
	case kind == raftpb.MsgPreVoteResp && r.gate.Is(quorum.Trying, term), kind == raftpb.MsgVoteResp && r.gate.Is(quorum.Campaigning, term):
		r.gate.Vote(self, r.ownBallot())
		r.passVotes()
	}
}

func (r *Replica) countAcknowledgement(rank int, m *raftpb.Message) {
	r.gate.Acknowledge(rank, m.GetIndex())
	index, _ := r.gate.Pass(rank)
	m.Index = &index
	r.stepRaft(m) // even if it adds nothing, since it may end a probe
	r.passAcknowledgements()
}

func (r *Replica) stepRaft(m *raftpb.Message) {
	_ = r.raft.Step(m) // an error means that it ignored the message
	r.noteForElections(m)
}

// answerFrom makes a message as another replica would have sent it.
func (r *Replica) answerFrom(rank int, kind raftpb.MessageType, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: kind.Enum(), From: new(uint64(r.Replicas[rank])), To: new(uint64(r.Self)), Term: &term}
}

func (r *Replica) countVote(role quorum.Role, rank int, envelope *peer.Raft) {
	if !r.gate.Is(role, envelope.Message.GetTerm()) {
		return
	}
	ballot := r.ballot(envelope)
	if slices.Contains(ballot.Lacked, envelope.End) {
		r.showFork(rank, envelope.End.Index)
	}
	r.gate.Vote(rank, ballot)
	r.passVotes()
}

func (r *Replica) passVotes() {
	kind, term := raftpb.MsgVoteResp, r.raft.BasicStatus().GetTerm()
	switch {
	case !r.gate.Won():
		return
	case r.gate.Is(quorum.Trying, term+1):
		kind = raftpb.MsgPreVoteResp
		term++
	case !r.gate.Is(quorum.Campaigning, term):
		return
	}
	for _, rank := range r.gate.Voters() {
		r.stepRaft(r.answerFrom(rank, kind, term))
	}
}

func (r *Replica) passAcknowledgements() {
	term := r.raft.BasicStatus().GetTerm()
	if !r.gate.Is(quorum.Leading, term) {
		return
	}
	for rank := range r.Replicas {
		if index, more := r.gate.Pass(rank); more {
			m := r.answerFrom(rank, raftpb.MsgAppResp, term)
			m.Index = &index
			r.stepRaft(m)
		}
	}
}

const roundSize = 8

// addRound puts a gate's round at the end of a message's context. The answer brings it back.
func addRound(m *raftpb.Message, round uint64) {
	m.Context = binary.BigEndian.AppendUint64(slices.Clip(m.Context), round)
}

// readsIn returns Raft's own context, which counts the reads of the term that a heartbeat confirms.
func readsIn(m *raftpb.Message) uint64 {
	if len(m.Context) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(m.Context)
}

// takeRound undoes addRound. It returns 0 for a message that has none.
func takeRound(answer *raftpb.Message) (round uint64) {
	if at := len(answer.Context) - roundSize; at >= 0 {
		round = binary.BigEndian.Uint64(answer.Context[at:])
		answer.Context = answer.Context[:at]
	}
	return round
}
