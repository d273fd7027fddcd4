package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// Raft does not wait for the disk. Its changes are staged in the log's memory, which is its storage, so it is told
// at once that they are stored. A leader thus applies what a quorum has synced, even if its own copy is late.
// Only votes and acknowledgements promise something about this disk, so they alone wait, even those to this replica itself.
// journal/asynchronous-writes.md lists what must be durable before each step.

// writing is what waits for the log's writes.
type writing struct {
	// Invariant (durability): marked is on the disk, and the sync marker names it. No message names a later serial.
	marked   store.Record
	markedAt time.Duration
	// Invariant (durability): a promise is kept here until its record has been marked. Each of
	// the two records that are not has at most one vote and one acknowledgement for each replica.
	promises []promise
	released []*raftpb.Message // scratch space
	// stagedCommit is what the commit index was when the rejoin.Memory was last staged.
	stagedCommit uint64
}

// A promise is a vote or an acknowledgement, and the number of the record that makes it true.
type promise struct {
	*raftpb.Message
	record uint64
}

// stage gives the log the rejoin.Memory and any entries, for its next write.
func (r *Replica) stage(entries []*raftpb.Entry) {
	log := r.Store.Log
	if r.Network.Version() >= version.Fourth {
		r.memory.Committed = r.committed()
		if r.hasJustRetired() {
			r.memory.Retired = r.ledTerm
		}
	}
	log.Rejoin = r.memory.Encode()
	if len(entries) > 0 {
		r.keepTail(entries[0].GetIndex())
	}
	log.Stage(entries)
	r.writing.stagedCommit = r.commitIndex()
}

// stageChanges takes the term, the vote, the entries and the snapshot that Raft wants stored.
func (r *Replica) stageChanges(ready *raft.Ready, status raft.BasicStatus) {
	log := r.Store.Log
	newVote := status.GetTerm() != log.Head.Term || status.GetVote() != log.Vote
	log.Head.Term = status.GetTerm()
	log.Vote = status.GetVote()
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.applyAll()
		r.remember()
		r.installSnapshot()
	}
	if newVote || len(ready.Entries) > 0 {
		r.noteOwnTerm(status)
		r.stage(ready.Entries)
		log.BeginWrite()
	}
}

// respond takes the messages that Raft would have sent once its changes were stored.
func (r *Replica) respond(responses []*raftpb.Message) {
	for i, m := range responses {
		switch kind := m.GetType(); {
		case kind == raftpb.MsgStorageAppendResp || kind == raftpb.MsgStorageApplyResp:
			_ = r.raft.Step(m) // it never refuses these
		case kind == raftpb.MsgPreVoteResp || m.GetReject():
			r.deliver(responses[i : i+1])
		default:
			r.hold(m)
		}
	}
}

// hold keeps a promise, in place of any that it makes needless.
func (r *Replica) hold(m *raftpb.Message) {
	w, p := &r.writing, promise{m, r.Store.Log.NextRecord()}
	if o := r.others[domain.ReplicaID(m.GetTo())]; o != nil && m.GetType() == raftpb.MsgVoteResp {
		addRound(m, o.campaign)
	}
	i := slices.IndexFunc(w.promises, func(old promise) bool {
		return old.record == p.record && old.GetTo() == m.GetTo() && old.GetType() == m.GetType()
	})
	switch {
	case i < 0:
		w.promises = append(w.promises, p)
	case m.GetTerm() > w.promises[i].GetTerm() || m.GetIndex() >= w.promises[i].GetIndex():
		w.promises[i] = p
	}
}

// owes reports whether a promise to a replica waits for the disk.
func (r *Replica) owes(to domain.ReplicaID) bool {
	return slices.ContainsFunc(r.writing.promises, func(p promise) bool { return p.GetTo() == uint64(to) })
}

// HasWritten reports whether Work is due because a write has ended.
func (r *Replica) HasWritten() bool { return r.Store.Log.Synced() != r.writing.marked }

// followWrites keeps the promises whose write has ended, and begins the next write.
func (r *Replica) followWrites() {
	w, log := &r.writing, r.Store.Log
	if synced := log.Synced(); synced != w.marked {
		r.writeSyncMarker(synced.Serial)
		w.marked = synced
		w.markedAt = r.Clock.Now()
	}
	kept := 0
	w.released = w.released[:0]
	for ; kept < len(w.promises) && w.promises[kept].record <= w.marked.Number; kept++ {
		w.released = append(w.released, w.promises[kept].Message)
	}
	w.promises = slices.Delete(w.promises, 0, kept)
	r.deliver(w.released)
	log.BeginWrite()
}

// deliver sends Raft's responses without delay, and counts those that are to this replica.
func (r *Replica) deliver(responses []*raftpb.Message) {
	for i, m := range responses {
		if to := domain.ReplicaID(m.GetTo()); to == r.Self {
			r.countOwn(m)
		} else {
			r.endorse(m) // first, since it has further to go
			r.send(responses[i : i+1])
			r.Network.HurryToReplica(to)
		}
	}
}

// The rest makes Raft wait for the disk. That is for rare events: a change of incarnation, a fork, a snapshot.

// remember returns when the rejoin.Memory, and all that was staged before it, is on the disk and in the sync marker.
func (r *Replica) remember() {
	r.stage(nil)
	r.awaitWrites()
}

func (r *Replica) awaitWrites() {
	for log := r.Store.Log; r.writing.marked.Number < log.NextRecord() || len(r.writing.promises) > 0; {
		log.Sync()
		r.followWrites()
	}
}

// drain leaves Raft nothing unsynced or unsent. So an answer covers all that this
// replica knows, and no message made for an old incarnation is addressed to the new.
func (r *Replica) drain() {
	r.awaitWrites()
	for r.raft != nil && r.raft.HasReady() {
		r.step()
		r.awaitWrites()
	}
}
