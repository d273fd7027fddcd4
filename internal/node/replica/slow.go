package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A replica reads no message while it syncs. From slowRound on, each wait for one is a large part of the time that a door allows a call.
const slowRound = 300 * time.Millisecond

// quickestMajority returns the most that measure gives within the quickest majority of the living replicas, or 0 if too few live.
func (r *Replica) quickestMajority(measure func(domain.ServerID) (_ time.Duration, alive bool)) time.Duration {
	var living []time.Duration
	for _, id := range r.Replicas {
		if took, alive := measure(id); alive {
			living = append(living, took)
		}
	}
	last := len(r.Replicas) / 2
	if len(living) <= last {
		return 0
	}
	slices.Sort(living)
	return living[last]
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
	if _, alive := r.Network.Slowness(e.lastLeader); !alive || e.lastTerm == 0 || e.lastSync >= slowRound || e.syncedAt >= e.ledAt+electionTimeout {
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
