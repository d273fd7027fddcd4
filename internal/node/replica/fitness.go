package replica

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A slow follower costs little, since a majority need not include it. A slow leader slows every payment on its shard.
// So each replica keeps one figure, its delay: a round trip to its peers, as their acknowledgements show it, and a sync of
// its disk. Darkness, lost packets, a shortage of processor time and a slow disk all raise it. The lowest makes the best leader.
const (
	// The delay rises towards what is measured within about riseIn, and falls within fallIn, because trouble comes back.
	riseIn, fallIn = 5 * time.Second, 30 * time.Second
	// One replica is fitter than another if twice its delay and this margin is less than the other's.
	fitterBy = 5 * time.Millisecond
)

type fitness struct {
	sync       time.Duration // smoothed
	delay      time.Duration
	measuredAt time.Duration
	// fittestDelay is the least among this leader's followers. They do not talk to each other, so it tells them.
	fittestDelay time.Duration
}

func fitter(delay, than time.Duration) bool { return 2*delay+fitterBy < than }

func (r *Replica) noteSync(took time.Duration) { r.fitness.sync += (took - r.fitness.sync) / 4 }

func (r *Replica) measureFitness(now time.Duration) {
	f := &r.fitness
	measured, within := r.Network.Delay()+f.sync, riseIn
	if measured < f.delay {
		within = fallIn
	}
	f.delay += time.Duration(float64(measured-f.delay) * min(float64(now-f.measuredAt)/float64(within), 1))
	f.measuredAt = now
	f.fittestDelay = f.delay
	if best := r.fittest(); best != 0 {
		f.fittestDelay = r.others[best].delay
	}
}

// fittest returns the replica with the lowest delay among those that may take over, or 0.
func (r *Replica) fittest() (best domain.ServerID) {
	for _, id := range r.Replicas {
		if r.mayTakeOver(id) && (best == 0 || r.others[id].delay < r.others[best].delay) {
			best = id
		}
	}
	return best
}

// handOverIfUnfit is called on a leader's ticks, unless it is resting from a handover.
func (r *Replica) handOverIfUnfit() {
	to := r.fittest()
	if to == 0 || !fitter(r.others[to].delay, r.fitness.delay) {
		return
	}
	problem := r.HandOver(to)
	if problem == nil {
		r.Log.Warn("handing leadership over to a fitter replica", "to", to, "its_delay", r.others[to].delay.Round(100*time.Microsecond),
			"delay", r.fitness.delay.Round(100*time.Microsecond), "sync", r.fitness.sync.Round(100*time.Microsecond))
	}
}
