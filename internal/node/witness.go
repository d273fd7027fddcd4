package node

import (
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
)

func (n *Node) openWitness() (err error) {
	cfg := witness.Config{Self: n.Self, Topology: n.Topology, FS: n.store.FS, Dir: n.store.Dir,
		SyncMarker: n.SyncMarker, Network: n.Mesh, Log: n.Log, Wake: n.WakeWitness}
	n.Witness, err = witness.Open(cfg, n.Rand)
	return err
}

// WorkAsWitness answers the replicas of the shards that this server witnesses. It needs a goroutine of its
// own, so that a busy replica holds up no other shard. That goroutine closes the Witness, after an error too.
func (n *Node) WorkAsWitness() error {
	n.Mesh.Witnessing.Start()
	defer n.Mesh.Witnessing.Stop()
	return n.Witness.Work()
}
