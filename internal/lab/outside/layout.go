//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"
)

// A layout says which servers there are and what they hold, as the cluster file does.
type layout struct {
	holders, onlyDoors []uint32
	replicas           map[uint32][]uint32 // by shard
	witnesses          map[uint32][]uint32 // by shard, unless they are just the next shard's servers
}

// readLayout takes up the cluster file, in either of the forms of docs/cluster.md.
func (c *cluster) readLayout() {
	c.reading.Lock()
	defer c.reading.Unlock()
	var file struct {
		Machines []struct {
			ID       uint32
			DoorOnly bool `yaml:"door_only"`
			Removed  bool
		}
		Replicas  []struct{ Shard, Machine uint32 }
		Servers   []struct{ ID, Shard uint32 }
		Witnesses map[uint32][]uint32
		Moves     []struct{ Shard, From, To uint32 } `yaml:"witness_moves"`
	}
	text, err := os.ReadFile(filepath.Join(c.dir, "cluster.yaml"))
	must(err)
	must(yaml.Unmarshal(text, &file))
	l := &layout{replicas: map[uint32][]uint32{}, witnesses: file.Witnesses}
	for _, m := range file.Machines {
		if m.DoorOnly {
			l.onlyDoors = append(l.onlyDoors, m.ID)
		} else if !m.Removed {
			l.holders = append(l.holders, m.ID)
		}
	}
	for _, r := range file.Replicas {
		l.replicas[r.Shard] = append(l.replicas[r.Shard], r.Machine)
	}
	for _, s := range file.Servers {
		l.holders, l.replicas[s.Shard] = append(l.holders, s.ID), append(l.replicas[s.Shard], s.ID)
	}
	for _, m := range file.Moves {
		if i := slices.Index(l.witnesses[m.Shard], m.From); i >= 0 {
			l.witnesses[m.Shard][i] = m.To
		}
	}
	c.layout.Store(l)
}

func (c *cluster) shards() int { return len(c.layout.Load().replicas) }

// holders returns the servers that are not only doors.
func (c *cluster) holders() []uint32 { return slices.Clone(c.layout.Load().holders) }
func (c *cluster) servers() []uint32 { return append(c.holders(), c.layout.Load().onlyDoors...) }

// ofShard returns the servers that have a shard's replicas.
func (c *cluster) ofShard(shard uint32) []uint32 {
	return slices.Clone(c.layout.Load().replicas[shard])
}

// shardOf returns the first shard that a server holds, or else the first of all. Until the layout changes, all that it holds are on the same servers.
func (c *cluster) shardOf(n uint32) uint32 {
	for shard := range uint32(c.shards()) {
		if slices.Contains(c.ofShard(shard), n) {
			return shard
		}
	}
	return 0
}

// doors returns the addresses that are meant for a terminal, or for an operator.
func (c *cluster) doors(who terminal) (all []string) {
	servers := c.holders()
	if who.Member != 0 && c.onlyDoors > 0 {
		servers = c.layout.Load().onlyDoors
	}
	for _, n := range servers {
		all = append(all, door(n))
	}
	return all
}
