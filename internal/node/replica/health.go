package replica

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// This file reads the mesh's table of health for the rules of elections.

const (
	// A leader whose round trips take distantRoundTrip cannot answer a call in the time that a door allows. Under nearRoundTrip it easily can.
	distantRoundTrip, nearRoundTrip = time.Second, 300 * time.Millisecond
	// A disk lags while its present write has taken stuckAfter longer than two of the others'.
	stuckAfter = 7 * tick
)

func (r *Replica) health(id domain.ReplicaID) peer.Health { return r.Network.ReplicaHealth(id) }

// withWrite is how long a replica may take over an answer that needs a write.
func withWrite(h peer.Health) time.Duration { return h.Slowness() + h.Writing }

func roundTrip(h peer.Health) time.Duration { return h.RoundTrip }

// mayAnswer allows for a path that has just turned slow: its packets still come, but acknowledge nothing new for a round trip.
func mayAnswer(h peer.Health) bool {
	return h.Answers || h.Alive && h.RoundTrip < distantRoundTrip+heartbeatEvery
}

// quorumSlowness returns how long the quickest quorum of the living may now take to answer, by some
// measure of a replica. If too few live for a quorum, it is that of their quickest majority, or else 0.
func (r *Replica) quorumSlowness(measure func(peer.Health) time.Duration) time.Duration {
	replicas, witnesses := make([]time.Duration, 0, 8), make([]time.Duration, 0, 8)
	for _, id := range r.Replicas {
		if h := r.health(id); mayAnswer(h) {
			replicas = append(replicas, measure(h))
		}
	}
	for _, id := range r.Witnesses {
		if h := r.Network.WitnessHealth(id); mayAnswer(h) {
			witnesses = append(witnesses, h.Slowness())
		}
	}
	slices.Sort(replicas)
	slices.Sort(witnesses)
	majority := len(r.Replicas)/2 + 1
	if len(replicas) < majority {
		return 0
	}
	oneMore := replicas[majority:]
	if len(witnesses) > len(r.Witnesses)/2 {
		oneMore = append(oneMore, witnesses[len(r.Witnesses)/2])
	}
	if len(r.Witnesses) == 0 || len(oneMore) == 0 {
		return replicas[majority-1]
	}
	return max(replicas[majority-1], slices.Min(oneMore))
}

// mostReplicas reports whether something is so of a majority.
func (r *Replica) mostReplicas(such func(domain.ReplicaID, peer.Health) bool) bool {
	count := 0
	for _, id := range r.Replicas {
		if such(id, r.health(id)) {
			count++
		}
	}
	return 2*count > len(r.Replicas)
}

// diskLags reports whether this replica's disk is stuck, or much worse than those of most replicas.
func (r *Replica) diskLags() bool {
	own := r.Network.WritingFor()
	return own > stuckAfter && r.mostReplicas(func(_ domain.ReplicaID, h peer.Health) bool { return h.Answers && own > stuckAfter+2*h.Writing })
}

// isDistant reports whether the round trip to a replica takes distantRoundTrip, while this one reaches a majority of others promptly.
func (r *Replica) isDistant(other peer.Health) bool {
	return other.RoundTrip >= distantRoundTrip &&
		r.mostReplicas(func(_ domain.ReplicaID, h peer.Health) bool { return h.Direct && h.RoundTrip < nearRoundTrip })
}

// majorityIsPrompt reports whether the replicas that are not late are a majority. If not, a late leader is no worse than the rest.
// Otherwise: all paths turn slow; each follower finds the leader dark, and campaigns at every tick; an old answer elects one, for nothing.
func (r *Replica) majorityIsPrompt() bool {
	return r.mostReplicas(func(_ domain.ReplicaID, h peer.Health) bool { return h.Lateness == 0 })
}
