package clusterfile

import (
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Placing says which servers have one shard's replicas and witnesses.
type Placing struct{ Replicas, Witnesses Machines }

// PlacingIn returns a shard's.
func PlacingIn(t *domain.Topology, shard domain.ShardID) Placing {
	return Placing{t.MachinesOf(shard), t.Witnesses(shard)}
}

func (p Placing) all() Machines { return slices.Concat(p.Replicas, p.Witnesses) }

func (p Placing) after(moves ...Move) Placing {
	for _, m := range moves {
		moved := &p.Replicas
		if m.Witness {
			moved = &p.Witnesses
		}
		*moved = slices.Clone(*moved)
		(*moved)[slices.Index(*moved, m.From)] = m.To
	}
	return p
}

// Outlasts reports whether the shard has a quorum without some servers.
func (p Placing) Outlasts(gone Machines) bool {
	left, majority := len(p.Replicas.without(gone)), len(p.Replicas)/2+1
	witnessed := len(p.Witnesses) == 0 || len(p.Witnesses.without(gone)) > len(p.Witnesses)/2
	return left > majority || left == majority && witnessed
}

// newStopper names a host or site whose loss would stop a shard in one placing, and not in an earlier one. It is empty if there is none.
func (c *Config) newStopper(shard domain.ShardID, now, was Placing) string {
	both := slices.Concat(now.all(), was.all())
	for _, id := range now.all() {
		for _, place := range c.Server(id).failsWith() {
			there := where(both, func(other domain.MachineID) bool { return slices.Contains(c.Server(other).failsWith(), place) })
			if now.Outlasts(there) || !was.Outlasts(there) {
				continue
			}
			if n := len(now.Replicas.among(there)); n > len(now.Replicas)/2 {
				return fmt.Sprintf("%s has %d of shard %d's %d servers, so the shard stops if it fails", place, n, shard, len(now.Replicas))
			}
			return fmt.Sprintf("%s has a replica and most witnesses of shard %d, so the shard stops if it fails", place, shard)
		}
	}
	return ""
}

// failsWith names the server's host and, if it has one, its site.
func (s Server) failsWith() []string {
	if s.Site == "" {
		return []string{"host " + host(s.Peer)}
	}
	return []string{"host " + host(s.Peer), "site " + s.Site}
}

// hasFourthParty reports whether a shard has witnesses, and none on a replica's host.
func (c *Config) hasFourthParty(p Placing) bool {
	return len(p.Witnesses) > 0 && !c.shareAHost(p.Replicas, p.Witnesses)
}

// weakerThan says how some shard is weaker than it was in an earlier file, or than the shard that it has been split from. It is empty if none is.
func (c *Config) weakerThan(earlier *Config) string {
	after, before := c.Topology(), earlier.Topology()
	listed := domain.Sharding{Founded: earlier.founded(), Count: earlier.Shards()}
	for shard := range domain.ShardID(c.Shards()) {
		now, was := PlacingIn(after, shard), PlacingIn(before, listed.Forebear(shard))
		if stopper := c.newStopper(shard, now, was); stopper != "" && len(now.Replicas) > 1 {
			return stopper
		}
		if c.hasFourthParty(was) && !c.hasFourthParty(now) {
			return c.NoFourthParty()
		}
	}
	return ""
}
