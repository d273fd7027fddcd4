package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/domain"
)

// No answer waits for a follower to apply an entry. So it lets them gather until
// its next tick: after the first, the rest find the processor's caches warm. But
// it acknowledges nothing while it applies, so that must take only about a millisecond.
const maxUnapplied = 32 << 10

// unapplied are replicated entries, which follow the last one applied.
type unapplied struct {
	entries []*raftpb.Entry
	bytes   int
}

// apply takes replicated entries. Only a follower puts them off.
func (r *Replica) apply(entries []*raftpb.Entry, status raft.BasicStatus) {
	u := &r.unapplied
	for _, e := range entries {
		u.entries, u.bytes = append(u.entries, e), u.bytes+len(e.Data)
		if r.leading == 0 && status.RaftState == raft.StateLeader && e.GetTerm() == status.GetTerm() {
			r.applyAll()
			r.leading = status.GetTerm()
			r.Log.Info("leading", "term", r.leading)
			r.Machine.Lead(r.leading)
		}
	}
	if status.RaftState != raft.StateFollower || u.bytes >= maxUnapplied {
		r.applyAll()
	}
}

func (r *Replica) applyAll() {
	u := &r.unapplied
	for _, e := range u.entries {
		at := domain.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if r.Observe != nil {
			r.Observe(at, e.Data)
		}
		if len(e.Data) > 0 {
			r.Machine.Apply(e.Data)
		}
		r.applied = at
	}
	clear(u.entries)
	*u = unapplied{entries: u.entries[:0]}
}
