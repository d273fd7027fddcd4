package netpoll

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// A poller is quiet while a beat has at most quietPasses and quietTasks, apart from bursts that are worth burstBeats.
// So a few callers that each wait for an answer, and have nothing to gather, are read at once.
const quietPasses, quietTasks, burstBeats = 4, 8, 3

// A rhythm says when a poller makes its passes.
type rhythm struct {
	beat *beat.Beat
	gap  beat.Gap

	// These belong to the goroutine that makes the passes.
	last time.Duration
	load ratelimit.Bucket
}

func noRhythm() rhythm {
	return rhythm{beat: beat.New(func() time.Duration { return 0 }, 0)}
}

// Follow has a busy poller leave a gap between its passes. Otherwise it never waits. Call it before any task is woken.
func (r *rhythm) Follow(b *beat.Beat, gap beat.Gap) {
	r.beat = b
	r.gap = gap
}

// Beat returns the one that the poller follows.
func (r *rhythm) Beat() *beat.Beat { return r.beat }

func (r *rhythm) untilPass() time.Duration {
	now := r.beat.Now()
	return min(r.load.Wait(now, burstBeats*r.beat.Length()), r.last+r.beat.Of(r.gap)-now)
}

func (r *rhythm) beginPass(tasks int) {
	length := r.beat.Length()
	r.last = r.beat.Now()
	r.load.Charge(r.last, max(length/quietPasses, length*time.Duration(tasks)/quietTasks))
	r.load.Forgive(r.last, (burstBeats+1)*length)
}
