package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A replica reads no message while it syncs. From slowRound on, each wait for one is a large part of the time that a door allows a call.
const slowRound = 300 * time.Millisecond

// A leader whose round trips take distantRoundTrip cannot answer a call in the time that a door allows.
const distantRoundTrip = time.Second

func (r *Replica) health(id domain.ReplicaID) peer.Health { return r.Network.ReplicaHealth(id) }

// These three are measures for quickest.

func (r *Replica) round(id domain.ReplicaID) (_ time.Duration, alive bool) {
	h := r.health(id)
	return h.Round, h.Alive
}

func (r *Replica) slowness(id domain.ReplicaID) (_ time.Duration, alive bool) {
	h := r.health(id)
	return h.Slowness(), h.Answers
}

func (r *Replica) witnessSlowness(id domain.MachineID) (_ time.Duration, alive bool) {
	h := r.Network.WitnessHealth(id)
	return h.Slowness(), h.Answers
}

// quickestMajority returns the most that measure gives within the quickest majority of the living replicas, or 0 if too few live.
func (r *Replica) quickestMajority(measure func(domain.ReplicaID) (_ time.Duration, alive bool)) time.Duration {
	most, _ := quickest(len(r.Replicas)/2+1, r.Replicas, measure)
	return most
}

// quickest returns the most that measure gives within the quickest n of some replicas or witnesses, if so many live.
func quickest[ID any](n int, ids []ID, measure func(ID) (_ time.Duration, alive bool)) (most time.Duration, enough bool) {
	var living []time.Duration
	for _, id := range ids {
		if took, alive := measure(id); alive {
			living = append(living, took)
		}
	}
	if len(living) < n {
		return 0, false
	}
	slices.Sort(living)
	return living[n-1], true
}

// MajorityIsSlow reports whether every majority has a replica whose rounds of work are slow, as of the last tick.
func (r *Replica) MajorityIsSlow() bool { return r.elections.majorityRound >= slowRound }

// awaitsSlowMajority reports whether a leader should propose no more until what it has synced has been applied. Then a call waits for two syncs at most.
// Otherwise: it waits for the sync under way; then for its entry's; and that is acknowledged just after the leader has begun a third.
func (r *Replica) awaitsSlowMajority() bool {
	return r.MajorityIsSlow() && r.applied.Index < r.Store.Log.End().Index
}

// ownDiskTurnedSlow times a disk that has seemed quick, before a campaign against a leader whose server is alive. It has had nothing to sync
// since the leader fell silent. Otherwise: all the disks turn slow, the leader's first; this replica raises its term; by the end
// of that sync the leader is back, and has given the others more entries; so this one deposes it, and cannot win.
func (r *Replica) ownDiskTurnedSlow() bool {
	e := &r.elections
	if _, alive := r.slowness(e.lastLeader); !alive || e.lastTerm == 0 || e.lastSync >= slowRound || e.syncedAt >= e.ledAt+electionTimeout {
		return false
	}
	r.remember()
	return e.lastSync >= heartbeatEvery
}

// campaignIfDeposedForNothing has a slow shard's leader campaign at once, if it has met a higher term in which it has no vote and knows no leader.
// That term's candidate has most likely lost, and waiting for the timeout and the turns would take as long again as the election.
func (r *Replica) campaignIfDeposedForNothing(status raft.BasicStatus) {
	e := &r.elections
	deposed := e.lastLeader == r.Self && e.lastTerm != 0 && status.GetTerm() > max(e.lastTerm, e.retriedIn)
	if deposed && status.Lead == raft.None && status.GetVote() == raft.None && r.MajorityIsSlow() && r.willing() {
		e.retriedIn = status.GetTerm()
		_ = r.raft.Campaign() // it needs a majority's consent to raise the term
		r.postponeCampaign()
	}
}

// leaderIsGone reports whether a follower has stopped hearing its leader's server, while a majority answers. However slow
// a server's disk or path is, its packets keep coming. So the time that a slow shard allows its leader would be wasted.
func (r *Replica) leaderIsGone(status raft.BasicStatus) bool {
	e := &r.elections
	_, alive := r.round(e.lastLeader)
	return !alive && status.RaftState == raft.StateFollower && status.GetTerm() == e.lastTerm && r.quickestMajority(r.slowness) > 0
}

func (r *Replica) leaderIsDistant(status raft.BasicStatus) bool {
	return status.RaftState != raft.StateLeader && r.isDistant(r.elections.lastLeader)
}

// isDistant reports whether the round trip to a replica takes distantRoundTrip, while this one reaches a majority of others promptly.
func (r *Replica) isDistant(other domain.ReplicaID) bool {
	if other == r.Self || r.health(other).RoundTrip < distantRoundTrip {
		return false
	}
	near := 0
	for _, id := range r.Replicas {
		if id == r.Self || id != other && r.health(id).Direct && r.health(id).RoundTrip < slowRound {
			near++
		}
	}
	return 2*near > len(r.Replicas)
}

// leadersLateness is the mesh's Lateness, but a leader that stays distant grows later too, however used to that the mesh is.
// Otherwise: the queue on the leader's link grows little by little; patience and the timeout grow with it; so it leads on, seconds behind.
func (r *Replica) leadersLateness() int {
	e := &r.elections
	return max(r.health(e.lastLeader).Lateness, int((e.distantFor-electionTimeout)/turn))
}

// majorityIsPrompt reports whether the replicas that are not late are a majority. If not, a late leader is no worse than the rest.
// Otherwise: all paths turn slow; each follower finds the leader dark, and campaigns at every tick; an old answer elects one, for nothing.
func (r *Replica) majorityIsPrompt() bool {
	prompt := 0
	for _, id := range r.Replicas {
		if r.health(id).Lateness == 0 {
			prompt++
		}
	}
	return 2*prompt > len(r.Replicas)
}

// yieldTo keeps a slow shard's replica out of an election for two answers' time, once it has told a rival that it would vote for it.
// Otherwise: the rival takes a slow sync or round trip to ask for that vote; this one's turn comes meanwhile; the votes are split.
// It does not yield again for a timeout after that, so a rival that cannot win does not keep it out.
func (r *Replica) yieldTo(request *raftpb.Message) {
	e, status, now := &r.elections, r.raft.BasicStatus(), r.Clock.Now()
	rival, end := domain.ReplicaID(request.GetFrom()), r.Store.Log.End()
	rivalsEnd := domain.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	switch {
	case now < r.yieldsUntil()+e.timeout:
	case request.GetTerm() <= status.GetTerm() || rivalsEnd.Behind(end): // it has been refused
	case status.RaftState == raft.StateLeader || status.Lead != raft.None && now-e.ledAt < e.timeout: // likewise
	case status.RaftState == raft.StatePreCandidate && rivalsEnd == end && r.precedes(rival): // their requests have crossed, and the rival yields
	default:
		e.yieldedAt = now
	}
}

// yieldsUntil goes by the present slowness. A shard that has just turned slow may learn that only from the first answer to its own request.
func (r *Replica) yieldsUntil() time.Duration {
	e := &r.elections
	if e.ledAt >= e.yieldedAt { // that election is over
		return e.yieldedAt
	}
	slowness := r.quorumSlowness()
	if max(e.timeout, timeoutFor(slowness)) == electionTimeout {
		return e.yieldedAt
	}
	return e.yieldedAt + min(2*slowness, maxTimeout)
}

func (r *Replica) yielding() bool { return r.Clock.Now() < r.yieldsUntil() }

// precedes breaks a tie with a rival, which breaks it the same way.
func (r *Replica) precedes(rival domain.ReplicaID) bool {
	if r.willing() != r.others[rival].willing {
		return r.willing()
	}
	return r.Self < rival
}
