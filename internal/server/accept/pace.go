package accept

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// beginsPerLag is how many handshakes may begin, for each thread that computes them, in the time that a connected caller waits to be read.
// journal/blackout.md has the rules that were tried.
const beginsPerLag = 20

// paceSlack lets so much of the pace be used ahead, since the runtime rounds a short sleep up.
const paceSlack = 2 * time.Millisecond

// A pace lets a port's strangers in more slowly, the longer its connected callers wait.
//
// Invariant (termination): a port takes callers on no faster than it can answer them. Otherwise: a host is starved after
// a blackout; handshakes take most of its time, and each brings calls that were held back; those lie unread for seconds.
type pace struct {
	lag     func() time.Duration
	threads int
	line    chan struct{} // is full while a stranger waits; it guards the bucket
	bucket  ratelimit.Bucket
}

// await returns when a handshake may begin, or false if its caller has gone meanwhile. One that has begun is never slowed.
func (p *pace) await(now func() time.Duration, gone func() bool) bool {
	asked := now()
	p.line <- struct{}{}
	defer func() { <-p.line }()
	if now()-asked > paceSlack && gone() {
		return false
	}
	p.bucket.Charge(now(), p.lag()/time.Duration(beginsPerLag*p.threads))
	time.Sleep(p.bucket.Wait(now(), paceSlack))
	return true
}

func (p *pace) busy() bool { return len(p.line) > 0 }
