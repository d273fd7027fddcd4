package clusterfile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// sites returns every site that can hold replicas: the LeaderSites, and then the others as they come in the file.
func (c *Config) sites() []string {
	sites := slices.Clone(c.LeaderSites)
	for _, s := range c.Holders() {
		if !slices.Contains(sites, s.site()) {
			sites = append(sites, s.site())
		}
	}
	return sites
}

// home says where the leaders should gather. Unless the file says, they do so only if that saves trips, since they may then fail together.
func (c *Config) home() (h domain.Home) {
	holders, sites := c.Holders(), c.sites()
	if len(c.LeaderSites) == 0 && c.onePerServer() {
		hosts := map[string]bool{}
		for _, s := range holders {
			hosts[host(s.Peer)] = true
		}
		// A server that shares its host cannot tell how many leaders that would bear. With no sites there is nowhere to gather.
		if len(hosts) > 1 && len(hosts) < len(holders) || len(sites) == 1 || len(sites) == len(holders) {
			return h
		}
		h.From = domain.Far
	}
	slices.SortStableFunc(holders, func(a, b Server) int {
		return cmp.Compare(slices.Index(sites, a.site()), slices.Index(sites, b.site()))
	})
	for _, s := range holders {
		h.Order = append(h.Order, s.ID)
	}
	return h
}

func (c *Config) checkLeaderSites() error {
	for i, site := range c.LeaderSites {
		if !slices.ContainsFunc(c.Holders(), func(s Server) bool { return s.site() == site }) {
			return fmt.Errorf("leader_sites names %q, where no server can hold a replica: name a server's site, or its host if it has no site", site)
		}
		if slices.Index(c.LeaderSites, site) != i {
			return fmt.Errorf("leader_sites names %q twice: name each site once, the best first", site)
		}
	}
	return nil
}
