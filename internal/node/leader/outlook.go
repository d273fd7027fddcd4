package leader

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// An outlook is what a leader finds of the shards while it makes one entry. It asks once, and not for each leg of each payment.
type outlook struct {
	backedUp bool       // some link's price is above 1
	stopped  bool       // some link is
	shards   []prospect // by shard
}

type prospect struct {
	known       bool
	shortOfRoom bool
	leader      domain.ReplicaID // 0 unless it has been heard from lately
}

// lookOut begins an entry's outlook.
func (l *Leader) lookOut() {
	o := outlook{shards: append(l.outlook.shards[:0], make([]prospect, len(l.links))...)}
	for to := range domain.ShardID(len(l.links)) {
		o.backedUp = o.backedUp || l.priceOfLink(to) > 1
		o.stopped = o.stopped || l.stopped(to)
	}
	l.outlook = o
}

func (l *Leader) prospect(shard domain.ShardID) prospect {
	p := &l.outlook.shards[shard]
	if !p.known {
		*p = prospect{known: true, shortOfRoom: l.Network.ShortOfRoom(shard)}
		if leader := l.Network.Leader(shard).Replica; leader != 0 && l.Network.ReplicaAlive(leader) {
			p.leader = leader
		}
	}
	return *p
}
