package netpoll

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A crew is judged after each shift. It doubles if its passes took over overworked of that time, and loses a hand under underworked.
	shift                   = 50 * time.Millisecond
	overworked, underworked = 0.7, 0.3
	// leastEach is how many writes are worth waking a hand for.
	leastEach = 16
)

// A crew is how many goroutines share a poller's passes. Pollers with connections of their own would each wake
// and flush for a fraction of the traffic, at any load. See journal/pollers.md.
type crew struct {
	most, extra atomic.Int32
	total       atomic.Int64 // of the passes' lengths

	// These belong to the goroutine that makes the passes.
	shiftBegan time.Time
	worked     time.Duration
}

// AllowHands lets a poller that cannot keep up use so many goroutines. It begins with one.
func (c *crew) AllowHands(n int) { c.most.Store(int32(n)) }

// Hands returns how many goroutines share a pass now.
func (c *crew) Hands() int { return 1 + int(c.extra.Load()) }

// Worked returns how long all the passes have taken.
func (c *crew) Worked() time.Duration { return time.Duration(c.total.Load()) }

func (c *crew) notePass(began, ended time.Time) {
	c.total.Add(int64(ended.Sub(began)))
	c.worked += ended.Sub(began)
	span := ended.Sub(c.shiftBegan)
	if span < shift {
		return
	}
	hands := c.Hands()
	switch busy := float64(c.worked) / float64(span); {
	case busy > overworked:
		hands *= 2
	case busy < underworked:
		hands--
	}
	c.extra.Store(int32(max(min(hands, int(c.most.Load())), 1) - 1))
	c.shiftBegan = ended
	c.worked = 0
}

// Divide calls do with all the items, in parts that the poller's hands work on at the same time, and waits for them.
func Divide[T any](p *Poller, items []T, do func([]T)) {
	hands := min(p.Hands(), len(items)/leastEach)
	if hands <= 1 {
		do(items)
		return
	}
	together(hands, func(i int) { do(items[i*len(items)/hands : (i+1)*len(items)/hands]) })
}

func together(hands int, work func(hand int)) {
	var helpers sync.WaitGroup
	for hand := 1; hand < hands; hand++ {
		helpers.Go(func() { work(hand) })
	}
	work(0)
	helpers.Wait()
}
