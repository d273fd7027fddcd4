package clusterfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Move takes a shard's replica, or one of its witnesses, from one server to another. The first witnesses of a shard that had none come From 0.
type Move struct {
	Shard    domain.ShardID
	From, To domain.MachineID
	Witness  bool
}

func (m Move) String() string {
	if m.From == 0 {
		return fmt.Sprintf("Shard %d gets a witness on server %d", m.Shard, m.To)
	}
	what := "replica"
	if m.Witness {
		what = "witness"
	}
	return fmt.Sprintf("Shard %d's %s moves from server %d to server %d", m.Shard, what, m.From, m.To)
}

// MoveOf returns the move of whichever a server has of a shard.
func (c *Config) MoveOf(shard domain.ShardID, from, to domain.MachineID) Move {
	return Move{shard, from, to, int(shard) < c.Shards() && slices.Contains(c.Topology().Witnesses(shard), from)}
}

// After returns the file as it would be after some moves.
func (c *Config) After(moves ...Move) (*Config, error) {
	next := c.clone()
	for _, m := range moves {
		move := next.moveReplica
		if m.Witness {
			move = next.moveWitness
		}
		if err := move(m.Shard, m.From, m.To); err != nil {
			return nil, err
		}
	}
	return next, next.Check()
}

// Spread chooses a target that shares the shards evenly among groups of servers, as New does, and leaves nothing on those that are leaving.
// With witnessAll, shards that have no witnesses get some, if there is a second group.
//
// It uses fewer groups if there is no Route to more. If there is none to any, only what must leave moves.
func (c *Config) Spread(leaving Machines, down Down, witnessAll bool) (_ *Target, err error) {
	t, size := c.Topology(), len(c.MachinesOf(0))
	least := 1
	for shard := range domain.ShardID(c.Shards()) {
		if n := len(t.Witnesses(shard)); len(t.MachinesOf(shard)) != size || n != 0 && n != size {
			return nil, errors.New("the shards differ in their numbers of replicas or witnesses: place them with tollgate move")
		} else if n != 0 {
			least = 2
		}
	}
	staying, enough := c.staying(leaving), max(c.Shards(), least)
	if len(staying) < least*size {
		return nil, fmt.Errorf("a shard needs %d servers for its replicas and witnesses, and only %d would be left: first run tollgate machine add", least*size, len(staying))
	}
	witnessAll = witnessAll && size > 1
	if witnessAll {
		enough = max(enough, 2)
	}
	for count := min(len(staying)/size, enough); count >= least; count-- {
		target := &Target{leaving, c.placingsOn(t, c.groups(t, staying, count, size), witnessAll)}
		if err = c.checkTarget(target, down); err == nil {
			return target, nil
		}
	}
	target := &Target{Leaving: leaving}
	for shard := range domain.ShardID(c.Shards()) {
		at := PlacingIn(t, shard)
		target.Shards = append(target.Shards, Placing{at.Replicas.without(leaving), at.Witnesses.without(leaving)})
	}
	if len(leaving) == 0 || c.checkTarget(target, down) != nil {
		return nil, err
	}
	return target, nil
}

func (some Machines) among(others []domain.MachineID) Machines {
	return where(some, func(id domain.MachineID) bool { return slices.Contains(others, id) })
}

func (some Machines) without(others []domain.MachineID) Machines {
	return where(some, func(id domain.MachineID) bool { return !slices.Contains(others, id) })
}

// groups keeps together the servers that most often work together now, and fills the groups up with the rest.
func (c *Config) groups(t *domain.Topology, free Machines, count, size int) (groups []Machines) {
	var teams []Machines
	work := map[string]int{}
	for shard := range domain.ShardID(c.Shards()) {
		for weight, all := range [][]domain.MachineID{t.Witnesses(shard), t.MachinesOf(shard)} {
			team := free.among(all)
			teams = append(teams, team)
			work[fmt.Sprint(team)] += weight
		}
	}
	slices.SortStableFunc(teams, func(a, b Machines) int { return cmp.Or(len(b)-len(a), work[fmt.Sprint(b)]-work[fmt.Sprint(a)]) })
	for _, team := range teams {
		if len(groups) < count && len(team.without(free)) == 0 {
			groups = append(groups, team)
			free = free.without(team)
		}
	}
	groups = append(groups, make([]Machines, count-len(groups))...)
	for i := range groups {
		for len(groups[i]) < size {
			next := c.furthest(free, groups[i])
			groups[i] = append(groups[i], next)
			free = free.without(Machines{next})
		}
	}
	return groups
}

// furthest returns the choice that shares a site, and then a host, with fewest of a group.
func (c *Config) furthest(choices, group Machines) domain.MachineID {
	return slices.MinFunc(choices, func(a, b domain.MachineID) int {
		return slices.Compare(c.crowding(c.Server(a).place(), group), c.crowding(c.Server(b).place(), group))
	})
}

// deal gives each shard a group, by preference the one that it is on, and then one that does not witness it.
func deal(t *domain.Topology, shards int, groups []Machines) map[domain.ShardID]int {
	type choice struct {
		shard                 domain.ShardID
		group, has, witnesses int
	}
	var choices []choice
	for shard := range domain.ShardID(shards) {
		for i, group := range groups {
			choices = append(choices, choice{shard, i, len(group.among(t.MachinesOf(shard))), len(group.among(t.Witnesses(shard)))})
		}
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return cmp.Or(b.has-a.has, a.witnesses-b.witnesses) })
	groupOf, load := map[domain.ShardID]int{}, make([]int, len(groups))
	each, over := shards/len(groups), shards%len(groups)
	for _, ch := range choices {
		if _, dealt := groupOf[ch.shard]; dealt || load[ch.group] > each || load[ch.group] == each && over == 0 {
			continue
		}
		if load[ch.group] == each {
			over--
		}
		load[ch.group]++
		groupOf[ch.shard] = ch.group
	}
	return groupOf
}

func (c *Config) placingsOn(t *domain.Topology, groups []Machines, witnessAll bool) (placings []Placing) {
	groupOf := deal(t, c.Shards(), groups)
	for shard := range domain.ShardID(c.Shards()) {
		own, witnesses := groupOf[shard], Machines(t.Witnesses(shard))
		placing := Placing{Replicas: groups[own]}
		if len(witnesses) > 0 || witnessAll { // they cost little, so they stay where they can
			others := slices.Concat(groups[own+1:], groups[:own])
			slices.SortStableFunc(others, func(a, b Machines) int { return len(b.among(witnesses)) - len(a.among(witnesses)) })
			placing.Witnesses = c.firstApart(others, groups[own])
		}
		placings = append(placings, placing)
	}
	return placings
}
