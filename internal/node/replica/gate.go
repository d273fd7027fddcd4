package replica

import (
	"encoding/binary"
	"slices"
	"time"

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
		if role == quorum.Leading {
			r.readiness.electedAt = r.Clock.Now()
		}
	}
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
		r.countVote(quorum.Campaigning, rank, envelope)
	case kind == raftpb.MsgAppResp && leads:
		r.gate.Acknowledge(rank, m.GetIndex(), r.Clock.Now())
		index, _ := r.gate.Pass(rank)
		m.Index = &index
		r.stepRaft(m) // even if it adds nothing, since it may end a probe
		r.passAcknowledgements()
	case kind == raftpb.MsgAppResp && m.GetTerm() == status.GetTerm(): // it cannot be of anything that this replica has sent
	case kind == raftpb.MsgHeartbeatResp:
		if round := takeRound(m); leads {
			r.gate.StandsBy(rank, round)
		}
		if readsIn(m) > r.readiness.reads { // this machine has been resumed from a snapshot since, and Raft would panic
			m.Context = nil
		}
		r.stepRaft(m)
	default:
		r.stepRaft(m)
	}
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
	var fork domain.Position
	// The voter took the longer log of a term for one that has all of its own.
	if envelope.End.Term >= r.Store.Log.End().Term && r.forksAt(envelope.End) {
		fork = envelope.End.Position
	}
	r.gate.Vote(rank, fork)
	r.passVotes()
}

func (r *Replica) passVotes() {
	kind, term := raftpb.MsgVoteResp, r.raft.BasicStatus().GetTerm()
	switch {
	case !r.gate.Won():
		return
	case r.gate.Is(quorum.Trying, term+1) && !r.yielding():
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

// addRound puts the gate's round at the end of a heartbeat's context, which the answer brings back.
func (r *Replica) addRound(heartbeat *raftpb.Message) {
	if reads := readsIn(heartbeat); reads > 0 {
		r.readiness.reads = reads
	}
	heartbeat.Context = binary.BigEndian.AppendUint64(slices.Clip(heartbeat.Context), r.gate.Round())
}

// readsIn returns Raft's own context, which counts the reads of the term that a heartbeat confirms.
func readsIn(m *raftpb.Message) uint64 {
	if len(m.Context) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(m.Context)
}

// takeRound undoes addRound. It returns 0 for an answer to no heartbeat.
func takeRound(answer *raftpb.Message) (round uint64) {
	if at := len(answer.Context) - roundSize; at >= 0 {
		round = binary.BigEndian.Uint64(answer.Context[at:])
		answer.Context = answer.Context[:at]
	}
	return round
}

// checkQuorum is called once in each of a leader's timeouts, and makes Raft's next tick depose it unless a quorum has answered.
func (r *Replica) checkQuorum() {
	r.runOutTimeout()
	if len(r.Witnesses) > 0 && !r.gate.CheckQuorum() {
		r.Log.Warn("no quorum answers; stepping down", "witnesses", r.Witnesses)
		r.raft.Tick() // it counts a bare majority, and forgets who answered; so its next count finds nobody
		if r.raft.BasicStatus().RaftState == raft.StateLeader {
			r.runOutTimeout()
		}
	}
}

// quorumSlowness returns how long the quickest quorum of the living may now take to answer.
// If too few live for one, it is that of their quickest majority.
func (r *Replica) quorumSlowness() time.Duration {
	majority := r.quickestMajority(r.slowness)
	if len(r.Witnesses) == 0 || majority == 0 {
		return majority
	}
	full, enoughReplicas := quickest(len(r.Replicas)/2+2, r.Replicas, r.slowness)
	witnesses, enoughWitnesses := quickest(len(r.Witnesses)/2+1, r.Witnesses, r.witnessSlowness)
	if enoughWitnesses && (!enoughReplicas || witnesses < full) {
		return max(majority, witnesses)
	}
	return max(majority, full)
}
