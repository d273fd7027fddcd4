package door

import (
	"sync/atomic"
	"time"
)

const (
	// A door is pestered if its processors are over pesteredWhenBusy per cent busy, and in pingsCountedOver
	// it has had over leastPings from terminals that await answers, and over one for every two batches of calls.
	pesteredWhenBusy, leastPings = 90, 32
	pingsCountedOver             = 250 * time.Millisecond
	// It then says for patienceLasts that it is patienceAsked behind, so that they ping a quarter as often.
	patienceAsked, patienceLasts = 200 * time.Millisecond, 3 * time.Second
)

// patience keeps pings from prolonging a slowdown. Otherwise: a machine is short of processor time; payments take over
// 150 ms; every party pings several times for each; answering those takes the time in which it would have caught up.
type patience struct {
	pings, batches atomic.Int64 // since countedAt
	countedAt      time.Duration
	until          atomic.Int64
}

// review is for one goroutine, and takes how many per cent busy the processors are.
func (p *patience) review(busy int, now time.Duration) {
	if now-p.countedAt < pingsCountedOver {
		return
	}
	p.countedAt = now
	pings := p.pings.Swap(0)
	batches := p.batches.Swap(0)
	if busy > pesteredWhenBusy && pings > max(leastPings, batches/2) {
		p.until.Store(int64(now + patienceLasts))
	}
}

// asked returns how far behind the door should at least say that it is.
func (p *patience) asked(now time.Duration) time.Duration {
	if now < time.Duration(p.until.Load()) {
		return patienceAsked
	}
	return 0
}
