package leader

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// swings returns a slowness of 1, 2 or 3 that changes every 1 to 8 s, once a first spell is over.
func swings(random *rand.Rand, first time.Duration) func(time.Duration) time.Duration {
	var bySecond []time.Duration
	for lasts := int(first / time.Second); len(bySecond) < 100; lasts = 1 + random.IntN(8) {
		slowness := time.Duration(1 + random.IntN(3))
		for range lasts {
			bySecond = append(bySecond, slowness)
		}
	}
	return func(at time.Duration) time.Duration { return bySecond[at/time.Second] }
}

// Two shards share the voter. Its speed is steady for the storm's first 4 s, which is how long its queue takes to show and be cut.
func TestAVoterWhoseSpeedSwingsThreefoldKeepsNineTenthsOfItAndRecovers(t *testing.T) {
	t.Parallel()
	const fastest = 120
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			calm := time.Duration(1+seed%10) * time.Second // so that lulls fall at each second of the storm
			slowness := swings(rand.New(rand.NewPCG(seed, 2)), calm+4*time.Second)
			shards := []*market{newMarket(2 * seed), newMarket(2*seed + 1)}
			for _, m := range shards {
				m.Network = runningIDClock{m.Network, m.rig}
				m.work = time.Second / fastest
				m.slowness = slowness
			}
			var now, busyUntil time.Duration
			var timedOut, modestRefused int
			var modest float64 // another member's rate
			// run offers a multiple of what the voter can do at each moment, or a least rate. kept is the part of that which commits.
			run := func(d time.Duration, times, least float64) (kept float64, refused int) {
				var committed, could float64
				for end := now + d; now < end; now += step {
					capacity := fastest / float64(slowness(now))
					could += capacity * step.Seconds()
					for _, m := range shards {
						m.busyUntil = busyUntil
						got := m.run(step, max(times*capacity, least)/2, modest/2)
						busyUntil = m.busyUntil
						committed += float64(got.committed)
						timedOut += got.timedOut
						refused += got.refused[10]
						modestRefused += got.refused[11]
					}
				}
				return committed / could, refused
			}
			run(calm, 0.5, 0)
			modest = fastest / 10
			kept, _ := run(20*time.Second, 3, 3*fastest/float64(slowness(0)))
			modest = 0
			run(5*time.Second, 0.5, 0)
			_, refused := run(lullEvery, 0.5, 0)
			if kept < 0.9 || timedOut > 0 || refused+modestRefused > 0 {
				t.Errorf("it kept %.2f, %d timed out, the modest member had %d refused, and %d were refused over 5 s after the storm", kept, timedOut, modestRefused, refused)
			}
		})
	}
}

// Its votes may then come no sooner for the lull, as if it had no queue.
func TestNothingTimesOutThoughAVoterSlowsAsALullBegins(t *testing.T) {
	t.Parallel()
	const fastest = 100
	for slows := lullEvery - 2*time.Second; slows < lullEvery+2*time.Second; slows += 100 * time.Millisecond {
		m := newMarket(0)
		m.Network = runningIDClock{m.Network, m.rig}
		m.work = time.Second / fastest
		lullAt := lullEvery - time.Duration(m.Network.IDTime().Millis())*time.Millisecond%lullEvery
		m.slowness = func(at time.Duration) time.Duration {
			if since := at - lullAt - slows; since > 0 && since < 7*time.Second {
				return 3
			}
			return 1
		}
		m.run(lullAt+2*time.Second, fastest/2)
		m.run(25*time.Second, 3*fastest, fastest/10)
		m.run(10*time.Second, fastest/2)
		if m.Tally.Aborted > 0 {
			t.Errorf("%d timed out, after it slowed %v from a lull's beginning", m.Tally.Aborted, slows-lullEvery)
		}
	}
}
