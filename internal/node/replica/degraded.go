package replica

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A machine is degraded when its disk turns slow, or when its hypervisor gives its processor time
// to others (CPU steal). A degraded follower costs little, since a majority need not include it.
// A degraded leader slows every payment on its shard, so it hands over to a healthier replica.
const (
	// A disk is slow once slowSyncs syncs in a row have each taken slowSync, and together slowFor.
	// A disk that has stalled needs no rule: its leader is stuck in fsync, and sends no heartbeats.
	slowSync  = 40 * time.Millisecond
	slowSyncs = 3
	slowFor   = 800 * time.Millisecond
	// A leader hands over if its CPU steal is over maxSteal percent, and over twice the transferee's.
	maxSteal = 15
	// Each handover holds payments up for a moment, so a leader stays for at least this long.
	settleFor = 15 * time.Second
)

// health is how well this machine has lately been working.
type health struct {
	cpuSteal  uint8 // percent
	slowSyncs int   // in a row
	slowFor   time.Duration
	settledAt time.Duration // when it began to lead, or last tried to hand over
}

func (r *Replica) noteSync(took time.Duration) {
	f := &r.health
	f.slowSyncs++
	f.slowFor += took
	if took < slowSync {
		f.slowSyncs, f.slowFor = 0, 0
	}
}

// NoteCPUSteal records the percentage of the processor time that this machine lately wanted and did not get.
func (r *Replica) NoteCPUSteal(percent uint8) { r.health.cpuSteal = percent }

// degradation is how poor a leader this replica would make, from 0 to 100. It is sent
// to the other replicas, so that none hands over to one that would only hand over again.
func (r *Replica) degradation() uint8 {
	if r.health.slowSyncs > 0 {
		return 100
	}
	return r.health.cpuSteal
}

// handOverIfDegraded is called on a leader's ticks, unless it is resting from a handover.
func (r *Replica) handOverIfDegraded(now time.Duration) {
	f := &r.health
	why := ""
	limit := uint8(0)
	switch {
	case f.slowSyncs >= slowSyncs && f.slowFor >= slowFor:
		why, limit = "its disk is slow", 100
	case f.cpuSteal > maxSteal && now-f.settledAt >= settleFor:
		why, limit = "its CPU steal is high", f.cpuSteal/2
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
		// Start afresh, in case the handover fails.
		f.settledAt = now
		f.slowFor = 0
		r.Log.Warn("handing leadership over", "because", why, "to", transferee, "cpu_steal_percent", f.cpuSteal)
	}
}
