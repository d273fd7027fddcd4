package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// Raft takes two entries with the same term and index for one. But a leader that is resumed from a snapshot of its memory
// still leads, and makes other entries under indexes that it has used. That is a fork. So every message names
// its positions with their sums, and this file compares them before Raft sees it.
//
// Invariant (durability): Raft is shown no append, commit index or acknowledgement that rests on another entry than this log's. countVote sees to votes.

// withSums completes an envelope. It reports false if the log has lost the entries of an append since Raft made it.
func (r *Replica) withSums(envelope *peer.Raft) bool {
	m, log := envelope.Message, r.Store.Log
	envelope.End = log.SummedEnd()
	envelope.Stand = r.memory.Stand
	envelope.Intact = r.intact()
	switch m.GetType() {
	case raftpb.MsgApp:
		for _, p := range appended(m) {
			sum, found := log.SumOf(p)
			if !found {
				return false
			}
			envelope.Sums = append(envelope.Sums, sum)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		envelope.At, _ = log.At(m.GetIndex())
	case raftpb.MsgHeartbeat:
		envelope.At, _ = log.At(m.GetCommit())
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		envelope.At = r.summedCommitted()
	case raftpb.MsgSnap:
		view := r.snapshots.sending[domain.ReplicaID(m.GetTo())].view
		envelope.At = domain.SummedPosition{Position: view.Applied, Sum: view.Sum}
		envelope.Landmarks = r.Store.State.Landmarks()
	}
	return true
}

// appended returns the position that an append follows, and then those of its entries.
func appended(m *raftpb.Message) []domain.Position {
	positions := append(make([]domain.Position, 0, 1+len(m.Entries)), domain.Position{Term: m.GetLogTerm(), Index: m.GetIndex()})
	for _, e := range m.Entries {
		positions = append(positions, store.PositionOf(e))
	}
	return positions
}

// sumsAgree reports whether Raft may be shown a message. It may make the replica rejoin, or stop it.
func (r *Replica) sumsAgree(from domain.ReplicaID, envelope *peer.Raft) bool {
	m, log, term := envelope.Message, r.Store.Log, r.raft.BasicStatus().GetTerm()
	if r.provesResumption(envelope, term) {
		r.Log.Error("this replica made an entry that it does not remember: its machine has been resumed from a snapshot", "shown_by", from, "its_end", envelope.End)
		r.startOver()
		return false
	}
	if r.isOverruled(envelope) {
		r.Log.Error("another replica has committed the other side of a fork: a leader has been resumed from a snapshot", "shown_by", from, "entry", envelope.At)
		r.giveUpSide(envelope.At.Term)
		return false
	}
	if m.GetTerm() < term { // Raft only tells the sender so
		return true
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		return r.appendFits(from, envelope)
	case raftpb.MsgSnap:
		return r.fitsLeader(from, m, envelope.At)
	case raftpb.MsgHeartbeat:
		return r.fitsLeader(from, m, envelope.At, envelope.End) && r.hasWhatItAcknowledged(envelope)
	case raftpb.MsgHeartbeatResp:
		if r.forksAt(envelope.At) && envelope.At.Term == envelope.End.Term && r.gate.HasMostFloors() {
			r.rejoining.HearFork(from, envelope.End.Position)
		}
	case raftpb.MsgAppResp: // the library acknowledges an index that it has committed without comparing anything
		return m.GetReject() || m.GetTerm() > term || envelope.At.Index == m.GetIndex() && log.Has(envelope.At)
	}
	return true
}

// forksAt reports whether this log has another entry with the same term and index, or expects one.
func (r *Replica) forksAt(p domain.SummedPosition) bool {
	sum, found := r.Store.Log.SumOf(p.Position)
	return found && sum != p.Sum
}

// madeFork reports whether another log's end forks from entries that this replica made, perhaps before a restart.
// Otherwise: a resumed leader makes the longest log, and restarts; the others vote for nobody else, and it cannot count their votes.
func (r *Replica) madeFork(end domain.SummedPosition) bool {
	return end.Term == r.memory.Led && end.Term == r.Store.Log.End().Term && r.forksAt(end)
}

// showFork sends another replica this log's entry at an index, since the shorter of two logs cannot see that they fork.
func (r *Replica) showFork(rank int, index uint64) {
	m := r.emptyMessage(r.Replicas[rank])
	m.Index = &index
	r.send([]*raftpb.Message{m})
}

// appendFits compares an append with the log, and keeps the sums of its entries until Raft stages them.
func (r *Replica) appendFits(from domain.ReplicaID, envelope *peer.Raft) bool {
	positions := appended(envelope.Message)
	if len(positions) != len(envelope.Sums) {
		return false
	}
	summed := make([]domain.SummedPosition, len(positions))
	for i, p := range positions {
		summed[i] = domain.SummedPosition{Position: p, Sum: envelope.Sums[i]}
	}
	if !r.fitsLeader(from, envelope.Message, summed...) {
		return false
	}
	for _, p := range summed[1:] {
		r.Store.Log.Expect(p)
	}
	return true
}

// fitsLeader reports whether the log forks at none of the positions in a leader's message.
func (r *Replica) fitsLeader(leader domain.ReplicaID, m *raftpb.Message, positions ...domain.SummedPosition) bool {
	log := r.Store.Log
	mayHaveOwnUnsaved := m.GetTerm() != log.Head.Term && log.Vote == uint64(r.Self) // and those have no sums yet
	if !mayHaveOwnUnsaved && !slices.ContainsFunc(positions, r.forksAt) {
		return true
	}
	r.step() // Raft may have refused or replaced an entry that is expected
	log.ExpectNothing()
	fork := slices.IndexFunc(positions, r.forksAt)
	switch {
	case fork < 0:
		return true
	case positions[fork].Term < m.GetTerm() && positions[fork].Index <= r.committed().Index:
		r.object(leader, m.GetTerm())
		return false
	case positions[fork].Term < m.GetTerm() && len(r.Witnesses) > 0: // they have confirmed none of this side
		r.Log.Error("a leader that was resumed from a snapshot made two entries with one index, and the shard has gone on with the other", "entry", positions[fork].Position)
		r.giveUpSide(positions[fork].Term)
		return false
	case positions[fork].Term < m.GetTerm():
		setAside("a leader that was resumed from a snapshot of its memory made two entries with one index, and the shard has gone on with the other")
	}
	r.Log.Error("the leader has made two entries with one index: its machine has been resumed from a snapshot", "leader", leader, "entry", positions[fork].Position)
	// Any message of a higher term makes Raft take that term. The envelope then shows the leader what it has forgotten.
	_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: m.From, To: m.To, Term: new(m.GetTerm() + 1)})
	r.drain()
	r.sendEnvelope(leader)
	return false
}

// hasWhatItAcknowledged checks a heartbeat's commit index, which is never beyond what its leader has had acknowledged by this incarnation.
func (r *Replica) hasWhatItAcknowledged(heartbeat *peer.Raft) bool {
	log, commit := r.Store.Log, heartbeat.Message.GetCommit()
	if commit <= log.End().Index && log.Has(heartbeat.At) {
		return true
	}
	r.Log.Error("this replica acknowledged an entry that it does not have: its machine has been resumed from a snapshot", "index", commit)
	r.startOver()
	return false
}

// noteOwnTerm comes before a leader's entries are staged or sent.
func (r *Replica) noteOwnTerm(status raft.BasicStatus) {
	if status.RaftState == raft.StateLeader {
		r.ledTerm = status.GetTerm()
		r.ledIn = r.ledTerm
		r.memory.Led = r.ledTerm
	}
}
