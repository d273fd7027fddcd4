package peer

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// A remembered time rises towards what is measured within about riseIn, and falls within fallIn, because trouble comes back.
	riseIn, fallIn = 5 * time.Second, 30 * time.Second
	// A Reputation does so more slowly.
	reputationRisesIn, reputationFallsIn = 20 * time.Second, 5 * time.Minute
	// untried is where the memory of a round trip starts. A machine that has just started was lately down.
	untried = 10 * time.Millisecond
	margin  = 5 * time.Millisecond
	// A host that withholds processor time does so in stalls, which medians and means hide. Each percent counts as withheldCosts.
	withheldCosts = 600 * time.Microsecond
	// fitnessUnit is the precision of the times in a report.
	fitnessUnit = 100 * time.Microsecond
)

// Fitness is how long a replica has lately kept others waiting. Its machine reports it.
type Fitness struct {
	// Distance is the least round trip to the nearest majority of its machine's mates.
	Distance time.Duration
	// RoundTrip is the median, over the machines that lead and its machine's mates, of how much later than at best they acknowledge its
	// packets. One of them that is in trouble does not raise it. It rises when this machine goes dark, loses packets or is kept from its
	// processors. Neither it nor Sync rises while the machine is swamped by its own work.
	RoundTrip time.Duration
	Sync      time.Duration // of its disk
	Withheld  uint32        // as in Processors
}

func (r *Report) fitness() Fitness {
	return Fitness{Distance: r.Distance, RoundTrip: r.RoundTrip, Withheld: r.Processors.Withheld}
}

// Delay is what the replica would add to each entry of its shard's log if it led, apart from distance.
func (f Fitness) Delay() time.Duration {
	return f.RoundTrip + f.Sync + time.Duration(f.Withheld)*withheldCosts
}

// Fitter reports whether f would make a much better leader than other. Replicas that are about alike must not pass leadership to and fro.
func (f Fitness) Fitter(other Fitness) bool {
	return f.Distance+2*f.Delay()+margin < other.Distance+other.Delay()
}

// AsFit reports whether f would make a leader that is at most a little worse than other. It is then well short of giving way to that one.
func (f Fitness) AsFit(other Fitness) bool {
	return f.Distance+f.Delay() <= other.Distance+other.Delay()*5/4+margin/2
}

// usualOf returns the median of the paths' round trips, which it reorders. Of two it takes the better, since the other may be its far end's fault.
func usualOf(roundTrips []time.Duration) time.Duration {
	slices.Sort(roundTrips)
	return roundTrips[(len(roundTrips)-1)/2]
}

// A Reputation is how much a machine's host has withheld over the last minutes. Its zero value is spotless.
// Otherwise: all hosts are busy; each has a good few seconds now and then; the lead follows those round and round.
type Reputation struct{ withheld float64 }

// Note takes the machine's present fitness.
func (r *Reputation) Note(f Fitness, elapsed time.Duration) {
	within := reputationRisesIn
	if float64(f.Withheld) < r.withheld {
		within = reputationFallsIn
	}
	r.withheld += (float64(f.Withheld) - r.withheld) * float64(elapsed) / float64(within)
}

// Expect returns the fitness that the machine can be counted on to have.
func (r *Reputation) Expect(f Fitness) Fitness {
	f.Withheld = max(f.Withheld, uint32(r.withheld))
	return f
}

func remember(old, measured, elapsed time.Duration) time.Duration {
	within := riseIn
	if measured < old {
		within = fallIn
	}
	return old + time.Duration(float64(measured-old)*min(float64(elapsed)/float64(within), 1))
}

// distanceToMost returns the least round trip within which most of some machines are, or 0 if there are none.
func (m *Mesh) distanceToMost(machines []domain.MachineID) time.Duration {
	if len(machines) == 0 {
		return 0
	}
	distances := make([]time.Duration, 0, 8)
	for _, id := range machines {
		p := m.path(id)
		p.sending.Lock()
		distances = append(distances, p.least.Get())
		p.sending.Unlock()
	}
	slices.Sort(distances)
	return distances[len(distances)/2]
}
