package clusterfile

import (
	"cmp"
	"fmt"
	"maps"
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

// Grown returns the file with unborn shards added, up to a count. Each is on the group of servers that has fewest replicas.
// It uses fewer groups if more would weaken the cluster, as Spread does, and at worst puts each where its parent is.
func (c *Config) Grown(shards int) (*Config, error) {
	switch {
	case shards < c.Shards():
		return nil, fmt.Errorf("the cluster file lists %d shards already, and shards cannot be merged", c.Shards())
	case shards > domain.Buckets:
		return nil, fmt.Errorf("a cluster has at most %d shards", domain.Buckets)
	case shards == c.Shards():
		return c, nil
	}
	t, size, least := c.Topology(), len(c.MachinesOf(0)), 1
	if len(c.Witnesses)+len(c.WitnessMoves) > 0 {
		least = 2
	}
	holders := c.staying(nil)
	for count := min(len(holders)/size, shards); count >= least; count-- {
		groups := c.groups(t, holders, count, size)
		next := c.with(shards, func(next *Config, _ domain.ShardID) (replicas, witnesses Machines) { return next.emptiest(groups) })
		if next.Check() == nil && next.weakerThan(c) == "" {
			return next, nil
		}
	}
	listed := domain.Sharding{Founded: c.founded(), Count: c.Shards()}
	next := c.with(shards, func(_ *Config, child domain.ShardID) (replicas, witnesses Machines) {
		return t.MachinesOf(listed.Forebear(child)), t.Witnesses(listed.Forebear(child))
	})
	return next, next.Check()
}

func (c *Config) with(shards int, place func(next *Config, child domain.ShardID) (replicas, witnesses Machines)) *Config {
	next := c.clone()
	next.Witnesses = maps.Clone(c.Witnesses)
	next.Founded = c.founded()
	next.Unborn += shards - c.Shards()
	for child := domain.ShardID(c.Shards()); int(child) < shards; child++ {
		replicas, witnesses := place(next, child)
		for _, machine := range replicas {
			next.Replicas = append(next.Replicas, Replica{ID: domain.ReplicaID(len(next.Replicas) + 1), Shard: child, Machine: machine})
		}
		next.witness(child, witnesses)
	}
	return next
}

// emptiest returns the group with fewest replicas, and another to witness it.
func (c *Config) emptiest(groups []Machines) (group, witnesses Machines) {
	loads := make([]int, len(groups))
	for i, group := range groups {
		loads[i] = len(where(c.Replicas, func(r Replica) bool { return slices.Contains(group, r.Machine) }))
	}
	i := slices.Index(loads, slices.Min(loads))
	return groups[i], c.firstApart(slices.Concat(groups[i+1:], groups[:i]), groups[i])
}

// Refound fits a new cluster's file to its backup, whose cluster was founded with so many shards, or 0 if it never grew.
// If the file follows one that grew after the backup, the later shards are left out. If it is from before a growth, it is given those.
func (c *Config) Refound(founded, shards int) {
	if grown, err := c.Grown(shards); err == nil && founded != 0 { // or else it will not fit the backup
		*c = *grown
	}
	if c.Founded != 0 {
		c.Replicas = where(c.Replicas, func(r Replica) bool { return int(r.Shard) < shards })
		c.WitnessMoves = where(c.WitnessMoves, func(m WitnessMove) bool { return int(m.Shard) < shards })
		c.Witnesses = maps.Clone(c.Witnesses)
		maps.DeleteFunc(c.Witnesses, func(shard domain.ShardID, _ Machines) bool { return int(shard) >= shards })
	}
	c.Founded = founded
	c.Unborn = 0
}

// GapsOfKin returns the Gaps of every shard that shared a bucket, when this cluster was restored, with a shard of another sharding.
func (c *Config) GapsOfKin(shard domain.ShardID, theirs domain.Sharding) (gaps domain.Gaps) {
	if c.Restore == nil {
		return nil
	}
	ours := domain.Sharding{Founded: theirs.Founded, Count: len(c.Restore.Gaps)}
	for own := range domain.ShardID(ours.Count) {
		if theirs.Forebear(own) == shard || ours.Forebear(shard) == own {
			gaps = gaps.With(c.Gaps(own)...)
		}
	}
	return gaps
}
