package peer

import (
	"cmp"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// termLasts is how long a shard's highest term rules out lower ones once its leader no longer claims it.
// A deposed leader has stepped down by then, so a lower term is that of disks that were put back.
const termLasts = 5 * time.Second

// A Leader is a replica and the term in which it leads.
type Leader struct {
	Replica domain.ReplicaID
	Term    uint64
}

// Leader returns who last claimed to lead a shard. Replica is 0 if nobody does.
func (m *Mesh) Leader(shard domain.ShardID) Leader {
	return *cmp.Or(m.leaders.at(int(shard)).Load(), nobody)
}

var nobody = new(Leader)

// noteLeader takes a replica's word that it leads in a term or, with 0, that it does not.
func (m *Mesh) noteLeader(id domain.ReplicaID, term uint64, now time.Duration) (isNew bool) {
	shard := m.topology.ShardOf(id)
	known, claimed := m.leaders.at(int(shard)), m.claimed.at(int(shard))
	known.CompareAndSwap(nil, nobody)
	for {
		old := known.Load()
		var next Leader
		switch {
		case id == old.Replica && term == old.Term:
			claimed.Store(int64(now))
			return false
		case term > old.Term, term != 0 && term == old.Term && old.Replica == 0,
			term != 0 && now-time.Duration(claimed.Load()) > termLasts:
			claimed.Store(int64(now))
			next = Leader{id, term}
		case term == 0 && old.Replica == id:
			next = Leader{0, old.Term}
		default:
			return false
		}
		if known.CompareAndSwap(old, &Leader{next.Replica, next.Term}) {
			return next.Replica != 0
		}
	}
}

// LeadsAny reports whether a machine is known to lead some shard that has been born.
func (m *Mesh) LeadsAny(id domain.MachineID) bool {
	for _, replica := range m.topology.ReplicasOn(id) {
		if shard := m.topology.ShardOf(replica); m.Leader(shard).Replica == replica && m.topology.Born(shard) {
			return true
		}
	}
	return false
}
