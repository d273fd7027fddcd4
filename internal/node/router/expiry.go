package router

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A call expires by the id clock, which other machines keep going, and no leader logs one that has.
// Otherwise: a snapshot is taken of a door that has a call; it refuses the call; it is resumed with its own clock set back, and sends it.

const (
	// unseenFor is how long a call may have been in a socket before its door began to count its wait.
	unseenFor = time.Second
	// leastLeap is how far the id clock must have moved against this machine's own to be worth another reading.
	leastLeap = 100 * time.Millisecond
	// readingsKept is far longer than a door keeps a call.
	readingsKept = time.Minute
)

// An idReading is the id clock at a time on this machine's own.
type idReading struct {
	at   time.Duration
	time domain.IDTime
}

func (r idReading) countedTo(at time.Duration) domain.IDTime { return r.time.Add(at - r.at) }

func (r idReading) leadsTo(later idReading) bool {
	return later.time <= r.countedTo(later.at+leastLeap) && later.time.Add(leastLeap) >= r.countedTo(later.at)
}

// readIDClock notes when the id clock has leapt, as it does when a resumed machine hears from the others.
func (r *Router) readIDClock(now time.Duration) {
	guessed := !r.knowsIDTime
	r.knowsIDTime = r.mesh.IDTimeIsCurrent()
	present := idReading{now, r.IDTime()}
	if guessed && r.knowsIDTime { // a guess that was too early must not fail the calls that follow
		r.readings = slices.DeleteFunc(r.readings, func(guess idReading) bool { return guess.countedTo(now) < present.time })
	}
	if n := len(r.readings); n == 0 || !r.readings[n-1].leadsTo(present) {
		r.readings = append(r.readings, present)
	}
	for len(r.readings) > 1 && now-r.readings[1].at > readingsKept {
		r.readings = r.readings[1:]
	}
}

// expiry counts on from a reading that is older than the call. Otherwise: a resumed
// machine hears the time; only then it reads a call that its snapshot had; that call lives again.
func (r *Router) expiry(now, waited time.Duration) domain.IDTime {
	if !r.knowsIDTime {
		r.readIDClock(now)
	}
	return r.readingAt(now - waited - unseenFor).countedTo(now + outageAfter)
}

// SteadyIDTime returns the id clock without the leaps that a call which is still alive may have missed.
// A leader goes by its own machine's. A step of the wall clocks is a leap there too, and a door's resumption is not.
func (r *Router) SteadyIDTime() domain.IDTime {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.clock.Now()
	r.readIDClock(now)
	return r.readingAt(now - outageAfter - call.AnswerWithin - unseenFor).countedTo(now)
}

// readingAt returns the last that had been taken by a time, or else the first.
func (r *Router) readingAt(at time.Duration) idReading {
	for _, reading := range slices.Backward(r.readings) {
		if reading.at <= at {
			return reading
		}
	}
	return r.readings[0]
}
