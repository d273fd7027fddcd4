package admission

import (
	"math"
	"time"
)

const (
	// SteerEvery is how often a Gauge is read, and a Valve steered.
	SteerEvery = markAfter
	// targetDelay is the standing delay at which valves hold a shard. A payment meets it four or five times.
	targetDelay = markAfter / 2
	// A valve widens by gain at a step with no delay, and narrows by as much at twice the target. It narrows by at most twice that.
	gain = 0.15
	// narrowest is the least that a valve lets a leader have under way.
	narrowest = 128
	// evening is added at each step, so that the leaders which wait for one shard come to have equal shares of it.
	evening = 16
	// newestFirstAfter is the wait beyond which a member's newest payment goes first. Otherwise all would begin just before they are refused.
	newestFirstAfter = 2 * markAfter
)

// A Gauge finds a shard's standing delay: how much longer its entries take because its leader is short of processor time.
//
// Invariant (termination): what they take while the leader has time to spare does not count. Otherwise: a disk turns
// slow; valves narrow; the delay stays; so they shut.
type Gauge struct {
	quickest time.Duration // of the entries since it was last read, or zero if there has been none
	before   time.Duration // the same, for the last step that had any
	unloaded time.Duration // what an entry takes with time to spare
	standing time.Duration
}

// Note takes the time from an entry's making until it had been applied.
func (g *Gauge) Note(took time.Duration) {
	if g.quickest == 0 || took < g.quickest {
		g.quickest = took
	}
}

// Read ends a step, and returns the standing delay. That has lasted for two steps, so one pause does not count.
func (g *Gauge) Read(swamped bool) time.Duration {
	if g.quickest != 0 {
		if g.before == 0 || g.quickest < g.unloaded {
			g.unloaded = g.quickest
		}
		g.standing = max(min(g.quickest, g.before)-g.unloaded, 0)
		if !swamped { // slowly, since a sudden load shows here before it is known to swamp
			g.unloaded += g.standing / 8
		}
		g.before, g.quickest = g.quickest, 0
	}
	if !swamped {
		return 0
	}
	return g.standing
}

// A Valve bounds the payments that a leader has under way and that need one shard. The rest wait, and members take turns.
// Its zero value is open, and it stays so until that shard has a standing delay.
type Valve[T any] struct {
	limit    float64 // zero while it is open
	underWay int
	waiting  *Queue[T] // nil unless any wait
}

// Steer takes the shard's standing delay.
func (v *Valve[T]) Steer(delay time.Duration) {
	factor := max(1+gain*(1-float64(delay)/float64(targetDelay)), 1-2*gain)
	used := float64(v.underWay)
	switch narrowed := max(used*factor+evening, narrowest); {
	case factor < 1 && v.limit == 0:
		v.limit = narrowed
	case factor < 1: // it goes by what is under way, or cuts would compound while the first has yet to take effect
		v.limit = min(v.limit+evening, narrowed)
	case delay == 0 && v.waiting == nil && v.limit > 4*used:
		v.limit = 0
	case delay == 0:
		v.limit *= 1 + 2*gain
	case v.waiting != nil:
		v.limit = v.limit*factor + evening
	}
}

// Room returns how many more payments may begin. Below zero, it counts those that are in excess.
func (v *Valve[T]) Room() int {
	switch {
	case v.waiting != nil:
		return -v.waiting.Len()
	case v.limit == 0:
		return math.MaxInt32
	}
	return int(v.limit) - v.underWay
}

// Count adds payments that have begun, or takes away those that have ended.
func (v *Valve[T]) Count(n int) { v.underWay += n }

// Hold keeps a payment for Release, unless its member has its share of the room for waiting.
func (v *Valve[T]) Hold(item T, w Work, now time.Duration) bool {
	if v.waiting == nil {
		v.waiting = NewQueue[T](Unlimited{})
		v.waiting.newestFirst = true
	}
	return v.waiting.Add(item, w, now)
}

// Release passes do the payments that have waited too long, and then others until it has counted enough to fill the valve.
func (v *Valve[T]) Release(now time.Duration, do func(T, Verdict)) {
	if v.waiting == nil {
		return
	}
	v.waiting.dropAllOld(now, do)
	for v.underWay < int(v.limit) && v.waiting.Wait(now) == 0 {
		v.waiting.Take(now, 1, do)
	}
	if v.waiting.Len() == 0 {
		v.waiting = nil
	}
}
