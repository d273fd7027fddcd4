package node

import (
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// uptime gives each resumption a boot of its own, since the clock has lost time.
func (m *Machine) uptime() domain.Uptime {
	if m.Uptime == nil {
		return domain.Uptime{}
	}
	now := m.Uptime()
	now.Boot += m.resumptions.Load() << 48
	return now
}

func (m *Machine) tellClocks(to domain.ReplicaID, query *peer.ClockQuery) {
	m.Mesh.SendToReplica(to, &peer.ClockAnswer{ClockQuery: *query, Uptime: m.uptime(), Wall: m.Clock.Wall()})
	m.Mesh.HurryToReplica(to)
}

// askClocks keeps the readings fresh for a replica that leads, or soon may.
func (n *Replica) askClocks() {
	if n.Raft.Follows() {
		return
	}
	topology, leads := n.Machine.Topology, n.leader != nil
	n.clocks.Ask(topology.MachinesOf(n.ShardID), leads)
	n.clocks.Ask(topology.Witnesses(n.ShardID), leads)
	n.clocks.AskBystanders(topology, n.ShardID, leads)
}

func (n *Replica) witnessesWall() (least, most domain.WallTime, agreed bool) {
	return n.clocks.AgreedWall(n.Machine.Topology.Witnesses(n.ShardID))
}
