package clusterfile

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// SameHost reports whether two servers are on one machine, as far as their addresses show.
func (c *Config) SameHost(a, b domain.MachineID) bool {
	return host(c.Server(a).Peer) == host(c.Server(b).Peer)
}
