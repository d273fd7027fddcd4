package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// Each Raft message comes in an envelope that names a life, incarnations and counts of syncs.
// These checks keep from Raft any message whose sender or receiver has since forgotten something.

// Life returns the life that the disk is of. It is never 0 while Raft runs.
func (r *Replica) Life() domain.LifeID { return r.memory.Life }

func (r *Replica) incarnation() *peer.Incarnation { return &r.memory.Known[r.rank(r.Self)] }

func (r *Replica) numberOf(id domain.ReplicaID) uint64 { return r.memory.Known[r.rank(id)].Number }

// mayLeaveOneUnasked reports whether a replica of this shard can rejoin without hearing from all the others.
func (r *Replica) mayLeaveOneUnasked() bool {
	return len(r.Witnesses) > 0 || len(r.Replicas)/2+1 < len(r.others)
}

// sharesLife reports whether a Raft message is of this replica's life. If not, it asks the others which is the present one.
func (r *Replica) sharesLife(m *peer.Raft) bool {
	if m.Life.Differs(r.memory.Life) {
		r.rejoining.askUntil = r.Clock.Now() + keepAskingFor
		return false
	}
	return true
}

// accept stops listening to a replica's earlier incarnations.
func (r *Replica) accept(id domain.ReplicaID, incarnation peer.Incarnation) {
	r.drain()
	r.gate.Forget(r.rank(id))
	r.memory.Known[r.rank(id)] = incarnation
	r.remember()
	r.others[id].question = nil
	r.stopSending(id)
	if r.raft != nil && r.raft.BasicStatus().RaftState == raft.StateLeader {
		// The library never lowers Match, and a heartbeat commits up to Match with
		// no check of the term. Taking the follower out and putting it back, here
		// only, starts it from nothing. In between, a majority of the rest is still
		// a majority of the whole.
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(id))})
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(id))})
	}
}

// current reports whether a Raft message is between the present incarnations.
func (r *Replica) current(from domain.ReplicaID, m *peer.Raft) bool {
	if r.raft == nil {
		return false
	}
	for i, id := range r.Replicas {
		if i < len(m.Known) && id != r.Self && m.Known[i].Number > r.numberOf(id) {
			r.accept(id, m.Known[i])
		}
	}
	if m.From > r.numberOf(from) { // it was vouched for while this replica was away
		r.accept(from, peer.Incarnation{Number: m.From})
	}
	switch mine := r.incarnation(); {
	case m.To > mine.Number:
		r.Log.Warn("another incarnation of this replica has been seen; rejoining", "number", m.To)
		r.drain()
		r.beginRejoining(m.To + 1)
		return false
	case m.To < mine.Number:
		r.Network.SendToReplica(from, &peer.Rejoin{Incarnation: *mine})
		return false
	case m.From < r.numberOf(from):
		// Mostly the message is merely late. Otherwise: the sender took its number from disks that never heard of the higher one;
		// it leads; this replica is behind its recovery point, so says nothing, and ignores it for ever.
		r.sendEnvelope(from)
		return false
	}
	return true
}

// sendEnvelope sends a message that promises nothing, so that its envelope tells another replica what this one knows of it.
func (r *Replica) sendEnvelope(to domain.ReplicaID) {
	r.send([]*raftpb.Message{r.emptyMessage(to)})
}

func (r *Replica) emptyMessage(to domain.ReplicaID) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(r.Self)), To: new(uint64(to)), Term: new(r.Store.Log.Head.Term)}
}

// unbroken reports whether neither end of a message is seen to have gone back in time. A machine that
// is restored with its memory has a sync marker that agrees with its old disk, so only its peers can tell.
func (r *Replica) unbroken(from domain.ReplicaID, m *peer.Raft) bool {
	heard, self := r.memory.Heard, r.rank(r.Self)
	switch {
	case len(m.Heard) != len(heard):
		return false
	case m.Heard[self] > r.writing.marked.Serial:
		r.drain()
		r.noteOldDisk(from, m.Heard[self])
		r.beginRejoining(r.incarnation().Number + 1)
		return false
	case m.Serial == 0: // it only stands in for a disk that may yet return, and has promised nothing
	case m.Serial < heard[r.rank(from)]: // or the message is merely late
		r.sendEnvelope(from)
		return false
	}
	for i, serial := range m.Heard {
		if i != self {
			heard[i] = max(heard[i], serial)
		}
	}
	heard[r.rank(from)] = max(heard[r.rank(from)], m.Serial)
	return true
}

// saveWhatWasHeard makes one more sync when a shard falls quiet. Otherwise: an entry is replicated; this replica
// restarts, long after; the other that had it comes back on an old disk, and nobody has the proof of that.
func (r *Replica) saveWhatWasHeard(now time.Duration) {
	w := &r.writing
	idle := w.marked.Number == r.Store.Log.NextRecord()
	if idle && r.commitIndex() > w.stagedCommit && now-w.markedAt >= saveHeardAfter+4*r.health(r.Self).Writing || r.hasJustRetired() {
		r.stage(nil)
	}
}

func (r *Replica) commitIndex() uint64 {
	if r.raft == nil {
		return 0
	}
	return r.raft.BasicStatus().GetCommit()
}

// noteOldDisk takes another replica's proof that this one once made more syncs than it remembers.
func (r *Replica) noteOldDisk(from domain.ReplicaID, heard uint64) {
	if !r.memory.Lost {
		r.Log.Warn("another replica has heard from a later state of this disk", "from", from)
	}
	r.memory.Lost = true
	r.memory.Serial = heard
	r.Store.Log.Serial = max(r.Store.Log.Serial, heard)
}
