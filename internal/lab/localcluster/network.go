package localcluster

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// addProxies puts a proxy between each pair of servers that needs one. The lower id dials, so
// its own copy of the cluster file names the proxy in place of the other server.
func (c *Cluster) addProxies() error {
	c.proxies = map[[2]domain.MachineID]*proxy{}
	for _, low := range c.Servers() {
		view := *c.Config
		view.Servers = slices.Clone(view.Servers)
		for i := int(low); i < len(view.Servers); i++ {
			high := &view.Servers[i]
			var delay time.Duration
			if high.Site != c.Config.Server(low).Site {
				delay = c.options.Apart / 2
			}
			if delay == 0 && !c.options.Partitionable {
				continue
			}
			p, err := newProxy(high.Peer, delay)
			if err != nil {
				return err
			}
			c.held = append(c.held, p)
			c.proxies[[2]domain.MachineID{low, high.ID}] = p
			high.Peer = p.listener.Addr().String()
		}
		if err := view.Save(filepath.Join(c.Bundle(low), clusterfile.FileName)); err != nil {
			return err
		}
	}
	return nil
}
