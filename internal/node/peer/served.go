package peer

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Served, between releases that have version 4, says that the sending machine has known a shard to serve since it booted. With Asks, it asks whether the receiver has.
type Served struct {
	Shard domain.ShardID
	Asks  bool
}

func (m *Served) Fields(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	c.Bool(&m.Asks)
}

// ReadsServed reports whether a machine may be sent a Served. One that has just gone back to an earlier release hangs up on it, and dials again.
func (m *Mesh) ReadsServed(id domain.MachineID) bool {
	return m.Version() >= version.Fourth || m.Alive(id) && min(m.Release.Newest, m.newestOf(id)) >= version.Fourth
}

// KeepsNoNotes reports whether a machine is known to run a release from before Served.
func (m *Mesh) KeepsNoNotes(id domain.MachineID) bool {
	newest := m.newestOf(id)
	return m.Version() < version.Fourth && newest != 0 && newest < version.Fourth
}
