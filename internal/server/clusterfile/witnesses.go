package clusterfile

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Machines is a list of servers.
type Machines []domain.MachineID

// A WitnessMove has one server take over from another as a shard's witness.
type WitnessMove struct {
	Shard domain.ShardID   `yaml:"shard"`
	From  domain.MachineID `yaml:"from"`
	To    domain.MachineID `yaml:"to"`
}

// OriginOf returns the move that brought a duty, how many WitnessMoves there are through that one, and the duty that it took over.
func (c *Config) OriginOf(duty domain.Duty) (move WitnessMove, through uint32, predecessor domain.Duty) {
	broughtBy, count := map[domain.MachineID]uint32{}, uint32(0)
	for i, m := range c.WitnessMoves {
		if m.Shard == duty.Shard && count < duty.Move {
			count++
			move = m
			through = uint32(i + 1)
			predecessor = domain.Duty{Shard: m.Shard, Move: broughtBy[m.From]}
			broughtBy[m.To] = count
		}
	}
	return move, through, predecessor
}

// witness gives a shard its first witnesses, unless it has one replica.
func (c *Config) witness(shard domain.ShardID, by Machines) {
	if len(by) == 0 || len(c.MachinesOf(shard)) == 1 {
		return
	}
	if c.Witnesses == nil {
		c.Witnesses = map[domain.ShardID]Machines{}
	}
	c.Witnesses[shard] = by
}

func (c *Config) checkWitnesses() error {
	for _, shard := range slices.Sorted(maps.Keys(c.Witnesses)) {
		if replicas, n := len(c.MachinesOf(shard)), len(c.Witnesses[shard]); replicas <= 1 || !validReplicas(n) {
			return fmt.Errorf("witnesses gives %d servers to shard %d, which has %d replicas: give it as many as that, or none if it has one", n, shard, replicas)
		}
	}
	if slices.ContainsFunc(c.WitnessMoves, func(m WitnessMove) bool { return len(c.MachinesOf(m.Shard)) == 1 }) {
		return errors.New("witness_moves names a shard of one replica, which can have no witnesses")
	}
	topology, err := domain.TopologyOf(c.Layout())
	if err != nil {
		return err
	}
	for _, s := range c.Present() {
		if s.DoorOnly && len(topology.ReplicasOn(s.ID))+len(topology.Witnessed(s.ID)) > 0 {
			return fmt.Errorf("server %d is only a door, and can hold no replica and no witness: choose another server", s.ID)
		}
	}
	return nil
}

// firstApart returns the first of the other groups that shares no host with one or, failing that, the first of all.
func (c *Config) firstApart(others []Machines, own Machines) Machines {
	if len(others) == 0 {
		return nil
	}
	apart := slices.IndexFunc(others, func(other Machines) bool { return !c.shareAHost(own, other) })
	return others[max(apart, 0)]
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
	shards := topology.Shards()
	var unwitnessed, exposed int
	for shard := range domain.ShardID(shards) {
		replicas, witnesses := topology.MachinesOf(shard), topology.Witnesses(shard)
		if len(replicas) > 1 && witnesses == nil {
			unwitnessed++
		} else if c.shareAHost(replicas, witnesses) {
			exposed++
		}
	}
	switch {
	case unwitnessed > 0 && shards == 1:
		return "a cluster of one shard has no witnesses, " + risk
	case unwitnessed > 0:
		return fmt.Sprintf("%d of the %d shards have no witnesses, which need machines other than their replicas', %s", unwitnessed, shards, risk)
	case exposed > 0:
		return fmt.Sprintf("%d of the %d shards have a witness on the same host as a replica, %s", exposed, shards, risk)
	}
	return ""
}

// Apart returns the holders that are on other hosts than one is. If all that it shares a shard with are on its host, they are all the others.
func (c *Config) Apart(id domain.MachineID) (apart []domain.MachineID) {
	elsewhere := func(other domain.MachineID) bool { return host(c.Server(other).Peer) != host(c.Server(id).Peer) }
	spread := slices.ContainsFunc(c.ReplicasOn(id), func(r Replica) bool { return slices.ContainsFunc(c.MachinesOf(r.Shard), elsewhere) })
	for _, s := range c.Holders() {
		if elsewhere(s.ID) || !spread && s.ID != id {
			apart = append(apart, s.ID)
		}
	}
	return apart
}
