package quorum

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A mark that the leader sends after a majority's acknowledgements costs an entry a second round trip. So it may instead
// offer each entry as soon as it has synced it, and leave the witnesses to hear from the followers: see peer.Endorsement.
// A floor means the same either way. journal/offers.md has the alternatives.

const (
	// endorsedWithin is how long after a majority's acknowledgements an entry is left to the endorsements. Then the leader marks it itself.
	endorsedWithin = 5 * time.Millisecond
	// maxSums bounds those in an offer or a mark. A witness that is further behind is offered nothing.
	maxSums = 128
	// endorsedSums is how far a follower may be ahead of its leader's offers, and still endorse them.
	endorsedSums = 8
)

// endorsing times the oldest entry that a majority has, and that is not settled.
type endorsing struct {
	index   uint64
	until   time.Duration
	overdue bool
}

// offer returns the next offer to a witness, if one is due. It has taken a mark in this term, so no rule about earlier floors applies.
//
// Invariant (termination): an offer names only what the leader has synced. Otherwise: one follower endorses
// an entry; the power fails, and that follower does not come back; the other two cannot reach the floor.
func (g *Gate) offer(w *witness) (_ peer.WitnessRequest, made bool) {
	index := g.replicas[g.Self].acked
	if !g.Offers || g.role != Leading || index <= max(w.offered, g.lead.markable()) || w.said == nil {
		return peer.WitnessRequest{}, false
	}
	floor := w.said.Floor
	if w.said.Standing != peer.Proven || floor.Term != g.term || !g.Log.Has(floor) || index-floor.Index > maxSums {
		return peer.WitnessRequest{}, false
	}
	w.offered = index
	at, _ := g.Log.At(index)
	return peer.WitnessRequest{Purpose: peer.OfferedMark, Tag: g.round, Term: g.term, At: at, Replaces: floor, Sums: g.sumsBetween(floor, at)}, true
}

// awaitEndorsements returns when the leader will stop waiting for them.
func (g *Gate) awaitEndorsements(now time.Duration) (due time.Duration) {
	l, e := &g.lead, &g.lead.endorsing
	if !g.Offers || g.role != Leading || !l.unsettled() {
		return Never
	}
	if e.index <= l.settled {
		*e = endorsing{index: l.majority, until: now + endorsedWithin}
	}
	e.overdue = now >= e.until
	if e.overdue {
		return Never
	}
	return e.until
}

// leavesToFollowers reports whether a witness can be expected to take all that may be marked, with no further word from the leader.
func (g *Gate) leavesToFollowers(w *witness) bool {
	return g.Offers && w.offered >= g.lead.markable() && !g.lead.endorsing.overdue
}

// sumsBetween returns nothing unless both positions are in one term, and near enough.
func (g *Gate) sumsBetween(from, to domain.SummedPosition) []uint64 {
	if from.Term != to.Term || to.Index <= from.Index || to.Index-from.Index > maxSums {
		return nil
	}
	return g.sumsBefore(to, to.Index-from.Index-1)
}

// sumsBefore returns those of up to so many entries, in the term of the one that they precede.
func (g *Gate) sumsBefore(last domain.SummedPosition, count uint64) []uint64 {
	sums := make([]uint64, 0, count)
	for index := last.Index - count; index < last.Index; index++ {
		if at, found := g.Log.At(index); found && at.Term == last.Term {
			sums = append(sums, at.Sum)
		}
	}
	return sums
}

// Endorse returns a follower's endorsement, without its shard, life and incarnations. The follower is acknowledging
// an index to the leader of a term. It returns nil if the witnesses have no use for one.
func (g *Gate) Endorse(term, index, committed uint64) *peer.Endorsement {
	at, _ := g.Log.At(index)
	if at.Term != term || index <= committed {
		return nil
	}
	return &peer.Endorsement{At: at, Sums: g.sumsBefore(at, min(index-committed-1, endorsedSums))}
}
