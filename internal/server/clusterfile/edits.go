package clusterfile

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// These are the changes that running servers follow. One that fails leaves the file as it was.

func (c *Config) edit(change func(next *Config) error) error {
	next := c.clone()
	if err := change(next); err != nil {
		return err
	}
	if err := next.Check(); err != nil {
		return err
	}
	*c = *next
	return nil
}

// Move gives a server new addresses. An empty site leaves it on the site where it was.
func (c *Config) Move(id domain.MachineID, to Host, port int) error {
	return c.edit(func(c *Config) error {
		if err := c.Known(id); err != nil {
			return err
		}
		s := &c.Servers[id-1]
		s.SetAddresses(to.Name, port)
		s.Moves++
		s.Site = cmp.Or(to.Site, s.Site)
		return c.checkNewHost(id, to)
	})
}

// moveReplica has a shard's replica begin again on another server, in an empty folder.
func (c *Config) moveReplica(shard domain.ShardID, from, to domain.MachineID) error {
	i := slices.IndexFunc(c.Replicas, func(r Replica) bool { return r.Shard == shard && r.Machine == from })
	switch {
	case i < 0:
		return fmt.Errorf("server %d has no replica of shard %d: see tollgate status", from, shard)
	case to == from:
		return fmt.Errorf("the replica is on server %d already", to)
	case len(c.MachinesOf(shard)) == 1:
		return fmt.Errorf("shard %d has no other replica to copy from: move the whole server, with its data folder", shard)
	}
	r := &c.Replicas[i]
	r.Machine = to
	r.Data = ""
	r.Moves++
	if moves := c.movesOf(shard); moves > 1 { // an earlier one may have left the usual folder there, with another replica's label
		r.Data = fmt.Sprintf(laterFolder, shard, moves)
	}
	return nil
}

// movesOf counts the moves of a shard's replicas.
func (c *Config) movesOf(shard domain.ShardID) (moves uint32) {
	for _, r := range c.Replicas {
		if r.Shard == shard {
			moves += r.Moves
		}
	}
	return moves
}

// moveWitness has another server witness a shard, in place of one that does, or of none.
func (c *Config) moveWitness(shard domain.ShardID, from, to domain.MachineID) error {
	if int(shard) >= c.Shards() {
		return fmt.Errorf("there is no shard %d: the last is %d", shard, c.Shards()-1)
	}
	witnesses := c.Witnesses[shard] // the file has no Topology between the moves of one step
	for _, m := range where(c.WitnessMoves, func(m WitnessMove) bool { return m.Shard == shard }) {
		witnesses = append(witnesses.without(Machines{m.From}), m.To)
	}
	switch {
	case from != 0 && !slices.Contains(witnesses, from):
		return fmt.Errorf("server %d is no witness of shard %d, whose witnesses are %v", from, shard, witnesses)
	case to == from:
		return fmt.Errorf("the witness is on server %d already", to)
	}
	c.WitnessMoves = append(c.WitnessMoves, WitnessMove{shard, from, to})
	return nil
}

// Add adds a server that holds nothing yet, or only a door. With port 0 it takes the first ports that are free on its host.
// Its data folder is like the first server's.
func (c *Config) Add(on Host, port int, doorOnly bool) (domain.MachineID, error) {
	s := c.like(domain.MachineID(len(c.Servers) + 1))
	s.Site = on.Site
	s.DoorOnly = doorOnly
	s.Advertise = c.sharedAdvertise()
	s.SetAddresses(on.Name, cmp.Or(port, c.freePort(on.Name)))
	return s.ID, c.edit(func(c *Config) error {
		c.Servers = append(c.Servers, s)
		return c.checkNewHost(s.ID, on)
	})
}

// freePort returns the port after the last that a host uses.
func (c *Config) freePort(name string) (free int) {
	for _, s := range c.Present() {
		for _, address := range []string{s.Door, s.Peer, s.Monitor} {
			on, digits, _ := net.SplitHostPort(address)
			if port, _ := strconv.Atoi(digits); on == name { // Check has seen that it is a number
				free = max(free, port+1)
			}
		}
	}
	return cmp.Or(free, DefaultPort)
}

// Holds reports whether a server has a replica or a witness.
func (c *Config) Holds(id domain.MachineID) bool {
	return len(c.ReplicasOn(id))+len(c.Topology().Witnessed(id)) > 0
}

// Remove removes a server that holds nothing. Its number is not used again.
func (c *Config) Remove(id domain.MachineID) error {
	return c.edit(func(c *Config) error {
		if err := c.Known(id); err != nil {
			return err
		}
		if c.Holds(id) {
			return fmt.Errorf("server %d still has a replica or a witness", id)
		}
		c.Servers[id-1] = Server{ID: id, DoorOnly: c.Server(id).DoorOnly, Removed: true}
		return nil
	})
}
