package clusterfile

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func (c *Config) checkWitnesses() error {
	shards := c.Topology().Shards()
	for _, shard := range slices.Sorted(maps.Keys(c.Witnesses)) {
		if by := c.Witnesses[shard]; by == shard || int(max(shard, by)) >= shards {
			return fmt.Errorf("witnesses has shard %d witness shard %d: name two different shards, below %d", by, shard, shards)
		}
	}
	return nil
}

// chooseWitnesses has each shard witnessed by the first after it that shares no host with it, if there is one.
func (c *Config) chooseWitnesses() {
	topology := c.Topology()
	shards := topology.Shards()
	for shard := range domain.ShardID(shards) {
		if !c.shareAHost(topology.MachinesOf(shard), topology.Witnesses(shard)) {
			continue
		}
		for step := 2; step < shards; step++ {
			by := domain.ShardID((int(shard) + step) % shards)
			if !c.shareAHost(topology.MachinesOf(shard), topology.MachinesOf(by)) {
				if c.Witnesses == nil {
					c.Witnesses = map[domain.ShardID]domain.ShardID{}
				}
				c.Witnesses[shard] = by
				break
			}
		}
	}
}

func (c *Config) shareAHost(some, others []domain.MachineID) bool {
	return slices.ContainsFunc(some, func(one domain.MachineID) bool {
		return slices.ContainsFunc(others, func(other domain.MachineID) bool { return host(c.Server(one).Peer) == host(c.Server(other).Peer) })
	})
}

// NoFourthParty says why the witnesses of some replicated shard do not guard it against the fault of a whole machine. It is empty if all do.
func (c *Config) NoFourthParty() string {
	const risk = "so one machine that is resumed from a snapshot of its memory can lose confirmed payments"
	topology := c.Topology()
	if topology.Shards() == 1 && len(c.Servers) > 1 {
		return "a cluster of one shard has no witnesses, " + risk
	}
	exposed := 0
	for shard := range domain.ShardID(topology.Shards()) {
		if c.shareAHost(topology.MachinesOf(shard), topology.Witnesses(shard)) {
			exposed++
		}
	}
	if exposed == 0 {
		return ""
	}
	return fmt.Sprintf("%d of the %d shards have a witness on the same host as a replica, %s", exposed, topology.Shards(), risk)
}

// Apart returns the servers that are on other hosts than one is. If all of its shard is on one host, they are all the others.
func (c *Config) Apart(id domain.MachineID) (apart []domain.MachineID) {
	own := c.Server(id)
	elsewhere := func(s Server) bool { return host(s.Peer) != host(own.Peer) }
	spread := slices.ContainsFunc(c.Servers, func(s Server) bool { return s.Shard == own.Shard && elsewhere(s) })
	for _, s := range c.Servers {
		if elsewhere(s) || !spread && s.ID != id {
			apart = append(apart, s.ID)
		}
	}
	return apart
}
