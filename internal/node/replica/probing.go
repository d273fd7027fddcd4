package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// admitProbe reports whether Raft may be shown an answer to a heartbeat. While Raft does not know where a follower's log
// ends, it meets each such answer with a probe, which is a full append. That helps only if the follower has had the time to answer the last, and its disk too.
//
// Invariant (termination): a leader makes at most one such probe for a follower in each round trip.
// Otherwise: a follower's disk hangs for minutes; it then answers thousands of heartbeats; the leader builds gigabytes of appends.
func (r *Replica) admitProbe(from domain.ReplicaID, answer *peer.Raft) bool {
	o, status := r.others[from], r.raft.BasicStatus()
	switch {
	case status.RaftState != raft.StateLeader || answer.Message.GetTerm() != status.GetTerm():
	case r.progress(from).State != tracker.StateProbe:
	case answer.YourUptime <= o.probeAt || answer.Owes:
		return false
	default:
		o.probeAt = r.uptime()
	}
	return true
}
