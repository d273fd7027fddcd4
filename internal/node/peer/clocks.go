package peer

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// Between a replica, and the machine of another of its shard's voters.
type (
	// ClockQuery asks for the machine's clocks.
	ClockQuery struct{ Sent domain.Uptime }
	// ClockAnswer has them, as of some moment after the query was sent.
	ClockAnswer struct {
		ClockQuery
		Uptime domain.Uptime
		Wall   domain.WallTime
	}
)

func (m *ClockQuery) Fields(c *codec.Coder) { m.Sent.Fields(c) }

func (m *ClockAnswer) Fields(c *codec.Coder) {
	m.ClockQuery.Fields(c)
	m.Uptime.Fields(c)
	codec.Int(c, &m.Wall)
}

// TellsClocks reports whether a machine can read a ClockQuery. Until an upgrade is finished, it may go back to a release that cannot.
// A young replica learns the cluster's version only by applying its log, just before it needs the answers. So it goes by the machine's release.
func (m *Mesh) TellsClocks(id domain.MachineID) bool {
	known := m.Version()
	if known == 0 {
		known = min(m.Release.Newest, version.Number(m.path(id).newest.Load()))
	}
	return known >= version.Fourth
}
