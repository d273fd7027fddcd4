package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/syncmarker"
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
)

// WitnessConfig is what a machine's witness needs.
type WitnessConfig struct {
	FS  vfs.FS
	Dir string // which exists, and which the caller has locked
	// SyncMarker may share its file with one replica's.
	SyncMarker syncmarker.Marker
	// Withheld is as in witness.Config.
	Withheld func(domain.Duty) bool
	// Wake asks for WorkAsWitness to be called soon. It must not block.
	Wake func()
}

// OpenWitness reads the records of the shards that this machine witnesses. Call it once, before any packet is received or any replica works.
func (m *Machine) OpenWitness(cfg WitnessConfig) (err error) {
	m.Witness, err = witness.Open(witness.Config{Self: m.Self, Topology: m.Topology, FS: cfg.FS, Dir: cfg.Dir,
		SyncMarker: cfg.SyncMarker, Network: m.Mesh, Log: m.Log, Withheld: cfg.Withheld, Unborn: m.Mesh.SurelyUnborn, Version: m.Mesh.Version, Wake: cfg.Wake}, m.newRand())
	return err
}

// WorkAsWitness answers the replicas of the shards that this machine witnesses. It needs a goroutine of its
// own, so that a busy replica holds up no other shard. That goroutine closes the Witness, after an error too.
func (m *Machine) WorkAsWitness() error {
	m.Mesh.Witnessing.Start()
	defer m.Mesh.Witnessing.Stop()
	return m.Witness.Work()
}
