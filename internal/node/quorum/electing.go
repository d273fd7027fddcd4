package quorum

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// Vote takes a replica's vote in the present trial or campaign. If the voter's log forks from this one, fork is its end.
func (g *Gate) Vote(rank int, fork domain.Position) {
	g.replicas[rank] = replica{backs: true, fork: fork}
}

// Withdraw gives the present trial up, if there is one.
func (g *Gate) Withdraw() {
	if g.role == Trying {
		g.replicas[g.Self].backs = false
	}
}

// Won reports whether a quorum has voted in the present trial or campaign.
//
// Invariant (durability): that includes this replica. Otherwise: it leads before its disk has the term; it restarts; it leads in that term again.
func (g *Gate) Won() bool {
	stands := (g.role == Trying && !g.awaitsWitnesses() || g.role == Campaigning) && g.replicas[g.Self].backs
	return stands && !g.BelowFloor() && g.isQuorum(g.voteCounts, func(w *witness) bool { return w.backs })
}

// awaitsWitnesses holds a trial up until they could have objected. Otherwise: every replica goes back; they are nearer to each other than to the witnesses; they elect one.
func (g *Gate) awaitsWitnesses() bool {
	return g.Witnesses > 0 && g.leaderless < Patience && !g.mostWitnesses(func(w *witness) bool { return w.heard })
}

// Voters returns the replicas whose votes count.
func (g *Gate) Voters() (ranks []int) {
	for rank := range g.replicas {
		if g.voteCounts(&g.replicas[rank]) {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// voteCounts leaves out a voter whose log forks from this one, since its side may be the one that was confirmed.
// That is not so if most witnesses' floors are on this side, and as far on as that log's end.
func (g *Gate) voteCounts(r *replica) bool {
	outweighs := func(w *witness) bool { return w.backs && g.Log.Has(w.said.Floor) && !w.said.Floor.Behind(r.fork) }
	return r.backs && (r.fork == domain.Position{} || g.mostWitnesses(outweighs))
}

// BelowFloor reports whether a witness has shown a floor that the log does not cover, and most have yet to show one that it does.
// That entry may have been confirmed. So even the votes of all the replicas do not elect the log, since all their disks may be old.
func (g *Gate) BelowFloor() bool {
	objects := slices.ContainsFunc(g.witnesses, func(w witness) bool { return w.said != nil && !g.covers(w.said.Floor) })
	return objects && !g.mostWitnesses(func(w *witness) bool { return g.covers(w.said.Floor) })
}

// HasMostFloors reports whether most witnesses have records, with floors that the log covers. They have then confirmed no log that forks from it.
func (g *Gate) HasMostFloors() bool {
	return g.mostWitnesses(func(w *witness) bool { return w.said.Standing != peer.Blank && g.covers(w.said.Floor) })
}

// LostFork reports whether the log has other entries than those at most witnesses' floors, in their term. It can then never
// win. Its replica must give those entries up, or it would refuse its vote to a shorter log that can.
func (g *Gate) LostFork() bool {
	end := g.Log.SummedEnd()
	return g.mostWitnesses(func(w *witness) bool { return !g.covers(w.said.Floor) && !end.Behind(w.said.Floor.Position) })
}
