package wire

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func splitIn(t *domain.Topology, child uint32) (call.Request, *domain.Problem) {
	sharding := t.Sharding()
	switch {
	case child < uint32(sharding.Founded):
		return nil, domain.Refuse(domain.Malformed, "the cluster began with shard %d", child)
	case child >= uint32(t.ListedShards()):
		return nil, domain.Refuse(domain.Busy, "this server's cluster file does not list shard %d: see tollgate grow", child)
	case child > uint32(sharding.Count):
		return nil, domain.Refuse(domain.Busy, "shard %d must be born before shard %d", sharding.Count, child)
	}
	id := domain.ShardID(child)
	return &call.Split{OnShard: call.OnShard{To: sharding.ParentOf(id)}, Child: id}, nil
}
