package node

import (
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
)

// A StandIn takes a replica's place on a machine, in a simulation that has a model for its log and disk.
type StandIn struct{ replica *Replica }

// StandIn has a replica's messages kept for Take. It calls wake when there are some.
func (m *Machine) StandIn(id domain.ReplicaID, wake func()) StandIn {
	n := &Replica{ReplicaConfig: ReplicaConfig{ID: id, Wake: wake}, Machine: m, Port: m.Mesh.NewPort(id), ShardID: m.Topology.ShardOf(id)}
	n.recovery.Store(&recovery{activated: true, admitsAll: true})
	m.join(n)
	return StandIn{n}
}

// Port returns its way to other machines.
func (s StandIn) Port() *peer.Port { return s.replica.Port }

// Presence returns where terminals listen, for its leader.
func (s StandIn) Presence() *presence.Table { return &s.replica.Machine.presence }

// Lead tells every machine that it leads.
func (s StandIn) Lead(term uint64) {
	s.replica.leading.Store(true)
	s.replica.Port.Lead(term)
}

// Take returns what has come. It is good until the next call.
func (s StandIn) Take() []peer.Delivery { return s.replica.inbox.take() }
