package witness

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// An offer is the last that a shard's leader has made, with the last endorsement of each follower. It is only in memory.
//
// It makes the mark that the leader would make if it had those followers' acknowledgements, and so saves the trip to the leader.
// The record then takes or refuses that like any other mark.
type offer struct {
	leader       domain.ReplicaID
	request      *peer.WitnessRequest // nil until the first
	endorsements []*peer.Endorsement  // by rank
	marked       uint64               // the index of the last mark that it made in this term
}

// hear takes an offer or an endorsement. It returns a mark if a majority is now known to have synced more, and otherwise nil.
func (o *offer) hear(replicas []domain.ReplicaID, from domain.ReplicaID, message peer.Message) *peer.WitnessRequest {
	if len(o.endorsements) != len(replicas) {
		o.endorsements = make([]*peer.Endorsement, len(replicas))
	}
	switch m := message.(type) {
	case *peer.WitnessRequest:
		if o.request == nil || m.Term != o.request.Term || m.Life != o.request.Life {
			o.marked = 0
		}
		o.leader = from
		o.request = m
	case *peer.Endorsement:
		o.endorsements[slices.Index(replicas, from)] = m
	}
	if o.request == nil {
		return nil
	}
	at, sums := o.request.At, o.request.Sums
	for at.Index > o.marked {
		if o.hasMajority(replicas, at) {
			return o.mark(at, sums)
		}
		if len(sums) == 0 {
			break
		}
		at.Index--
		at.Sum = sums[len(sums)-1]
		sums = sums[:len(sums)-1]
	}
	return nil
}

// mark names no nonce, and so proves no witness.
func (o *offer) mark(at domain.SummedPosition, sums []uint64) *peer.WitnessRequest {
	o.marked = at.Index
	m := o.request
	return &peer.WitnessRequest{Shard: m.Shard, Purpose: peer.Mark, Tag: m.Tag, Life: m.Life, Known: m.Known, Term: m.Term, At: at, Replaces: m.Replaces, Sums: sums}
}

// hasMajority counts the leader, and the followers that have endorsed one of the offer's entries.
//
// Invariant (durability): the sums must agree. Otherwise: all the replicas settle an entry, with the witnesses out of reach;
// the leader is resumed, and offers another in its place; the old endorsements make that the floor, which beats the settled one.
func (o *offer) hasMajority(replicas []domain.ReplicaID, at domain.SummedPosition) bool {
	count := 1
	for rank, e := range o.endorsements {
		if e != nil && replicas[rank] != o.leader && e.Names(at) && o.leaderWouldCount(rank, e) {
			count++
		}
	}
	return count > len(replicas)/2
}

// leaderWouldCount reports whether an endorsement is from the incarnation that the leader knows, and has no news of another.
func (o *offer) leaderWouldCount(rank int, e *peer.Endorsement) bool {
	known := o.request.Known
	noNews := slices.EqualFunc(e.Known, known, func(theirs, leaders peer.Incarnation) bool { return theirs.Number <= leaders.Number })
	return e.Life == o.request.Life && noNews && rank < len(known) && e.Known[rank].Number == known[rank].Number
}
