package clusterfile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Target is where a rearrangement is to end.
type Target struct {
	Leaving Machines
	Shards  []Placing
}

// Fits reports whether a target places each of the file's shards, on servers that stay.
func (c *Config) Fits(target *Target) bool {
	strays := func(p Placing) bool { return len(p.all().without(c.staying(target.Leaving))) > 0 }
	return target != nil && len(target.Shards) == c.Shards() && !slices.ContainsFunc(target.Shards, strays)
}

// Down has, by shard, the leaving servers whose replica or witness of it is out of service.
type Down map[domain.ShardID]Machines

// copiesAtOnce is how many replicas one server receives in a round. Each shard is a replica short until its copy is whole.
const copiesAtOnce = 2

// Route returns the moves that lead to a target. A round has one step of each shard: a move, a swap of a replica and a witness, or all its first witnesses.
// Each step follows from where the shard then is, so from any point on the way the rest of the route is the same.
//
// Invariant (termination): no step takes a quorum away, or lets a host or site stop a shard that it could not stop before.
func (c *Config) Route(target *Target, down Down) (rounds [][]Move, _ error) {
	t, staying := c.Topology(), c.staying(target.Leaving)
	for shard := range domain.ShardID(c.Shards()) {
		j := journey{config: c, shard: shard, at: PlacingIn(t, shard), wanted: target.Shards[shard], staying: staying, down: down[shard]}
		steps, err := j.steps()
		if err != nil {
			return nil, err
		}
		round := 0
		for _, step := range steps {
			sameReceiver := func(m Move) bool { return !m.Witness && !step[0].Witness && m.To == step[0].To }
			for round < len(rounds) && len(where(rounds[round], sameReceiver)) == copiesAtOnce {
				round++
			}
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], step...)
			round++
		}
	}
	return rounds, nil
}

// checkTarget fails unless there is a route, and no shard is weaker at its end.
func (c *Config) checkTarget(target *Target, down Down) error {
	rounds, err := c.Route(target, down)
	if err != nil {
		return err
	}
	after, err := c.After(slices.Concat(rounds...)...)
	if err != nil {
		return err
	}
	if weakness := after.weakerThan(c); weakness != "" {
		return wouldWeaken(weakness)
	}
	return nil
}

func wouldWeaken(how string) error {
	return fmt.Errorf("afterwards %s: first add a server on another host or site", how)
}

func (c *Config) staying(leaving Machines) (staying Machines) {
	for _, s := range c.Holders() {
		staying = append(staying, s.ID)
	}
	return staying.without(leaving)
}

// A journey takes one shard to its place.
type journey struct {
	config        *Config
	shard         domain.ShardID
	at, wanted    Placing
	staying, down Machines
	obstacle      error // to the first move that was ruled out since the last step
}

func (j *journey) steps() (steps [][]Move, _ error) {
	for step := j.next(); step != nil; step = j.next() {
		steps = append(steps, step)
		j.at = j.at.after(step...)
	}
	if len(j.at.all().without(j.staying))+len(j.moves(j.direct)) > 0 {
		return nil, cmp.Or(j.obstacle, fmt.Errorf("no server is free for shard %d: first run tollgate machine add", j.shard))
	}
	if first := j.firstWitnesses(); first != nil {
		steps = append(steps, first)
	}
	return steps, nil
}

// next returns the first step that is allowed, or nil. It puts a witness and a replica on one host only if there is no other way off a server that is leaving.
func (j *journey) next() []Move {
	if step := j.first(j.allowsApart); step != nil || len(j.at.all().without(j.staying)) == 0 {
		return step
	}
	return j.first(j.allows)
}

func (j *journey) allowsApart(step ...Move) bool {
	if !j.allows(step...) {
		return false
	}
	joins := j.config.hasFourthParty(j.at) && !j.config.hasFourthParty(j.at.after(step...))
	if joins {
		j.obstacle = cmp.Or(j.obstacle, wouldWeaken(fmt.Sprintf("one host has a replica and a witness of shard %d", j.shard)))
	}
	return !joins
}

func (j *journey) first(allows func(...Move) bool) []Move {
	j.obstacle = nil
	for _, m := range slices.Concat(j.moves(j.direct), j.moves(j.detours)) {
		if allows(m) {
			return []Move{m}
		}
	}
	for _, replica := range j.at.Replicas.among(j.wanted.Witnesses) {
		for _, witness := range j.at.Witnesses.among(j.wanted.Replicas) {
			if swap := []Move{{j.shard, replica, witness, false}, {j.shard, witness, replica, true}}; allows(swap...) {
				return swap
			}
		}
	}
	return nil
}

// moves lists some for all that is out of place, the most urgent first, and for each those within its site first.
func (j *journey) moves(destinations func(Move) Machines) (moves []Move) {
	sources := slices.Concat(j.at.Replicas.without(j.wanted.Replicas), j.at.Witnesses.without(j.wanted.Witnesses))
	sources = firstThose(sources, func(id domain.MachineID) bool { return !slices.Contains(j.staying, id) })
	sources = firstThose(sources, func(id domain.MachineID) bool { return j.sharesSite(id, j.at.all().among(j.down)...) }) // it may be in their way
	sources = firstThose(sources, func(id domain.MachineID) bool { return slices.Contains(j.down, id) })
	for _, from := range sources {
		m := Move{Shard: j.shard, From: from, Witness: slices.Contains(j.at.Witnesses, from)}
		for _, to := range firstThose(destinations(m).without(j.at.all()), func(id domain.MachineID) bool { return j.sharesSite(id, from) }) {
			m.To = to
			moves = append(moves, m)
		}
	}
	return moves
}

func firstThose(all Machines, early func(domain.MachineID) bool) Machines {
	first := where(all, early)
	return append(first, all.without(first)...)
}

func (j *journey) sharesSite(id domain.MachineID, with ...domain.MachineID) bool {
	return slices.ContainsFunc(with, func(other domain.MachineID) bool { return j.config.Server(other).site() == j.config.Server(id).site() })
}

func (j *journey) direct(m Move) Machines {
	if m.Witness {
		return j.wanted.Witnesses
	}
	return j.wanted.Replicas
}

// detours are for what must leave and cannot go straight to its place, and for a witness that is in a replica's.
func (j *journey) detours(m Move) Machines {
	aside := j.staying.without(j.wanted.all())
	switch {
	case !slices.Contains(j.staying, m.From):
		aside = append(aside, j.wanted.all()...)
	case !m.Witness || !slices.Contains(j.wanted.Replicas, m.From):
		return nil
	}
	others := j.at.all().without(Machines{m.From})
	return firstThose(aside, func(id domain.MachineID) bool { return !j.config.shareAHost(Machines{id}, others) })
}

func (j *journey) allows(step ...Move) bool {
	var obstacle error
	m, down := step[0], j.at.all().among(j.down)
	isDown := slices.Contains(down, m.From)
	switch stopper := j.config.newStopper(j.shard, j.at.after(step...), j.at); {
	case stopper != "" && len(j.at.Replicas) > 1:
		obstacle = wouldWeaken(stopper)
	case len(down) == 0:
	// The successor of a witness that is down begins only when every replica has heard of it.
	case len(step) > 1, isDown && m.Witness && len(j.at.Replicas.among(down)) > 0, !isDown && !j.at.Outlasts(append(down, m.From)):
		obstacle = fmt.Errorf("shard %d cannot do without server %d while servers %v are down: first add a server in their place", j.shard, m.From, down)
	}
	j.obstacle = cmp.Or(j.obstacle, obstacle)
	return obstacle == nil
}

// firstWitnesses gives a shard that has none those that it should have, unless they would let a host or site stop it.
func (j *journey) firstWitnesses() (moves []Move) {
	witnessed := Placing{j.at.Replicas, j.wanted.Witnesses}
	if len(j.at.Witnesses) > 0 || j.config.newStopper(j.shard, witnessed, j.at) != "" {
		return nil
	}
	for _, id := range j.wanted.Witnesses {
		moves = append(moves, Move{Shard: j.shard, To: id, Witness: true})
	}
	return moves
}
