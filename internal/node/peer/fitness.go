package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// A remembered time rises towards what is measured within about riseIn, and falls within fallIn, because trouble comes back.
	riseIn, fallIn = 5 * time.Second, 30 * time.Second
	// untried is where the memory of a round trip starts. A server that has just started was lately down.
	untried = 10 * time.Millisecond
	margin  = 5 * time.Millisecond
	// fitnessUnit is the precision of the times in a header.
	fitnessUnit = 100 * time.Microsecond
)

// Fitness is how long a server has lately kept others waiting. Each of its packets says. Leadership
// goes to the replica with the least of both times together.
type Fitness struct {
	// RoundTrip is the median, over the other shards' leaders and its own shard's replicas, of the time until they acknowledge its packets. One of
	// them that is in trouble does not raise it. It rises when this server goes dark, loses packets or is short of processor time.
	RoundTrip time.Duration
	Sync      time.Duration // of its disk
}

// Delay is what the server would add to each entry of its shard's log, if it led.
func (f Fitness) Delay() time.Duration { return f.RoundTrip + f.Sync }

// Fitter reports whether f would make a much better leader than other. Replicas that are about alike must not pass leadership to and fro.
func (f Fitness) Fitter(other Fitness) bool { return 2*f.Delay()+margin < other.Delay() }

func (f *Fitness) Fields(c *codec.Coder) {
	for _, d := range []*time.Duration{&f.RoundTrip, &f.Sync} {
		units := uint32(*d / fitnessUnit)
		codec.Uint(c, &units)
		*d = time.Duration(units) * fitnessUnit
	}
}

type sharedFitness struct{ roundTrip, sync atomic.Int64 }

func (s *sharedFitness) store(f Fitness) {
	s.roundTrip.Store(int64(f.RoundTrip))
	s.sync.Store(int64(f.Sync))
}

// Fitness returns what a server last said of itself.
func (m *Mesh) Fitness(id domain.ServerID) Fitness {
	s := &m.path(id).fitness
	return Fitness{time.Duration(s.roundTrip.Load()), time.Duration(s.sync.Load())}
}

// NoteSync takes the time that this server's disk took. Only one goroutine may call it.
func (m *Mesh) NoteSync(took time.Duration) {
	m.sync.Add((int64(took) - m.sync.Load()) / 4)
	m.lastSync.Store(int64(took))
	m.syncedAt.Store(int64(m.clock.Now()))
}

// measureFitness reorders the paths' round trips.
func (m *Mesh) measureFitness(roundTrips []time.Duration, elapsed time.Duration) {
	f := m.Fitness(m.self)
	if len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		// Of two paths it takes the better, since the other may be its far end's fault.
		f.RoundTrip = remember(f.RoundTrip, roundTrips[(len(roundTrips)-1)/2], elapsed)
	}
	f.Sync = remember(f.Sync, time.Duration(m.sync.Load()), elapsed)
	m.path(m.self).fitness.store(f)
}

func remember(old, measured, elapsed time.Duration) time.Duration {
	within := riseIn
	if measured < old {
		within = fallIn
	}
	return old + time.Duration(float64(measured-old)*min(float64(elapsed)/float64(within), 1))
}
