package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// An operator can make a shard give up part of its history, by accepting a loss or by restoring it again. A disk that was
// thought lost may still come back. Raft assumes that what a replica has applied is in every later leader's log, and acknowledges it unread.

// agrees reports whether a message fits what this replica has applied. If it does not, and an operator has
// made the terms leap, then this disk's history is the abandoned one: the replica stops, and its next start sets the folder aside.
//
// Invariant (durability): a replica acknowledges no index at which it has another entry than the leader's.
func (r *Replica) agrees(m *raftpb.Message) bool {
	if !r.contradicted(m) || m.GetTerm() < r.raft.BasicStatus().GetTerm() { // a deposed leader may well differ
		return true
	}
	if m.GetTerm() >= domain.TermLeap {
		setAside("this disk has applied entries that its shard has since gone on without")
	}
	return false
}

// setAside stops the replica as damage would, so that its next start keeps the folder's contents apart, and catches up.
func setAside(why string) { panic(rows.Failure{Err: fmt.Errorf("%w: %s", rows.ErrCorrupt, why)}) }

func (r *Replica) contradicted(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgSnap:
		at := m.GetSnapshot().GetMetadata()
		return r.appliedAnother(at.GetIndex(), at.GetTerm())
	case raftpb.MsgApp:
		for _, e := range m.Entries {
			if r.appliedAnother(e.GetIndex(), e.GetTerm()) {
				return true
			}
		}
		return r.appliedAnother(m.GetIndex(), m.GetLogTerm())
	}
	return false
}

// appliedAnother reports whether the entry that was applied at an index is known to be of another term.
func (r *Replica) appliedAnother(index, term uint64) bool {
	if index > r.applied.Index {
		return false
	}
	if own, err := r.Store.Log.Term(index); err == nil {
		return own != term
	}
	return term > r.Store.Log.Start().Term
}
