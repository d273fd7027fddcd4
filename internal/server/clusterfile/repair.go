package clusterfile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Damage is what one shard's leader sees.
type Damage struct {
	Shard domain.ShardID
	// Out have a replica or witness of the shard that is out of service. Dead are those of them where it has been down for RepairAfter.
	Out, Dead Machines
	// Silent are all the servers that it does not hear, and Full those whose disks are nearly so.
	Silent, Full Machines
	// Copying has a server once for each of its replicas, of any shard, that is catching up.
	Copying Machines
}

// Repair returns the next move that mends a shard with a dead seat, or says why there is none.
//
// Invariant (termination): it moves only what is dead, from a shard that has a quorum without all that is out, and lets no host or site stop a shard that it could not stop before.
func (c *Config) Repair(d Damage) (Move, error) {
	t := c.Topology()
	at := PlacingIn(t, d.Shard)
	dead := at.all().among(d.Dead) // replicas first
	holders := c.staying(nil)
	switch silent := holders.among(d.Silent); {
	case c.RepairAfter == 0 || c.FromFiles:
		return Move{}, errors.New("that needs repair_after in the cluster file, and no from_files")
	case len(dead) == 0:
		return Move{}, errors.New("none of its servers is down")
	case 3*len(silent) > len(holders):
		return Move{}, fmt.Errorf("%d of the %d servers are silent, which is over a third: start them, or remove those that are lost", len(silent), len(holders))
	case !at.Outlasts(slices.Concat(d.Out, dead)):
		return Move{}, errors.New("too few of its replicas and witnesses are in service")
	}
	m := c.MoveOf(d.Shard, dead[0], 0)
	awaited := at.Replicas
	if m.Witness {
		awaited = at.all()
	}
	if waiting := awaited.among(d.Out).without(dead); len(waiting) > 0 {
		return Move{}, fmt.Errorf("it waits for server %d", waiting[0])
	}
	fit := where(holders.without(slices.Concat(at.all(), d.Silent, d.Full)), func(id domain.MachineID) bool {
		after := at.after(Move{d.Shard, m.From, id, m.Witness})
		return c.newStopper(d.Shard, after, at) == "" && (c.hasFourthParty(after) || !c.hasFourthParty(at))
	})
	if len(fit) == 0 {
		return Move{}, fmt.Errorf("no server with room can stand in for server %d without weakening the shard: add one in its site", m.From)
	}
	burden := func(id domain.MachineID) []int {
		if m.Witness {
			return []int{len(t.Witnessed(id)), len(t.ReplicasOn(id))}
		}
		return []int{len(t.ReplicasOn(id)), len(t.Witnessed(id))}
	}
	m.To = slices.MinFunc(fit, func(a, b domain.MachineID) int { return slices.Compare(burden(a), burden(b)) })
	if !m.Witness && len(d.Copying.among(Machines{m.To})) >= copiesAtOnce {
		return Move{}, fmt.Errorf("server %d is to have it, and is copying others first", m.To)
	}
	return m, nil
}
