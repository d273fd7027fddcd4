package clusterfile

import (
	"errors"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A written file may have the short form, which is the first release's: each entry of `servers` is a machine and
// a replica with one number and one folder. A shard for which it names no witnesses has the next shard's servers.
type written struct {
	Config `yaml:",inline"`
	Short  []shortServer `yaml:"servers,omitempty"`
	// SharePackets is in every file that the first release wrote. It does nothing now.
	SharePackets bool `yaml:"share_packets,omitempty"`
}

type shortServer struct {
	Server `yaml:",inline"`
	Shard  domain.ShardID `yaml:"shard"`
}

func (s shortServer) replica() Replica {
	return Replica{ID: domain.ReplicaID(s.ID), Shard: s.Shard, Machine: s.ID, Data: wholeFolder}
}

func (w *written) expand() (*Config, error) {
	c := &w.Config
	if len(w.Short) == 0 {
		return c, nil
	}
	if len(c.Replicas) > 0 {
		return nil, errors.New("it has both servers and replicas: list the servers under machines, and each one's replica under replicas, with `data: .`")
	}
	var first []Server
	for _, s := range w.Short {
		first = append(first, s.Server)
		c.Replicas = append(c.Replicas, s.replica())
	}
	c.Servers = append(first, c.Servers...)
	for shard := range domain.ShardID(min(c.Shards(), domain.Buckets)) {
		if c.Witnesses[shard] == nil {
			c.witness(shard, c.nextShardsServers(shard))
		}
	}
	return c, nil
}

func (c *Config) nextShardsServers(shard domain.ShardID) []domain.MachineID {
	if c.Shards() == 1 {
		return nil
	}
	return c.MachinesOf(domain.ShardID((int(shard) + 1) % c.Shards()))
}

// shorten returns the short form, if that means the same.
func (c *Config) shorten() *written {
	w := &written{Config: *c}
	if !c.onePerServer() {
		return w
	}
	for _, r := range c.Replicas {
		w.Short = append(w.Short, shortServer{c.Server(r.Machine), r.Shard})
	}
	w.Servers = c.Servers[len(c.Replicas):]
	w.Replicas = nil
	w.Witnesses = map[domain.ShardID]Machines{}
	for shard := range domain.ShardID(c.Shards()) {
		switch own := c.Witnesses[shard]; {
		case len(c.MachinesOf(shard)) == 1 || slices.Equal(own, c.nextShardsServers(shard)):
		case own == nil:
			return &written{Config: *c}
		default:
			w.Witnesses[shard] = own
		}
	}
	return w
}

// onePerServer reports whether each replica has a server's number and folder.
func (c *Config) onePerServer() bool {
	return !slices.ContainsFunc(c.Replicas, func(r Replica) bool { return r != shortServer{Server{ID: r.Machine}, r.Shard}.replica() })
}
