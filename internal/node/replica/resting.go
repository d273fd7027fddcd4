package replica

import (
	"time"

	"go.etcd.io/raft/v3"
)

// An idle follower leaves its ticks to its leader's heartbeats, which wake it anyway. Its question then shares a packet with its
// answer. No election waits for that: its machine wakes it when another replica is late, or the shard has no leader.
// journal/idle-servers.md has the gain.

// restsFor is how long after a message from its leader a follower may go without a tick. No timeout of its own is as short.
const restsFor = heartbeatEvery + tick/2

// restEnds returns when the leader's next heartbeat will be overdue, or 0 unless this replica follows one.
func (r *Replica) restEnds() time.Duration {
	status, leader := r.raft.BasicStatus(), r.elections.last.leader
	if status.RaftState != raft.StateFollower || r.others[leader] == nil || status.Lead != uint64(leader) {
		return 0
	}
	return r.others[leader].heardAt + restsFor
}

// nextTick returns when the replica must wake for its tick.
func (r *Replica) nextTick() time.Duration {
	if r.applied.Index != r.Store.Log.End().Index || !r.upToDate() {
		return r.elections.tickAt
	}
	return max(r.elections.tickAt, r.restEnds())
}

// beginTick has a follower ask its question as soon as a heartbeat is overdue. A leader is found late only by what it does not acknowledge.
func (r *Replica) beginTick(now time.Duration) {
	e, restEnds := &r.elections, r.restEnds()
	if e.tickedAt < restEnds && restEnds <= now {
		r.readiness.askAt = now
	}
	e.tickSpan = tick
	if restEnds != 0 {
		e.tickSpan = min(now-e.tickedAt, restsFor)
	}
	e.tickedAt = now
}
