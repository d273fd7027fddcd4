package replica

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
)

// A virtual machine's host may keep its processors from it for minutes on end.
// A follower like that costs little, since a majority need not include it. A leader
// slows every payment that touches its shard, so it gives way to a replica that is better off.
const (
	// A leader stays unless it is starved of over starvedFrom percent, and of twice what its heir is.
	starvedFrom = 15
	// Each handover holds payments up for a moment, so a leader stays for at least this long.
	settleFor = 15 * time.Second
)

// NoteStarved says what percentage of the processor time that this machine lately wanted it did not get.
func (r *Replica) NoteStarved(percent uint8) { r.elections.starved = percent }

// unfitness is what the replica tells the others. None should choose one that would only give way again.
func (r *Replica) unfitness() uint8 {
	if r.elections.shunning || r.elections.lastSync >= slowSync {
		return 100
	}
	return r.elections.starved
}

// giveWayIfStarved is called on each of a leader's ticks.
func (r *Replica) giveWayIfStarved(now time.Duration) {
	e := &r.elections
	if e.starved <= starvedFrom || now-e.settledAt < settleFor {
		return
	}
	heir, least := domain.ServerID(0), e.starved/2
	for _, id := range r.Replicas {
		if r.answers(id) && r.others[id].unfitness < least {
			heir, least = id, r.others[id].unfitness
		}
	}
	if heir != 0 && r.HandOver(heir) == nil {
		e.settledAt = now // in case it fails
		r.Log.Warn("this machine's host is starving it; handing leadership over", "starved_percent", e.starved, "to", heir, "whose_percent", least)
	}
}
