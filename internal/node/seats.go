package node

import (
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A shard's log records its seats, in an entry called a consent. A replica counts on
// the witnesses of its cluster file or of its log, whichever are later. journal/consents.md has the reasons.

// seating is what a replica knows of its shard's seats.
type seating struct {
	filed   domain.Seats // as the cluster file has them
	edition uint64       // of the topology, when it had those
	// counted has the witnesses that Raft counts on, and no replicas. They never go back.
	counted domain.Seats
}

// followSeats comes before each round of Raft's work.
func (n *Replica) followSeats() {
	s, topology := &n.seating, n.Machine.Topology
	if edition := topology.Edition(); s.filed.Replicas == nil || s.edition != edition {
		s.edition = edition
		s.filed = topology.Seats(n.ShardID)
		n.countOn(s.filed)
	}
	if logged := n.Shard.Consented(); n.countOn(logged) {
		n.Log.Warn("the shard's log has later witnesses than the cluster file, so it counts on those", "witnesses", logged.WitnessMachines())
	}
	if n.leader != nil {
		n.leader.Consent(s.filed)
	}
}

// countOn takes up some seats' witnesses, and reports true, if they are later than the present ones.
func (n *Replica) countOn(seats domain.Seats) bool {
	witnesses := domain.Seats{Witnesses: seats.Witnesses}
	if !witnesses.Supersedes(n.seating.counted) {
		return false
	}
	n.seating.counted = witnesses
	n.Raft.MoveWitnesses(witnesses.WitnessMachines())
	return true
}
