package clientcore

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A server may be cut off from some shards, and go on serving the others. Moving is no cure: if it is a shard that is
// cut off, only its own servers reach it, and they reach no other. So the main stream stays, and a side stream
// to another server carries the calls that it refuses. The side stream never listens.

const (
	// The side stream is closed once no call has been refused for this long.
	sideFor = 30 * time.Second
	// A stream that has answered an urgent call within keptFor may be a waiter's only way to its leader, which hears that
	// server and so counts the waiter's silence. Only an urgent call that has been refused for longer than an election moves it.
	keptFor, pastElection = 3 * time.Second, 3500 * time.Millisecond
	// backWithin is how long a leader bears a waiter's silence.
	backWithin = 6 * time.Second
)

// A side lasts from a server's own "unavailable" until sideFor after the last one.
type side struct {
	since, until Time

	stream    *Stream // nil unless one is open or being opened
	wantedBy  *Call   // whose refusal led to that stream
	keptUntil Time

	tried    string // the last address that was taken in turn
	triedAt  Time
	tries    int
	wentBack bool // the last try was out of turn, so the next is not
}

// Side returns the side stream, which may still be connecting, or nil.
func (c *Client) Side() *Stream { return c.side.stream }

// goesAside reports whether a call's next attempt is for the side stream. One that both streams refuse tries them by turns.
func (c *Client) goesAside(call *Call) bool {
	s := c.side.stream
	return s != nil && s.welcome != nil && call.refusedBy != nil && call.refusedBy != s && s.hasRoom(call.rank())
}

// servedAside reports whether the side stream serves a waiter, and has yet to refuse this call.
// Then the main stream stays. Otherwise a lull in other calls would let the waiter draw it across the cut.
func (c *Client) servedAside(now Time, call *Call) bool {
	return now < c.side.keptUntil && call.refusedBy != c.side.stream
}

// stranded takes a server's own "unavailable" that has not moved the main stream.
func (c *Client) stranded(now Time, s *Stream, call *Call, problem *pb.Problem) {
	if call.refusedBy == nil {
		call.refusedAt = now
	}
	call.refusedBy = s
	if problem.Fate != pb.Fate_FATE_REFUSED && !call.Urgent {
		return // it timed out at the door: overload causes that, and handshakes add to it
	}
	if c.side.until <= now && c.side.stream == nil {
		c.side = side{since: now}
	}
	c.side.until = now + sideFor
	if c.needsAnotherSide(now, s, call) {
		c.retireSide(now)
		c.connectSide(now, call)
	}
}

// needsAnotherSide keeps to the pace at which a client with no other work would move, since the shard may be down for everybody.
func (c *Client) needsAnotherSide(now Time, s *Stream, call *Call) bool {
	side := &c.side
	wait := firstDoubt
	if side.tries > 0 && !call.Urgent {
		wait <<= min(side.tries-1, maxDoublings)
	}
	switch {
	case c.main == nil || now < max(side.since, side.triedAt)+wait:
		return false
	case side.stream == nil:
		return c.mainStays()
	case s != side.stream:
		return false
	default:
		return now >= side.keptUntil || call.Urgent && now-call.refusedAt >= pastElection
	}
}

// mainStays reports whether something has ended the main stream's doubt during the outage. If not, it will move, and needs no side.
// A useful answer does that, and so does a swap: two servers that are cut off from each other both say take_over, every second.
func (c *Client) mainStays() bool {
	return max(c.main.usefulAt, c.swappedAt()) > c.side.since
}

// swappedAt is negative until the first swap.
func (c *Client) swappedAt() Time { return c.maySwapAt - swapEvery }

func (c *Client) connectSide(now Time, call *Call) {
	side := &c.side
	side.wentBack = c.goesBack(now, call)
	var address string
	if side.wentBack {
		address = c.standby.Address
	} else {
		address = c.nextSideAddress()
	}
	side.tries++
	side.triedAt = now
	side.wantedBy = call
	side.stream = &Stream{Address: address, aside: true, dialledAt: now, doubtedAt: never}
	c.out.Connect(side.stream, c.secondLimit()+4*c.main.roundTrip)
}

// goesBack reports whether to try the server that a swap has just left. Otherwise: a waiter is at its cut-off shard's
// door; the standby takes over across the cut; the leader hears that door, and so drops the waiter before the side stream finds it.
func (c *Client) goesBack(now Time, call *Call) bool {
	return call.Urgent && c.hasStandby() && !c.side.wentBack && c.swappedAt() > max(c.side.triedAt, now-backWithin)
}

// nextSideAddress takes the servers in the order of a search, from the one after the main stream's.
func (c *Client) nextSideAddress() string {
	side := &c.side
	all := scattered(c.allAddresses())
	after := func(address string) string { return all[(slices.Index(all, address)+1)%len(all)] }
	side.tried = after(cmp.Or(side.tried, c.main.Address))
	if side.tried == c.main.Address {
		side.tried = after(side.tried)
	}
	return side.tried
}

// openedSide cuts short the pause of one call, which shows whether the stream is of use. The others come in their own time.
func (c *Client) openedSide(now Time) {
	c.side.stream.quietSince = now
	if call := c.side.wantedBy; call.state == pausing && c.goesAside(call) {
		c.attempt(now, call)
	}
}

// judgeSide is judge for an answer on the side stream.
func (c *Client) judgeSide(now Time, s *Stream, call *Call, problem *pb.Problem) {
	switch {
	case ownOutage(problem):
		s.doubtedAt = min(s.doubtedAt, now)
		c.stranded(now, s, call, problem)
	case useful(problem):
		s.doubtedAt = never
		if call.Urgent {
			c.side.keptUntil = now + keptFor
		}
	}
}

// retireSide stops using the side stream, which may still answer what it has taken.
func (c *Client) retireSide(now Time) {
	s := c.side.stream
	c.forgetSideStream()
	if s != nil {
		c.retired = append(c.retired, s)
		c.closeIfDrained(now, s)
	}
}

func (c *Client) forgetSideStream() {
	c.side.stream = nil
	c.side.keptUntil = 0
}

// endSide leaves no side stream, and forgets the outage.
func (c *Client) endSide(now Time) {
	c.retireSide(now)
	c.side = side{}
}
