package leader

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// closeEnough is how far a leader's wall clock may be from the median and still be used.
// The others' readings come late by varying times, so stamps made from them would wobble.
const closeEnough = 250 * time.Millisecond

// wall returns the wall time for a stamp: the median of the replicas' clocks, so that
// one wrong clock moves no deadline. A replica that has not been heard counts as agreeing
// with the log. So of two clocks, the one that is nearer to the log wins.
func (l *Leader) wall(now domain.LeaseTime) domain.WallTime {
	own := l.Clock.Wall()
	clocks := l.OtherClocks(append(l.clocks[:0], own))
	byLog := l.shard.Now.Wall + domain.WallTime(now.Sub(l.shard.Now.Lease))
	for len(clocks) < len(l.shard.Topology.Replicas(l.shard.Self)) {
		clocks = append(clocks, byLog)
	}
	slices.Sort(clocks)
	median := clocks[len(clocks)/2]
	if time.Duration(own-median).Abs() <= closeEnough {
		return own
	}
	return median
}
