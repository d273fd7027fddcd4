package clusterfile

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// RestoredSharding returns that of the point from which the cluster was restored. It may have grown since.
func (c *Config) RestoredSharding() domain.Sharding {
	sharding := c.Topology().Sharding()
	if c.Restore != nil && len(c.Restore.Gaps) >= sharding.Founded {
		sharding.Count = min(sharding.Count, len(c.Restore.Gaps))
	}
	return sharding
}
