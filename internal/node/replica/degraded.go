package replica

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A disk may turn slow, and a virtual machine's host may keep its processors from it for
// minutes on end. A follower like that costs little, since a majority need not include it. A
// leader slows every payment that touches its shard, so it gives way to a replica that is better off.
const (
	// A disk is slow once several syncs running have each taken slowSync, and together slowFor.
	// One that has stalled needs no rule: its leader is stuck in fsync, and sends no heartbeats.
	slowSync  = 40 * time.Millisecond
	slowSyncs = 3
	slowFor   = 800 * time.Millisecond
	// A leader stays unless it is starved of over maxSteal percent, and of twice what its heir is.
	maxSteal = 15
	// Each handover holds payments up for a moment, so a leader stays for at least this long.
	settleFor = 15 * time.Second
)

// fitness is how well this machine has lately been working.
type health struct {
	cpuSteal  uint8 // percent
	slowSyncs int   // running
	slowFor   time.Duration
	settledAt time.Duration // when it began to lead, or last tried to give way
}

func (r *Replica) noteSync(took time.Duration) {
	f := &r.health
	if f.slowSyncs, f.slowFor = f.slowSyncs+1, f.slowFor+took; took < slowSync {
		f.slowSyncs, f.slowFor = 0, 0
	}
}

// NoteCPUSteal says what percentage of the processor time that this machine lately wanted it did not get.
func (r *Replica) NoteCPUSteal(percent uint8) { r.health.cpuSteal = percent }

// unfitness is what the replica tells the others. None should choose one that would only give way again.
func (r *Replica) degradation() uint8 {
	if r.health.slowSyncs > 0 {
		return 100
	}
	return r.health.cpuSteal
}

// handOverIfDegraded is called on a leader's ticks, unless it is resting from a handover.
func (r *Replica) handOverIfDegraded(now time.Duration) {
	f, why, limit := &r.health, "", uint8(0)
	switch {
	case f.slowSyncs >= slowSyncs && f.slowFor >= slowFor:
		why, limit = "its disk is slow", 100
	case f.cpuSteal > maxSteal && now-f.settledAt >= settleFor:
		why, limit = "its host is starving it", f.cpuSteal/2
	default:
		return
	}
	var transferee domain.ServerID
	for _, id := range r.Replicas {
		if r.mayTakeOver(id) && r.others[id].degradation < limit {
			transferee, limit = id, r.others[id].degradation
		}
	}
	if transferee != 0 && r.HandOver(transferee) == nil {
		f.settledAt, f.slowFor = now, 0 // in case it fails
		r.Log.Warn("handing leadership over", "because", why, "to", transferee, "cpu_steal_percent", f.cpuSteal)
	}
}
