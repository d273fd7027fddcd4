package leader

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// closeEnough is how far clocks may differ and still agree. A leader whose own clock agrees uses
// that, since the others' readings come late by varying times, and stamps made from them would wobble.
const closeEnough = 250 * time.Millisecond

const margin = domain.WallTime(closeEnough)

// A calendar is what a leader goes by to date its next entry. journal/wall-clocks.md has the design.
type calendar struct {
	// As of the last entry: the best estimate of the time, how long the machine had been suspended, and how much later it may have been.
	at               domain.Stamp
	suspended, doubt time.Duration
	// The id clock had reached idClock by the date idClockBy. A stamp that is in doubt cannot tell that. Otherwise: it lags by
	// an outage that other servers have counted; the lag is taken for the id clock's lead; and the outage is counted again.
	idClock   domain.IDTime
	idClockBy domain.WallTime
	// causes is the highest id clock of other shards' entries on which the next may depend.
	causes domain.IDTime

	least, most [5]domain.WallTime // scratch space
}

func newCalendar(s *shard.Shard) calendar {
	return calendar{at: s.Now, idClock: s.Catalogue.IDClock, idClockBy: s.Now.Wall + domain.WallTime(s.Coordinator.Doubt())}
}

// date gives an entry, which has its lease time, the rest of its times.
func (l *Leader) date(e *shard.Entry) {
	c := &l.calendar
	suspended := l.suspended()
	if !e.NewLeader { // the wall clocks measure all the time before that entry
		e.Suspended = suspended - c.suspended
	}
	own := l.Clock.Wall()
	counted := c.at.Wall + domain.WallTime(e.Lease.Sub(c.at.Lease)+e.Suspended)
	estimate, latest, blur := l.estimate(own, counted)
	e.Wall = estimate
	if time.Duration(own-estimate).Abs() <= closeEnough {
		e.Wall = own
	}
	// Only time without a leader is in doubt. Once that has been measured, counting on is exact.
	if (e.NewLeader || c.doubt > 0) && latest > e.Wall+margin {
		e.Doubt = commit.Doubt{Most: domain.LongestGap}
		if latest < e.Wall+domain.WallTime(domain.LongestGap) {
			e.Doubt = commit.Doubt{Most: time.Duration(latest - e.Wall), Blur: blur}
		}
	}
	if (e.NewLeader || c.doubt > 0) && len(l.shard.Topology.Replicas(l.shard.Self)) > 1 {
		// An earlier leader's stamps may have been behind by closeEnough, and this one may be ahead.
		e.Doubt.Skew = closeEnough + max(time.Duration(e.Wall-estimate), 0)
	}
	idTime := domain.IDTimeAt(max(l.shard.Leases.Generation(), l.shard.IDClock.Generation()), e.Wall) // a restore raises the second, and its activation the first
	if e.NewLeader || e.Suspended > 0 || c.doubt > 0 {
		// No server may have counted this time. If a jump has left the id clock ahead of the date, nothing else would make it up.
		madeUp := c.idClock.Add(min(max(time.Duration(estimate-c.idClockBy), 0), domain.LongestGap))
		if madeUp > l.Network.IDTime().Add(2*closeEnough) { // less may be only the difference between two leaders' clocks
			idTime = max(idTime, madeUp)
		}
	}
	l.Network.RaiseIDTime(max(idTime, c.idClock, c.causes))
	e.IDClock = l.Network.IDTime()
	if e.Doubt.Most == 0 {
		c.idClock = e.IDClock
		c.idClockBy = e.Wall
	}
	c.at = domain.Stamp{Lease: e.Lease, Wall: estimate}
	c.suspended = suspended
	c.doubt = e.Doubt.Most
}

func (l *Leader) suspended() time.Duration {
	if l.Suspended == nil {
		return 0
	}
	return l.Suspended()
}

// estimate returns the earliest and the latest that it can be, if most of the replicas' clocks are right.
// It takes the leader's own clock, and the time that counting on from the last entry gives. blur is as in a commit.Doubt.
func (l *Leader) estimate(own, counted domain.WallTime) (earliest, latest domain.WallTime, blur time.Duration) {
	c, replicas := &l.calendar, len(l.shard.Topology.Replicas(l.shard.Self))
	least := l.OtherClocks(append(c.least[:0], own))
	most := append(c.most[:0], least...)
	if l.OtherClocksAtMost != nil {
		most = l.OtherClocksAtMost(append(most[:0], own))
	}
	slices.Sort(least)
	slices.Sort(most)
	heard, majority := min(len(least), len(most)), replicas/2+1
	if heard < majority {
		return counted, math.MaxInt64, 0
	}
	latest = most[majority-1]
	if heard == 2 {
		blur = time.Duration(max(most[0]-least[0], most[1]-least[1], 1))
	}

	// The time is at least what a majority has reached. But a clock that is behind the log is wrong, and leaves room
	// for one wrong clock less. So of two that disagree the earlier is believed, unless it is earlier than the log.
	behind, _ := slices.BinarySearch(most, counted-2*margin) // the log itself may be ahead by one margin
	believed := heard - majority + min(behind, replicas-heard)
	switch {
	case counted > latest+margin: // the clocks have been set back
		return least[believed], latest, blur
	case counted > most[believed] && counted <= most[believed]+margin: // the leader's monotonic clock gains
		return most[believed], latest, blur
	}
	return max(least[believed], counted), latest, blur // a reading may be late
}
