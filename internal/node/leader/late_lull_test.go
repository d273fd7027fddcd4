package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A runningIDClock is a rig's network, with an id clock that keeps the rig's time.
type runningIDClock struct {
	Network
	rig *rig
}

func (n runningIDClock) IDTime() domain.IDTime {
	return domain.IDTime(shardtest.IDTime).Add(n.rig.time)
}

// Lulls go by the id clock, so the storm ends at each second between two of them.
func TestAVoterRecoversInFiveSecondsWheneverItsStormEnds(t *testing.T) {
	t.Parallel()
	const capacity = 50
	for begins := time.Duration(0); begins < lullEvery; begins += time.Second {
		m := newMarket(0)
		m.Network = runningIDClock{m.Network, m.rig}
		m.work = time.Second / capacity
		m.run(begins, capacity/2)
		storm := m.run(20*time.Second, 3*capacity)
		m.run(5*time.Second, 0.8*capacity)
		after := m.run(lullEvery, 0.8*capacity)
		if len(storm.refused) == 0 || len(after.refused) > 0 || after.timedOut > 0 {
			t.Errorf("a storm from %v on gave %+v, and from 5 s after it %+v", begins, storm, after)
		}
	}
}

// A lull that follows the first storm must not take what is left of its queue for the voter's pace, or the second would not be noticed in time.
func TestNothingTimesOutInASecondStormWheneverTheFirstBegins(t *testing.T) {
	for name, between := range map[string]struct {
		storm, calm time.Duration
		rate        float64
	}{"a lull holds nothing back": {5 * time.Second, 10 * time.Second, 46}, "a lull follows the first refusal": {4 * time.Second, 5 * time.Second, 47}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for begins := time.Second; begins < time.Second+lullEvery; begins += 100 * time.Millisecond {
				m := newMarket(0)
				m.Network = runningIDClock{m.Network, m.rig}
				m.work = time.Second / 50
				m.run(begins, 25)
				m.run(between.storm, 150)
				m.run(between.calm, between.rate)
				m.run(8*time.Second, 200)
				m.run(10*time.Second, 25)
				if m.Tally.Aborted > 0 {
					t.Errorf("after a storm from %v on, %d payments timed out", begins, m.Tally.Aborted)
				}
			}
		})
	}
}
