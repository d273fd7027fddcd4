package peer

import (
	"slices"
	"time"
)

const (
	// A remembered time rises towards what is measured within about riseIn, and falls within fallIn, because trouble comes back.
	riseIn, fallIn = 5 * time.Second, 30 * time.Second
	// untried is where the memory of a round trip starts. A machine that has just started was lately down.
	untried = 10 * time.Millisecond
	margin  = 5 * time.Millisecond
	// fitnessUnit is the precision of the times in a report.
	fitnessUnit = 100 * time.Microsecond
)

// Fitness is how long a replica has lately kept others waiting. Its machine reports it. Leadership
// goes to the replica with the least of both times together.
type Fitness struct {
	// RoundTrip is the median, over the machines that lead and its machine's mates, of the time until they acknowledge its packets. One of
	// them that is in trouble does not raise it. It rises when this machine goes dark, loses packets or is short of processor time.
	RoundTrip time.Duration
	Sync      time.Duration // of its disk
}

// Delay is what the replica would add to each entry of its shard's log, if it led.
func (f Fitness) Delay() time.Duration { return f.RoundTrip + f.Sync }

// Fitter reports whether f would make a much better leader than other. Replicas that are about alike must not pass leadership to and fro.
func (f Fitness) Fitter(other Fitness) bool { return 2*f.Delay()+margin < other.Delay() }

// usualRoundTrip moves a machine's Fitness.RoundTrip on. It reorders the paths' round trips.
func usualRoundTrip(old time.Duration, roundTrips []time.Duration, elapsed time.Duration) time.Duration {
	if len(roundTrips) == 0 {
		return old
	}
	slices.Sort(roundTrips)
	// Of two paths it takes the better, since the other may be its far end's fault.
	return remember(old, roundTrips[(len(roundTrips)-1)/2], elapsed)
}

func remember(old, measured, elapsed time.Duration) time.Duration {
	within := riseIn
	if measured < old {
		within = fallIn
	}
	return old + time.Duration(float64(measured-old)*min(float64(elapsed)/float64(within), 1))
}
