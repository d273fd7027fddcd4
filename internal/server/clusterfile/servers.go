package clusterfile

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Server is the one process of a machine: a door, and any number of replicas and witnesses.
type Server struct {
	ID   domain.MachineID `yaml:"id"`
	Site string           `yaml:"site,omitempty"`
	// A server that is DoorOnly holds no replica and no witness, and its certificate says so.
	DoorOnly bool `yaml:"door_only,omitempty"`
	// A server that is Removed has only its number left, and is refused.
	Removed bool `yaml:"removed,omitempty"`

	Door    string `yaml:"door,omitempty"`    // host:port for terminals and operators
	Peer    string `yaml:"peer,omitempty"`    // host:port for other servers
	Monitor string `yaml:"monitor,omitempty"` // host:port for metrics, health and profiles
	// Advertise, if set, is the host:port that terminals are told in place of Door.
	Advertise string `yaml:"advertise,omitempty"`
	// Moves is raised by tollgate move, and goes into the server's certificate. The others keep to the machine whose certificate has most.
	Moves uint32 `yaml:"moves,omitempty"`

	Data       string `yaml:"data,omitempty"`        // the data folder
	SyncMarker string `yaml:"sync_marker,omitempty"` // a memory-backed folder; /dev/shm by default
}

// A Replica is one copy of a shard.
type Replica struct {
	ID      domain.ReplicaID `yaml:"id"`
	Shard   domain.ShardID   `yaml:"shard"`
	Machine domain.MachineID `yaml:"machine"`
	// Data is its folder, from the server's. It is shard-N by default.
	Data string `yaml:"data,omitempty"`
	// Moves is raised by tollgate move. A folder that the replica left behind is an old copy, and this keeps it from passing for the true one.
	Moves uint32 `yaml:"moves,omitempty"`
}

// wholeFolder is the Data of a replica whose folder is its server's.
const wholeFolder = "."

// Folder returns the replica's data folder, given its server's.
func (r Replica) Folder(servers string) string {
	if filepath.IsAbs(r.Data) {
		return r.Data
	}
	return filepath.Join(servers, cmp.Or(r.Data, fmt.Sprintf(firstFolder, r.Shard)))
}

// Server returns the server with the given id, which must exist.
func (c *Config) Server(id domain.MachineID) Server { return c.Servers[id-1] }

// Replica returns the replica with the given id, which must exist.
func (c *Config) Replica(id domain.ReplicaID) Replica { return c.Replicas[id-1] }

// DataOf returns a replica's data folder.
func (c *Config) DataOf(id domain.ReplicaID) string {
	r := c.Replica(id)
	return r.Folder(c.Server(r.Machine).Data)
}

// Known fails unless the cluster has a server.
func (c *Config) Known(id domain.MachineID) error {
	switch {
	case id == 0 || int(id) > len(c.Servers):
		return fmt.Errorf("there is no server %d: the cluster has servers 1 to %d", id, len(c.Servers))
	case c.Server(id).Removed:
		return fmt.Errorf("server %d has been removed", id)
	}
	return nil
}

// Present returns the servers that have not been removed.
func (c *Config) Present() []Server {
	return where(c.Servers, func(s Server) bool { return !s.Removed })
}

// Holders returns the servers that may hold replicas and witnesses: all that are not only doors.
func (c *Config) Holders() []Server {
	return where(c.Present(), func(s Server) bool { return !s.DoorOnly })
}

// ReplicasOn returns a server's replicas.
func (c *Config) ReplicasOn(id domain.MachineID) []Replica {
	return where(c.Replicas, func(r Replica) bool { return r.Machine == id })
}

// MachinesOf returns the servers that hold a shard's replicas.
func (c *Config) MachinesOf(shard domain.ShardID) (ids []domain.MachineID) {
	for _, r := range c.Replicas {
		if r.Shard == shard {
			ids = append(ids, r.Machine)
		}
	}
	return ids
}

// Shards returns how many are listed, born or not.
func (c *Config) Shards() (n int) {
	for _, r := range c.Replicas {
		n = max(n, int(r.Shard)+1)
	}
	return n
}

// Layout returns who replicates and witnesses what.
func (c *Config) Layout() domain.Layout {
	l := domain.Layout{Witnesses: make([][]domain.MachineID, c.Shards()), Home: c.home(), Founded: c.Founded, Unborn: c.Unborn}
	for _, s := range c.Present() {
		l.Machines = append(l.Machines, s.ID)
		if s.DoorOnly {
			l.Doors = append(l.Doors, s.ID)
		}
	}
	l.ReplicaMoves = map[domain.ReplicaID]uint32{}
	for _, r := range c.Replicas {
		l.Replicas = append(l.Replicas, domain.Place{Shard: r.Shard, Machine: r.Machine})
		if r.Moves > 0 {
			l.ReplicaMoves[r.ID] = r.Moves
		}
	}
	for shard, by := range c.Witnesses {
		l.Witnesses[shard] = by
	}
	for _, move := range c.WitnessMoves {
		l.WitnessMoves = append(l.WitnessMoves, domain.WitnessMove(move))
	}
	return l
}

// Topology is the Layout of a file that has passed Check.
func (c *Config) Topology() *domain.Topology {
	topology, err := domain.TopologyOf(c.Layout())
	if err != nil {
		panic(fmt.Sprintf("clusterfile: a file that was not checked: %v", err))
	}
	return topology
}

func where[T any](items []T, wanted func(T) bool) (some []T) {
	for _, item := range items {
		if wanted(item) {
			some = append(some, item)
		}
	}
	return some
}

// site takes a host with no site for a site of its own.
func (s Server) site() string { return cmp.Or(s.Site, host(s.Peer)) }

func (s Server) place() Host { return Host{host(s.Peer), s.Site} }

// Hosts returns the hosts in the server's addresses.
func (s Server) Hosts() []string { return []string{host(s.Door), host(s.Peer), host(s.Monitor)} }

func host(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// clone returns a copy whose servers, replicas and moves may be changed.
func (c *Config) clone() *Config {
	next := *c
	next.Servers = slices.Clone(c.Servers)
	next.Replicas = slices.Clone(c.Replicas)
	next.WitnessMoves = slices.Clone(c.WitnessMoves)
	return &next
}
