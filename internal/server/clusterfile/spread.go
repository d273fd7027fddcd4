package clusterfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Move takes a shard's replica, or one of its witnesses, from one server to another.
type Move struct {
	Shard    domain.ShardID
	From, To domain.MachineID
	Witness  bool
}

func (m Move) String() string {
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

// copiesAtOnce is how many replicas one server receives in a round. Each shard is a replica short until its copy is whole.
const copiesAtOnce = 2

// Spread plans the moves that share the shards evenly among groups of servers, as New does, and leave nothing on those that are leaving.
// Those are emptied in the order given, so put any that are down first. A round has at most one move of each shard.
//
// It uses fewer groups if more would let one host or site stop a shard, or put a witness on its replica's host.
func (c *Config) Spread(leaving []domain.MachineID) (rounds [][]Move, err error) {
	t, size := c.Topology(), len(c.MachinesOf(0))
	least := 1
	for shard := range domain.ShardID(c.Shards()) {
		if n := len(t.Witnesses(shard)); len(t.MachinesOf(shard)) != size || n != 0 && n != size {
			return nil, errors.New("the shards differ in their numbers of replicas or witnesses: place them with tollgate move")
		} else if n != 0 {
			least = 2
		}
	}
	var staying Machines
	for _, s := range c.Holders() {
		if !slices.Contains(leaving, s.ID) {
			staying = append(staying, s.ID)
		}
	}
	err = fmt.Errorf("a shard needs %d servers for its replicas and witnesses, and only %d would be left: first run tollgate machine add", least*size, len(staying))
	for count := min(len(staying)/size, max(c.Shards(), least)); count >= least; count-- {
		rounds := c.movesTo(t, c.groups(t, staying, count, size), staying, leaving)
		next, refused := c.After(slices.Concat(rounds...)...)
		if refused != nil {
			return nil, refused
		}
		weakness := next.weakerThan(c)
		if weakness == "" {
			return rounds, nil
		}
		err = fmt.Errorf("afterwards %s: first add a server on another host or site", weakness)
	}
	return nil, err
}

func (c *Config) weakerThan(was *Config) string {
	for _, weakness := range []func(*Config) string{(*Config).WeakSpot, (*Config).NoFourthParty} {
		if now := weakness(c); now != "" && weakness(was) == "" {
			return now
		}
	}
	return ""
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

func (c *Config) movesTo(t *domain.Topology, groups []Machines, staying, leaving Machines) (rounds [][]Move) {
	groupOf := deal(t, c.Shards(), groups)
	for shard := range domain.ShardID(c.Shards()) {
		own, witnesses := groupOf[shard], Machines(t.Witnesses(shard))
		var newWitnesses Machines
		if len(witnesses) > 0 { // they cost little, so they stay where they can
			others := slices.Concat(groups[own+1:], groups[:own])
			slices.SortStableFunc(others, func(a, b Machines) int { return len(b.among(witnesses)) - len(a.among(witnesses)) })
			newWitnesses = c.firstApart(others, groups[own])
		}
		moves := append(c.pair(Move{Shard: shard}, t.MachinesOf(shard), groups[own]), c.pair(Move{Shard: shard, Witness: true}, witnesses, newWitnesses)...)
		free := staying.without(slices.Concat(t.MachinesOf(shard), witnesses, groups[own], newWitnesses))
		round := 0
		for _, m := range c.inOrder(moves, leaving, free) {
			for round < len(rounds) && !m.Witness && len(where(rounds[round], func(o Move) bool { return !o.Witness && o.To == m.To })) == copiesAtOnce {
				round++
			}
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], m)
			round++
		}
	}
	return rounds
}

// pair returns the moves from some servers to others, each within a site if it can be.
func (c *Config) pair(like Move, at, wanted Machines) (moves []Move) {
	from, to := at.without(wanted), wanted.without(at)
	for _, anywhere := range []bool{false, true} {
		for _, id := range from {
			if i := slices.IndexFunc(to, func(other domain.MachineID) bool { return anywhere || c.Server(other).site() == c.Server(id).site() }); i >= 0 {
				moves = append(moves, Move{like.Shard, id, to[i], like.Witness})
				from, to = from.without(Machines{id}), slices.Delete(to, i, i+1)
			}
		}
	}
	return moves
}

// inOrder puts a shard's moves from those that are leaving first, and each after the one that clears its way.
// If a replica and a witness must swap places, the witness goes by way of a free server. With none, both stay.
func (c *Config) inOrder(moves []Move, leaving, free Machines) (ordered []Move) {
	begun := map[Move]bool{}
	var empty func(domain.MachineID) bool
	empty = func(id domain.MachineID) bool {
		i := slices.IndexFunc(moves, func(m Move) bool { return m.From == id })
		if i >= 0 && !begun[moves[i]] {
			begun[moves[i]] = true
			if empty(moves[i].To) {
				ordered = append(ordered, moves[i])
			}
		}
		return i < 0 || slices.Contains(ordered, moves[i])
	}
	for _, id := range leaving {
		empty(id)
	}
	for _, m := range moves {
		empty(m.From)
	}
	stuck := where(moves, func(m Move) bool { return !slices.Contains(ordered, m) })
	if len(stuck) == 0 || len(free) == 0 {
		return ordered
	}
	witness := &stuck[slices.IndexFunc(stuck, func(m Move) bool { return m.Witness })]
	aside := c.pair(*witness, Machines{witness.From}, free)
	witness.From = aside[0].To
	return slices.Concat(ordered, aside, c.inOrder(stuck, nil, free.without(Machines{witness.From})))
}
