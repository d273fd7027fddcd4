package leader

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
)

// valves decide when a new payment may begin. A leader has one for each shard, its own included. What has begun never waits at one again.
type valves struct {
	byShard   []*valve
	byMember  quota.Tally[domain.MemberID] // the payments that are counted in them
	gauge     admission.Gauge
	steeredAt time.Duration
}

type valve struct {
	admission.Valve[*ask]
	delay   time.Duration // its shard's standing delay, as last heard
	heardAt time.Duration
}

// A berth is where an ask stands with the valves.
type berth struct {
	waited bool
	// It is counted in the valves of the first so many of these shards.
	counted uint8
	shards  [4]domain.ShardID
}

func (l *Leader) valveOf(id domain.ShardID) *valve {
	for int(id) >= len(l.valves.byShard) {
		l.valves.byShard = append(l.valves.byShard, new(valve))
	}
	return l.valves.byShard[id]
}

func (l *Leader) noteDelay(of domain.ShardID, delay time.Duration) {
	v := l.valveOf(of)
	v.delay = delay
	v.heardAt = l.moment
}

// passValves reports whether a new payment may begin. If not, it waits its turn at the fullest valve that it needs, or has been refused.
func (l *Leader) passValves(a *ask, r *call.Pay) bool {
	b := berth{counted: 1, shards: [4]domain.ShardID{l.shard.Self}}
	fullest := l.valveOf(l.shard.Self)
	for id := range l.shardsOf(&r.Terms) {
		if v := l.valveOf(id); v.Room() < fullest.Room() {
			fullest = v
		}
		if int(b.counted) < len(b.shards) && !slices.Contains(b.shards[:b.counted], id) {
			b.shards[b.counted] = id
			b.counted++
		}
	}
	if a.berth.waited || fullest.Room() > 0 || l.valves.light(a.call.Caller.Member()) {
		a.berth = b
		l.countInValves(a, 1)
		return true
	}
	a.berth.waited = true
	if !fullest.Hold(a, admission.Work{Member: a.call.Caller.Member(), Class: call.Proposal, Cost: admission.Cost(r)}, l.moment) {
		l.shed(a)
	}
	return false
}

// light reports whether a member has under half the average under way. Otherwise: a flood begins; a valve
// narrows, and lets nothing by until the flood's payments have ended; the others' are refused meanwhile.
func (v *valves) light(member domain.MemberID) bool {
	return 2*v.byMember.Of(member)*v.byMember.Holders() < v.byMember.Total()
}

func (l *Leader) countInValves(a *ask, n int) {
	l.valves.byMember.Add(a.call.Caller.Member(), int32(n))
	for _, id := range a.berth.shards[:a.berth.counted] {
		l.valves.byShard[id].Count(n)
	}
}

// leaveValves is for an ask that has been answered, or whose voters are slow.
func (l *Leader) leaveValves(a *ask) {
	if a.berth.counted > 0 {
		l.countInValves(a, -1)
		a.berth.counted = 0
	}
}

func (l *Leader) tendValves() {
	if l.moment-l.valves.steeredAt >= admission.SteerEvery {
		l.valves.steeredAt = l.moment
		l.noteDelay(l.shard.Self, l.valves.gauge.Read(l.Swamped != nil && l.Swamped()))
		for _, v := range l.valves.byShard {
			if l.moment-v.heardAt > stalledAfter { // the link is idle, or its shard is down
				v.delay = 0
			}
			v.Steer(v.delay)
		}
	}
	for _, v := range l.valves.byShard {
		v.Release(l.moment, l.released)
	}
}

func (l *Leader) released(a *ask, verdict admission.Verdict) {
	if verdict == admission.Dropped {
		l.shed(a)
		return
	}
	if verdict == admission.Marked {
		l.Tally.Marked++
		a.marked = true
	}
	l.consider(a)
}
