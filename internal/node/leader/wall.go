package leader

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/clocks"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// closeEnough is how far clocks may differ and still agree. A leader whose own clock agrees uses
// that, since the others' readings come late by varying times, and stamps made from them would wobble.
const closeEnough = clocks.Agree

// uptimesEvery is how often an entry has the voters' uptimes.
const uptimesEvery = time.Second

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
	// uptimesAt is the stamp of the last entry that had them. They are too low once the machine has had more resumptions.
	uptimesAt   domain.LeaseTime
	resumptions uint64
	// unmeasured says that the stamps may lack time without a leader that no monotonic clocks have bounded.
	unmeasured bool

	least, most [5]domain.WallTime // scratch space
}

func newCalendar(s *shard.Shard) calendar {
	return calendar{at: s.Now, idClock: s.Catalogue.IDClock, idClockBy: s.Now.Wall + domain.WallTime(s.Coordinator.Doubt())}
}

// date gives an entry, which has its lease time, the rest of its times.
func (l *Leader) date(e *shard.Entry) {
	c := &l.calendar
	suspended := l.suspended()
	if !e.NewLeader { // its gap has all the time before that entry
		e.Suspended = suspended - c.suspended
	}
	l.logUptimes(e)
	if e.NewLeader {
		c.unmeasured = e.Gap.Slack == 0 || l.shard.Coordinator.Doubt() > closeEnough
	}
	own := l.Clock.Wall()
	counted := c.at.Wall + domain.WallTime(e.Lease.Sub(c.at.Lease)+e.Suspended+e.Gap.Least)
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
	c.unmeasured = c.unmeasured && c.doubt > 0
}

// logUptimes gives an entry the voters' uptimes if they are due, and measures the gap before a leader's first.
func (l *Leader) logUptimes(e *shard.Entry) {
	c := &l.calendar
	if l.Uptimes == nil || l.version < version.Fourth {
		return
	}
	resumptions := l.Resumptions()
	if !e.NewLeader && e.Lease.Sub(c.uptimesAt) < uptimesEvery && resumptions == c.resumptions {
		return
	}
	c.resumptions = resumptions
	c.uptimesAt = e.Lease
	e.Uptimes = l.Uptimes()
	sinceStamp := l.now().Sub(e.Lease) // this process may have been paused
	for i := range e.Uptimes {
		e.Uptimes[i].Least -= sinceStamp
	}
	if e.NewLeader {
		e.Gap = l.measureGap(e)
	}
}

// measureGap is sure of no time from before this replica had the last entry. Otherwise: the last leader's
// clock stands still for an hour; an order is paid; that leader dies before it has logged the uptimes again.
func (l *Leader) measureGap(first *shard.Entry) commit.Gap {
	then, age := l.shard.Uptimes()
	majority := len(l.shard.Topology.Replicas(l.shard.Self))/2 + 1
	gap := clocks.Measure(then, first.Uptimes, age+first.Lease.Sub(l.shard.Now.Lease), majority)
	since, known := l.SinceLastEntry()
	if sure := max(since-l.now().Sub(l.shard.Now.Lease), 0); known && sure < gap.Least {
		if gap.Slack > 0 {
			gap.Slack += gap.Least - sure
		}
		gap.Least = sure
	}
	return gap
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
	// Witnesses stand in for one replica, as in a quorum, but only for time that was not measured. Otherwise:
	// a follower is slow to answer; wrong witnesses side with the one wrong replica; and the stamps leave the truth.
	if c.unmeasured && len(least) < replicas && l.WitnessesWall != nil {
		if theirLeast, theirMost, agreed := l.WitnessesWall(); agreed {
			least = append(least, theirLeast)
			most = append(most, theirMost)
		}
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
