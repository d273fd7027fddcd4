package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// This file says which replica should lead: the first in the order that the layout prefers, of those that are
// fit and have processor time to spare. So leaders gather, and most of what they tell each other stays within a machine or a site.

// A leader moves for the sake of place or load only at its shard's moment in each placingRound. Otherwise: all of a
// machine's leaders find it crowded at once; all leave before it is measured again; so the next machine is crowded.
const placingRound = 4 * time.Second

type placing struct {
	round   time.Duration // the number of the last placingRound in which its moment came
	absence peer.Absence
	// reputations are those of the replicas' machines, by rank.
	reputations []peer.Reputation
}

// noteReputations is for each tick, in any role.
func (r *Replica) noteReputations() {
	if r.placing.reputations == nil {
		r.placing.reputations = make([]peer.Reputation, len(r.Replicas))
	}
	for rank, id := range r.Replicas {
		r.placing.reputations[rank].Note(r.health(id).Fitness, r.elections.tickSpan)
	}
}

// leadOrder returns all the replicas in the order in which they should campaign. Those that
// are much fitter go first, and the last leader goes last. That is 0 if there has been none.
func (r *Replica) leadOrder(last domain.ReplicaID) []domain.ReplicaID {
	order := slices.Clone(r.Network.Preferred())
	if order == nil { // they take turns, and shards begin with different ones, which spreads the leaders over the sites
		first := int(r.Store.Label.Shard) % len(r.Replicas)
		if last != 0 {
			first = r.rank(last) + 1
		}
		order = slices.Concat(r.Replicas[first:], r.Replicas[:first])
	}
	ahead := make([]int, len(order)) // by rank
	fitness := make([]peer.Fitness, len(order))
	for i, id := range r.Replicas {
		fitness[i] = r.health(id).Fitness
	}
	for i, id := range r.Replicas {
		for j, other := range r.Replicas {
			if id == last || other != last && fitness[j].Fitter(fitness[i]) {
				ahead[i]++
			}
		}
	}
	slices.SortStableFunc(order, func(a, b domain.ReplicaID) int { return cmp.Compare(ahead[r.rank(a)], ahead[r.rank(b)]) })
	return order
}

// moveIfMisplaced has a leader give way if another replica should lead.
func (r *Replica) moveIfMisplaced() {
	own, moment := r.health(r.Self), r.momentHasCome()
	to, why := r.fitterReplica(own), "is fitter"
	giveWay := r.GiveWay
	switch {
	case to != 0 || !moment:
	case own.Load.TooBusyToLead():
		to, why = r.roomierReplica(own, r.leadOrder(r.Self), peer.Load.Relieves), "has more processor time to spare"
	default:
		preferred := r.Network.Preferred()
		to, why = r.roomierReplica(own, preferred[:max(slices.Index(preferred, r.Self), 0)], peer.Load.HasRoomFor), "is preferred"
		giveWay = r.HandOver
	}
	if to != 0 && giveWay(to) == nil {
		r.Log.Info("handing leadership over to a replica that "+why, "to", r.server(to), "its_delay", r.health(to).Fitness.Delay(), "fitness", own.Fitness, "load", own.Load)
	}
}

// momentHasCome reports that once in each placingRound. The golden ratio spaces any machine's shards about evenly.
func (r *Replica) momentHasCome() bool {
	at := r.Clock.Now() + time.Duration(float64(r.Store.Label.Shard)*math.Phi*float64(placingRound))
	last := r.placing.round
	r.placing.round = at / placingRound
	return r.placing.round != last && at%placingRound < placingRound/16 // or else it was not leading then
}

// fitterReplica returns one that can be counted on to be much fitter than this one, or 0. A slow follower costs
// little, since a majority need not include it. A slow leader slows every payment on its shard.
func (r *Replica) fitterReplica(own peer.Health) domain.ReplicaID {
	fitter := func(id domain.ReplicaID) bool {
		return r.placing.reputations[r.rank(id)].Expect(r.health(id).Fitness).Fitter(own.Fitness) && r.isSoundSuccessor(id)
	}
	if !slices.ContainsFunc(r.Replicas, fitter) {
		return 0
	}
	order := r.leadOrder(r.Self)
	if own.Load.TooBusyToLead() && own.Load.Leads > 1 { // together they would be too much for the next machine too
		r.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	}
	return firstOf(order, fitter)
}

// roomierReplica returns the first of some that is about as fit as this one, and whose machine can take the lead from this one's. Or it returns 0.
func (r *Replica) roomierReplica(own peer.Health, ids []domain.ReplicaID, canTake func(theirs, own peer.Load) bool) domain.ReplicaID {
	return firstOf(ids, func(id domain.ReplicaID) bool {
		theirs := r.health(id)
		return !theirs.Absent && theirs.Fitness.AsFit(own.Fitness) && canTake(theirs.Load, own.Load) && r.isSoundSuccessor(id)
	})
}

// isSoundSuccessor looks at its last round and write too, since fitness takes seconds to show that a disk has turned slow.
func (r *Replica) isSoundSuccessor(id domain.ReplicaID) bool {
	return r.mayTakeOver(id) && max(r.health(id).Round, r.health(id).Writing) < tooSlowToHandOver
}

func firstOf(ids []domain.ReplicaID, wanted func(domain.ReplicaID) bool) domain.ReplicaID {
	if i := slices.IndexFunc(ids, wanted); i >= 0 {
		return ids[i]
	}
	return 0
}

// GiveWay is HandOver for a leader that should not soon be handed the lead back for being preferred.
func (r *Replica) GiveWay(to domain.ReplicaID) *domain.Problem {
	if problem := r.HandOver(to); problem != nil {
		return problem
	}
	r.placing.absence.Begin(r.Clock.Now())
	r.Network.BeAbsentUntil(r.placing.absence.Until)
	return nil
}
