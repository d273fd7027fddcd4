package localcluster

import (
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// addProxies puts a proxy between each pair of servers. The lower id dials, so
// its own copy of the cluster file names the proxy in place of the other server.
func (c *Cluster) addProxies() error {
	c.proxies = map[[2]domain.ServerID]*proxy{}
	for _, low := range c.Servers() {
		view := *c.Config
		view.Servers = slices.Clone(view.Servers)
		for i := int(low); i < len(view.Servers); i++ {
			high := &view.Servers[i]
			p, err := newProxy(high.Peer)
			if err != nil {
				return err
			}
			c.held = append(c.held, p)
			c.proxies[[2]domain.ServerID{low, high.ID}] = p
			high.Peer = p.listener.Addr().String()
		}
		if err := view.Save(filepath.Join(c.Bundle(low), clusterfile.FileName)); err != nil {
			return err
		}
	}
	return nil
}

// PartitionOneWay stops what one server sends from reaching the others. It still hears
// them, until either end gives up on their connection: a new one needs both ways.
func (c *Cluster) PartitionOneWay(from domain.ServerID, to ...domain.ServerID) {
	if c.proxies == nil {
		panic("localcluster: partitioning a cluster that was not started as Partitionable")
	}
	for _, other := range to {
		switch {
		case from < other:
			c.proxies[[2]domain.ServerID{from, other}].out.shut()
		case from > other:
			c.proxies[[2]domain.ServerID{other, from}].back.shut()
		}
	}
}

// Partition stops traffic both ways between a server and the others. Terminals still reach it.
func (c *Cluster) Partition(id domain.ServerID, others ...domain.ServerID) {
	for _, other := range others {
		c.PartitionOneWay(id, other)
		c.PartitionOneWay(other, id)
	}
}

// Isolate cuts a server off from all others.
func (c *Cluster) Isolate(id domain.ServerID) { c.Partition(id, c.Servers()...) }

// Reconnect ends the partitions between a server and the others.
func (c *Cluster) Reconnect(id domain.ServerID, others ...domain.ServerID) {
	for _, other := range others {
		if p := c.proxies[[2]domain.ServerID{min(id, other), max(id, other)}]; p != nil {
			p.heal()
		}
	}
}

// Heal ends every partition.
func (c *Cluster) Heal() {
	for _, p := range c.proxies {
		p.heal()
	}
}
