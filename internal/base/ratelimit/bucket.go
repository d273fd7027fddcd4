// Package ratelimit is a token bucket that is told the time, so that it works
// the same on a real clock, a simulated one and the log's.
//
// Tokens are counted in time: a bucket regains one second of them each second.
// At 100 requests a second a request costs 10 ms, and a burst of one second lets
// 100 through at once. Rate and burst are arguments, not state, so a limit can
// change at any moment and a bucket takes eight bytes.
package ratelimit

import "time"

// A Bucket is full when it is zero. All its times must come from one clock that
// starts at or after zero. It is not safe for concurrent use.
type Bucket struct {
	fullAt time.Duration
}

// Cost returns what n things cost at a rate of perSecond, which must be positive.
func Cost(n, perSecond int) time.Duration {
	return time.Duration(n) * time.Second / time.Duration(perSecond)
}

// Used returns how much has been charged and not yet regained.
func (b *Bucket) Used(now time.Duration) time.Duration { return max(b.fullAt-now, 0) }

// Wait returns the debt: how long it is until no more than burst is used.
func (b *Bucket) Wait(now, burst time.Duration) time.Duration { return max(b.Used(now)-burst, 0) }

// Charge takes cost whether or not the bucket has it, so work can be paid for once its cost is known.
func (b *Bucket) Charge(now, cost time.Duration) { b.fullAt = now + b.Used(now) + cost }

// Try charges cost and returns zero if that leaves no debt. Otherwise it charges
// nothing, and returns how long it is until it would. A cost above burst never fits.
func (b *Bucket) Try(now, cost, burst time.Duration) (wait time.Duration) {
	wait = b.Wait(now, burst-cost)
	if wait == 0 {
		b.Charge(now, cost)
	}
	return wait
}

// Forgive cancels whatever is used beyond limit.
func (b *Bucket) Forgive(now, limit time.Duration) { b.fullAt = min(b.fullAt, now+limit) }
