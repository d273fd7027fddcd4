package door

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// There is a rush while rushFrom callers are connecting, or no shard has a leader.
	rushFrom = 64
	// A stream's window is then at most firstWindow, and one more for each answersPerCall that it has ever been served.
	firstWindow, answersPerCall = 16, 8
	// Afterwards firstWindow doubles so often, until it is as good as no limit.
	doubleEvery, doublings = 500 * time.Millisecond, 6
)

// A rush is a time in which many callers may bring what they held back in an outage. See journal/blackout.md.
//
// Invariant (termination): their windows open only as fast as they are served. Otherwise: twenty gateways
// each send a thousand calls at once; the door narrows their windows when it has read those, which is seconds too late.
type rush struct {
	overAt atomic.Int64 // when the last doubling is due
}

func (r *rush) note(now time.Duration) { r.overAt.Store(int64(now + doublings*doubleEvery)) }

// lookForRush is called on each tick.
func (d *Door) lookForRush(leaderless bool) {
	if leaderless || d.port.Strangers() >= rushFrom {
		d.rush.note(d.now())
	}
}

// earnedWindow returns the part of its caller's window that a stream is told. One of a pair
// has all of it, since a standby has been served nothing, and must take over at once. The outbox's lock is held.
func (o *outbox) earnedWindow(window int, behind, now time.Duration) int {
	r := &o.session.door.rush
	left := time.Duration(r.overAt.Load()) - now
	if left <= 0 || o.session.paired.Load() {
		return window
	}
	if behind > 0 { // the doublings have been too quick
		r.note(now)
	}
	doubled := max(doublings*doubleEvery-left, 0) / doubleEvery
	return min(window, firstWindow<<doubled+o.served/answersPerCall)
}

// noteServed is told of each response. The outbox's lock is held.
func (o *outbox) noteServed(r response) {
	if p, refused := r.answer.(*domain.Problem); !refused || !passing(p) {
		o.served++
	}
}
