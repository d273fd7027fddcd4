package clusterfile

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func (c *Config) founded() int { return cmp.Or(c.Founded, c.Shards()) }

// grewFrom reports whether the shards of an earlier file, whose replicas this one begins with, are as they were founded.
func (c *Config) grewFrom(earlier *Config) bool {
	had := domain.ShardID(earlier.Shards())
	for shard := range had {
		if !slices.Equal(c.Witnesses[shard], earlier.Witnesses[shard]) {
			return false
		}
	}
	widened := slices.ContainsFunc(c.Replicas[len(earlier.Replicas):], func(r Replica) bool { return r.Shard < had })
	return !widened && c.founded() == earlier.founded() && c.Shards()-c.Unborn >= earlier.Shards()-earlier.Unborn
}
