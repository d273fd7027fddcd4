package clusterfile

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// DefaultPort is the door of the first server on each host.
	DefaultPort = 7100
	// PortsPerServer counts a server's door, peer and monitor ports, which follow each other.
	PortsPerServer = 3
)

// A Host is a machine. Hosts with the same site can fail together; a host with
// no site is a site of its own.
type Host struct{ Name, Site string }

// ParseHost reads HOST or HOST=SITE.
func ParseHost(text string) Host {
	name, site, _ := strings.Cut(text, "=")
	return Host{Name: name, Site: site}
}

// A Layout is what a new cluster should look like.
type Layout struct {
	Shards, Replicas int
	Hosts            []Host
	Port             int    // the first port used on each host
	Data             string // a folder under which each server gets its own; empty for inside its bundle
	SyncMarker       string
}

// New lays out a cluster with a fresh id. It spreads each shard's replicas over
// as many sites, and then as many hosts, as it can.
func New(layout Layout) (*Config, error) {
	switch {
	case layout.Shards < 1 || layout.Shards > domain.Buckets:
		return nil, fmt.Errorf("%d shards: choose from 1 to %d", layout.Shards, domain.Buckets)
	case !validReplicas(layout.Replicas):
		return nil, fmt.Errorf("%d replicas: choose 1, 3 or 5", layout.Replicas)
	case len(layout.Hosts) == 0:
		return nil, errors.New("no hosts: name at least one")
	}
	if err := checkHosts(layout.Hosts); err != nil {
		return nil, err
	}
	id := make([]byte, 8)
	rand.Read(id)
	c := &Config{ID: hex.EncodeToString(id), Pace: DefaultPace, Limits: domain.DefaultLimits(), Archive: defaultArchive()}
	for shard := range domain.ShardID(layout.Shards) {
		for range layout.Replicas {
			c.Servers = append(c.Servers, c.place(layout, shard))
		}
	}
	c.chooseWitnesses()
	if !slices.ContainsFunc(layout.Hosts, Host.remote) {
		c.Archive.Places = []Place{localPlace}
	}
	return c, c.Check()
}

// Successor returns the file of a new cluster with this one's shards and settings. Its servers are where these
// are, unless the layout has hosts. They keep their data where these do, unless it has a folder for that.
func (c *Config) Successor(layout Layout) (*Config, error) {
	topology, moves := c.Topology(), len(layout.Hosts) > 0
	layout.Shards = topology.Shards()
	layout.Replicas = len(topology.MachinesOf(0))
	if !moves {
		layout.Hosts = []Host{{Name: "localhost"}}
	}
	fresh, err := New(layout)
	if err != nil {
		return nil, err
	}
	next := *c
	next.ID = fresh.ID
	next.Restore = nil
	next.Servers = slices.Clone(c.Servers)
	if moves {
		next.Servers = fresh.Servers
	}
	for i := range min(len(next.Servers), len(c.Servers)) {
		s := &next.Servers[i]
		s.SyncMarker = c.Servers[i].SyncMarker
		s.Data = layout.dataOf(s.ID, c.Servers[i].Data)
	}
	return &next, next.Check()
}

func (l Layout) dataOf(id domain.MachineID, otherwise string) string {
	if l.Data == "" {
		return otherwise
	}
	return filepath.Join(l.Data, strconv.Itoa(int(id)))
}

func (h Host) remote() bool { return h.Name != "localhost" && !net.ParseIP(h.Name).IsLoopback() }

// place returns the next server, on the host that shares least with the rest of its shard.
func (c *Config) place(layout Layout, shard domain.ShardID) Server {
	running := map[string]int{}
	for _, s := range c.Servers {
		running[host(s.Peer)]++
	}
	siblings := c.Servers[int(shard)*layout.Replicas:]
	crowding := func(h Host) []int {
		var onSite, onHost int
		for _, s := range siblings {
			if host(s.Peer) == h.Name {
				onHost++
				onSite++
			} else if h.Site != "" && s.Site == h.Site {
				onSite++
			}
		}
		return []int{onSite, onHost, running[h.Name]}
	}
	h := slices.MinFunc(layout.Hosts, func(a, b Host) int { return slices.Compare(crowding(a), crowding(b)) })

	s := Server{ID: domain.MachineID(len(c.Servers) + 1), Shard: shard, Site: h.Site, SyncMarker: layout.SyncMarker}
	s.SetAddresses(h.Name, layout.Port+PortsPerServer*running[h.Name])
	s.Data = layout.dataOf(s.ID, "data")
	return s
}

// SetAddresses puts the server on a host, with its ports starting at port.
func (s *Server) SetAddresses(host string, port int) {
	for i, address := range []*string{&s.Door, &s.Peer, &s.Monitor} {
		*address = net.JoinHostPort(host, strconv.Itoa(port+i))
	}
}

// WeakSpot describes a host or a site whose failure alone would stop a replicated shard.
// It is empty if there is none.
func (c *Config) WeakSpot() string {
	var spots []string
	topology := c.Topology()
	for shard := range domain.ShardID(topology.Shards()) {
		if spot := c.weakSpotOf(shard, topology.MachinesOf(shard)); spot != "" {
			spots = append(spots, spot)
		}
	}
	switch len(spots) {
	case 0:
		return ""
	case 1:
		return spots[0]
	}
	return fmt.Sprintf("%s (%d of the %d shards are placed like that)", spots[0], len(spots), topology.Shards())
}

func (c *Config) weakSpotOf(shard domain.ShardID, replicas []domain.MachineID) string {
	if len(replicas) == 1 {
		return "" // no placing would help, and whoever chose one replica knows it
	}
	var hosts, sites []string
	for _, id := range replicas {
		s := c.Server(id)
		hosts = append(hosts, "host "+host(s.Peer))
		if s.Site != "" {
			sites = append(sites, "site "+s.Site)
		}
	}
	places := slices.Concat(hosts, sites)
	servers := map[string]int{}
	for _, place := range places {
		servers[place]++
	}
	for _, place := range places {
		if servers[place] > len(replicas)/2 {
			return fmt.Sprintf("%s has %d of shard %d's %d servers, so the shard stops if it fails", place, servers[place], shard, len(replicas))
		}
	}
	return ""
}
