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
