package peer

import (
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Every packet carries the cluster's version, and its receiver takes note before it looks at the
// messages. A leader logs nothing below the version that its mesh has heard of. So a shard is
// raised before it applies anything that a raised machine sent it, and nothing is ever translated.

type versions struct {
	// Invariant: some shard has applied an entry of this version, or it is zero. It never falls.
	highest atomic.Uint32
}

// Version returns the highest version that any shard is known to have reached.
func (v *versions) Version() version.Number { return version.Number(v.highest.Load()) }

// Raise notes that a shard has reached a version.
func (v *versions) Raise(to version.Number) {
	for {
		old := v.highest.Load()
		if old >= uint32(to) || v.highest.CompareAndSwap(old, uint32(to)) {
			return
		}
	}
}

// Lacking returns the machines that are silent, or whose release does not have a version.
func (m *Mesh) Lacking(v version.Number) (machines []domain.MachineID) {
	for _, id := range m.topology.Machines() {
		if !m.Alive(id) || m.newestOf(id) != v {
			machines = append(machines, id)
		}
	}
	return machines
}

// newestOf returns the newest version that a machine's release last said it has, or zero if it has not been heard.
func (m *Mesh) newestOf(id domain.MachineID) version.Number {
	if id == m.self {
		return m.Release.Newest
	}
	return version.Number(m.path(id).newest.Load())
}
