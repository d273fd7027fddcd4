package peer

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// behindBit is the one bit of ReplicaReport.DarkReplicas that stands for no other replica. From version 3, it says that this one is not up to date.
const behindBit = 1 << 31

// abreastFor is how long a replica's word holds. One that hangs cannot take it back.
const abreastFor = 2 * time.Second

// SayAbreast is given whether the replica is up to date. Its machine's reports then say when it is not.
func (p *Port) SayAbreast(upToDate bool) {
	if upToDate {
		p.abreastUntil.Store(int64(p.clock.Now() + abreastFor))
	} else {
		p.abreastUntil.CompareAndSwap(0, -1)
	}
}

func (p *Port) isBehind(now time.Duration) bool {
	until := time.Duration(p.abreastUntil.Load())
	return until != 0 && now > until && p.Version() >= version.Third
}

// Abreast reports whether a replica runs, has a leader, and does not say that it is behind its shard.
func (m *Mesh) Abreast(id domain.ReplicaID) bool {
	r, leader := m.reportOf(id), m.Leader(m.topology.ShardOf(id)).Replica
	return r != nil && r.DarkReplicas&behindBit == 0 && m.ReplicaAlive(id) && leader != 0 && m.ReplicaAlive(leader)
}
