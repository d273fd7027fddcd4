package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/quorum"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// Beyond the budget of faults, a shard may go on without entries that it confirmed. To Raft, a true disk that then
// returns has only a tail that was never committed. This file keeps that disk as it is, and tells the leader.
//
// Invariant (durability): evidence of a loss is never overwritten, so each later leader is shown it too.

// committed returns the last entry of the log that this replica knows to be committed, or knew before a restart.
func (r *Replica) committed() domain.Position {
	known := r.applied
	if waiting := r.unapplied.entries; len(waiting) > 0 {
		known = store.PositionOf(waiting[len(waiting)-1])
	}
	saved := r.memory.Committed
	if saved.Index <= known.Index {
		return known
	}
	if term, err := r.Store.Log.Term(saved.Index); err != nil || term != saved.Term { // the log has been cut short since
		return known
	}
	return saved
}

func (r *Replica) summedCommitted() domain.SummedPosition {
	committed, _ := r.Store.Log.At(r.committed().Index)
	return committed
}

// keepTail copies the entries that the replica is about to drop, if there are any. A disk learns that an entry
// is committed only after it is confirmed, so beyond the budget this may be the last copy of a payment.
func (r *Replica) keepTail(from uint64) {
	if from > r.Store.Log.End().Index {
		return
	}
	path := r.Store.KeepTail(from)
	r.Log.Warn("dropping entries that are not known to have been committed", "from", from, "kept_in", path)
}

// isOtherHistory reports whether some landmarks cannot be of a log that has all that this replica knows to be committed.
func (r *Replica) isOtherHistory(theirs store.Landmarks) bool {
	log, committed := r.Store.Log, r.summedCommitted()
	differs := func(p domain.SummedPosition) bool {
		own, found := log.At(p.Index)
		return found && p.Index <= committed.Index && own != p
	}
	return slices.ContainsFunc(theirs, differs) || theirs.Contradict(committed) || slices.ContainsFunc(r.Store.State.Landmarks(), theirs.Contradict)
}

// keepUncompared copies the entries that a snapshot is about to replace, except those that its landmarks show it to have.
func (r *Replica) keepUncompared(theirs store.Landmarks) {
	log := r.Store.Log
	shared := log.Start().Index
	for _, p := range theirs {
		if own, _ := log.At(p.Index); own == p {
			shared = p.Index
		}
	}
	if shared < log.End().Index {
		r.Log.Info("a snapshot replaces the log", "kept_in", r.Store.KeepReplaced(shared+1))
	}
}

// object tells a leader that it lacks an entry which this replica knows to be committed.
// If an operator has made the terms leap, this disk's history is the abandoned one instead, and is set aside.
func (r *Replica) object(leader domain.ReplicaID, term uint64) {
	if term >= domain.TermLeap {
		setAside("this disk has applied entries that its shard has since gone on without")
	}
	committed := r.committed()
	if r.objectedIn != term {
		r.objectedIn = term
		r.Log.Error("the leader lacks an entry that was committed; keeping this log as it is", "leader", r.server(leader), "through", committed)
		r.memory.Replicated = domain.Position{} // that was of the other history, and would bar the true disks for ever
		r.stage(nil)
	}
	m := r.emptyMessage(leader)
	m.Term = &term
	m.Commit = &committed.Index
	r.send([]*raftpb.Message{m})
}

// isObjection tells one from Raft's own answers to heartbeats, which name no commit index.
func isObjection(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeatResp && m.GetCommit() != 0
}

func (r *Replica) hearObjection(from domain.ReplicaID, m *raftpb.Message) {
	if r.gate.Is(quorum.Leading, m.GetTerm()) {
		r.objector = from
	}
}

// ShownLoss says what has proved to this leader that its shard lacks confirmed entries. It is empty if nothing has.
func (r *Replica) ShownLoss() (proof string) {
	switch {
	case r.gate.LostFloor():
		return "its witnesses"
	case r.objector != 0:
		return fmt.Sprintf("the log of server %d", r.server(r.objector))
	}
	return ""
}

func (r *Replica) describeObjection(s *Status) {
	if r.objectedIn != 0 && r.objectedIn >= s.Term {
		s.HealthProblems = append(s.HealthProblems, "its disk has confirmed entries that its shard's leader lacks, and may be their only copy: "+
			"keep it, and bring the other true disks back, or see tollgate salvage --help")
	}
}
