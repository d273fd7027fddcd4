package peer

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// SetShortOfRoom sets whether this server's packets say that its disk is nearly full.
func (m *Mesh) SetShortOfRoom(short bool) { m.path(m.self).shortOfRoom.Store(short) }

// ShortOfRoom reports whether a shard should take no new payments: it could not keep a majority without
// a replica whose disk is nearly full. A replica stops when its disk is full, so it is no worse than one that is down.
func (m *Mesh) ShortOfRoom(shard domain.ShardID) bool {
	replicas := m.topology.Replicas(shard)
	short := func(id domain.ServerID) bool { return m.path(id).shortOfRoom.Load() }
	if !slices.ContainsFunc(replicas, short) {
		return false
	}
	roomy := 0
	for _, id := range replicas {
		if !short(id) && (id == m.self || m.Alive(id)) {
			roomy++
		}
	}
	return roomy <= len(replicas)/2
}
