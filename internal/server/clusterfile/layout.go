package clusterfile

import (
	"cmp"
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

// ParseHosts reads each.
func ParseHosts(texts []string) (hosts []Host) {
	for _, text := range texts {
		hosts = append(hosts, ParseHost(text))
	}
	return hosts
}

// A Layout is what a new cluster should look like.
type Layout struct {
	Shards, Replicas int
	// Machines is how many servers share the replicas. With 0, each replica has its own.
	Machines int
	Hosts    []Host
	// Doors is how many further servers are only doors. They are on DoorHosts, which have one each by default, or else on Hosts.
	Doors      int
	DoorHosts  []Host
	Port       int    // the first port used on each host
	Data       string // a folder under which each server gets its own; empty for inside its bundle
	SyncMarker string
}

// maxServers is more than a host has ports for, and fewer than there are numbers.
const maxServers = 30_000

func (l Layout) check() error {
	switch {
	case l.Shards < 1 || l.Shards > domain.Buckets:
		return fmt.Errorf("%d shards: choose from 1 to %d", l.Shards, domain.Buckets)
	case !validReplicas(l.Replicas):
		return fmt.Errorf("%d replicas: choose 1, 3 or 5", l.Replicas)
	case l.Machines < 0 || l.Machines > maxServers || l.Machines%l.Replicas != 0:
		return fmt.Errorf("%d machines: shards sit on groups of %d, so choose a multiple of that, such as %d", l.Machines, l.Replicas, 2*l.Replicas)
	case l.Doors < 0 || l.Doors > maxServers:
		return fmt.Errorf("%d doors: choose from 0 to %d", l.Doors, maxServers)
	case len(l.Hosts) == 0:
		return errors.New("no hosts: name at least one")
	}
	return checkHosts(slices.Concat(l.Hosts, l.DoorHosts))
}

// New lays out a cluster with a fresh id. Its servers are in groups of as many as a shard has replicas, each spread
// over as many sites, and then as many hosts, as it can be. The shards are dealt to the groups, and witnessed by another.
func New(layout Layout) (*Config, error) {
	if err := layout.check(); err != nil {
		return nil, err
	}
	c := &Config{ID: newID(), Pace: DefaultPace, Limits: domain.DefaultLimits(), Archive: defaultArchive()}
	groups := make([]Machines, cmp.Or(layout.Machines/layout.Replicas, layout.Shards))
	for i := range groups {
		for range layout.Replicas {
			groups[i] = append(groups[i], c.place(layout, layout.Hosts, groups[i]))
		}
	}
	for shard := range domain.ShardID(layout.Shards) {
		group := int(shard) % len(groups)
		for _, machine := range groups[group] {
			r := Replica{ID: domain.ReplicaID(len(c.Replicas) + 1), Shard: shard, Machine: machine}
			if layout.Machines == 0 {
				r.Data = wholeFolder
			}
			c.Replicas = append(c.Replicas, r)
		}
		c.witness(shard, c.firstApart(slices.Concat(groups[group+1:], groups[:group]), groups[group]))
	}
	c.placeDoors(layout)
	if !slices.ContainsFunc(layout.Hosts, Host.remote) {
		c.Archive.Places = []Place{localPlace}
	}
	return c, c.Check()
}

func (c *Config) placeDoors(layout Layout) {
	hosts := layout.DoorHosts
	if len(hosts) == 0 {
		hosts = layout.Hosts
	}
	var doors []domain.MachineID
	for range cmp.Or(layout.Doors, len(layout.DoorHosts)) {
		id := c.place(layout, hosts, doors)
		c.Servers[id-1].DoorOnly = true
		doors = append(doors, id)
	}
}

// Successor returns the file of a new cluster with this one's shards and settings. Its servers are as these are, unless the
// layout has hosts, machines or doors. They keep their data where these do, unless it has a folder for that.
func (c *Config) Successor(layout Layout) (*Config, error) {
	next := c.clone()
	next.ID = newID()
	next.Restore = nil
	next.Published = Published{}
	if len(layout.Hosts) > 0 || len(layout.DoorHosts) > 0 || layout.Machines != 0 || layout.Doors != 0 {
		fresh, err := New(c.complete(layout))
		if err != nil {
			return nil, err
		}
		next.Servers = fresh.Servers
		for i, s := range next.Servers {
			next.Servers[i].Advertise = c.advertisedFor(s.Door)
		}
		next.Replicas = fresh.Replicas
		next.Witnesses = fresh.Witnesses
		next.WitnessMoves = nil
		next.LeaderSites = where(c.LeaderSites, func(site string) bool { return slices.Contains(fresh.sites(), site) })
	}
	for i := range next.Servers {
		s := &next.Servers[i]
		was := c.like(s.ID)
		if !s.Removed {
			s.SyncMarker = was.SyncMarker
			s.Data = layout.dataOf(s.ID, was.Data)
		}
	}
	return next, next.Check()
}

// like returns the folders of a server, or those that it would be given.
func (c *Config) like(id domain.MachineID) Server {
	if c.Known(id) == nil {
		return c.Server(id)
	}
	first := c.Present()[0]
	s := Server{ID: id, Data: first.Data, SyncMarker: first.SyncMarker}
	if filepath.IsAbs(s.Data) {
		s.Data = filepath.Join(filepath.Dir(s.Data), strconv.Itoa(int(id)))
	}
	return s
}

// complete takes from this cluster whatever a layout leaves out.
func (c *Config) complete(layout Layout) Layout {
	layout.Shards = c.Shards()
	layout.Replicas = len(c.MachinesOf(0))
	if layout.Machines == 0 && !c.onePerServer() {
		layout.Machines = len(c.Holders()) / layout.Replicas * layout.Replicas
	}
	held := hostsOf(c.Holders())
	if len(layout.Hosts) == 0 {
		layout.Hosts = held
	}
	if len(layout.DoorHosts) == 0 {
		doors := where(c.Present(), func(s Server) bool { return s.DoorOnly })
		layout.Doors = cmp.Or(layout.Doors, len(doors))
		layout.DoorHosts = where(hostsOf(doors), func(h Host) bool { return !slices.Contains(held, h) })
	}
	return layout
}

func hostsOf(servers []Server) (hosts []Host) {
	for _, s := range servers {
		if h := s.place(); !slices.Contains(hosts, h) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func newID() string {
	id := make([]byte, 8)
	rand.Read(id)
	return hex.EncodeToString(id)
}

func (l Layout) dataOf(id domain.MachineID, otherwise string) string {
	if l.Data == "" {
		return otherwise
	}
	return filepath.Join(l.Data, strconv.Itoa(int(id)))
}

func (h Host) remote() bool { return h.Name != "localhost" && !net.ParseIP(h.Name).IsLoopback() }

// crowding counts the servers of a group that share a host's site, and then those on the host itself.
func (c *Config) crowding(h Host, group []domain.MachineID) []int {
	var onSite, onHost int
	for _, id := range group {
		if s := c.Server(id); host(s.Peer) == h.Name {
			onHost++
			onSite++
		} else if h.Site != "" && s.Site == h.Site {
			onSite++
		}
	}
	return []int{onSite, onHost}
}

// place adds a server, on the host that shares least with the rest of its group.
func (c *Config) place(layout Layout, hosts []Host, group []domain.MachineID) domain.MachineID {
	running := map[string]int{}
	for _, s := range c.Servers {
		running[host(s.Peer)]++
	}
	crowding := func(h Host) []int { return append(c.crowding(h, group), running[h.Name]) }
	h := slices.MinFunc(hosts, func(a, b Host) int { return slices.Compare(crowding(a), crowding(b)) })

	s := Server{ID: domain.MachineID(len(c.Servers) + 1), Site: h.Site, SyncMarker: layout.SyncMarker}
	s.SetAddresses(h.Name, layout.Port+PortsPerServer*running[h.Name])
	s.Data = layout.dataOf(s.ID, "data")
	c.Servers = append(c.Servers, s)
	return s.ID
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
	for shard := range domain.ShardID(c.Shards()) {
		if spot := c.weakSpotOf(shard, c.MachinesOf(shard)); spot != "" {
			spots = append(spots, spot)
		}
	}
	switch len(spots) {
	case 0:
		return ""
	case 1:
		return spots[0]
	}
	return fmt.Sprintf("%s (%d of the %d shards are placed like that)", spots[0], len(spots), c.Shards())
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
