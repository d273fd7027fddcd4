package clientcore

import (
	"container/heap"
	"container/list"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// While the oldest fresh call, or read, has been held for over half of its caller's patience, the newest goes first.
// Otherwise, in a long overload, every call is sent just as its caller gives up.
// A caller's patience is taken to be this, unless the last to give up had less.
const usualPatience = time.Second

// Held calls are sent in order of rank.
const (
	finishing  = iota // outside the window, and so held only between servers
	explaining        // it has a part of the window to itself, since a door may hold every other call for a second
	inDoubt           // it may be under way, and finishing goes before starting
	awaitsOwn         // it asks for the outcome of a payment that is pending
	fresh             // it starts work
	reading           // otherwise: a payment is held; its caller polls; the polls go first; so it is held for ever
	awaitsVote        // awaitsOwn for a vote: a stranger can make any number of these
	watching          // the oldest always goes first, since each that is answered comes back as the newest
	ranks
)

// One part in keptFree of a window is for explaining.
const keptFree = 64

// A rank that has been passed over this often goes next, so none can starve another.
const maxPassedOver = 8

// A queue has the held calls of one rank, oldest first.
type queue struct {
	list.List
	patience   time.Duration // of their callers
	passedOver int           // since one was last sent
}

func (call *Call) rank() int {
	switch {
	case call.Pending && call.Votes: // asking for a status is new work, whatever came before
		return awaitsVote
	case call.Pending:
		return awaitsOwn
	case call.Finishing:
		return finishing
	case call.Explains:
		return explaining
	case call.Watches:
		return watching
	case call.Reads:
		return reading
	case call.Unknown:
		return inDoubt
	}
	return fresh
}

// hasRoom keeps the calls that ask for outcomes to a part of the window, since a door holds each for a second.
func (c *Client) hasRoom(s *Stream, rank int) bool {
	switch {
	case s == nil, s.silent() && rank != finishing, s.turnedAway && rank == fresh:
		return false
	case rank == finishing || s.window == 0:
		return true
	case rank != explaining && s.inWindow >= s.window-s.window/keptFree:
		return false
	case rank == fresh:
		return s.inWindow < max(s.window>>c.strain, 1)
	case rank == awaitsOwn && s.awaitingOwn >= max(s.window/2, 1), rank == awaitsVote && s.awaitingVotes >= max(s.window/4, 1):
		return false
	default:
		return s.inWindow < s.window
	}
}

// maxStrain takes any window down to a few calls.
const maxStrain = 12

// noteLateness halves the room for new work each time that a voter is woken late. Otherwise: it is short of processor
// time; it goes on proposing; its votes wait behind its proposals; the payments that are under way time out.
func (c *Client) noteLateness(late time.Duration) {
	if c.invited && late > c.step() {
		c.strain = min(c.strain+1, maxStrain)
	} else {
		c.strain /= 2
	}
	c.invited = false
}

// count adds an attempt to the stream's counts, or takes it away.
func (s *Stream) count(call *Call, n int) {
	switch call.rank() {
	case finishing:
		return
	case awaitsOwn:
		s.awaitingOwn += n
	case awaitsVote:
		s.awaitingVotes += n
	}
	s.inWindow += n
}

func (c *Client) hold(now Time, call *Call) {
	c.barred = false
	c.unqueue(call)
	q := &c.held[call.rank()]
	if q.Len() == 0 {
		q.patience = usualPatience
		q.passedOver = 0
	}
	call.state, call.since = held, now
	call.queued = q.PushBack(call)
	if call.until != never {
		call.due = call.until
		heap.Push(&c.timers, call)
	}
}

// release sends the held calls that there is room for.
func (c *Client) release(now Time) {
	for rank := c.takeTurn(); rank < ranks; rank = c.takeTurn() {
		q := &c.held[rank]
		call := q.Front().Value.(*Call)
		if (rank == fresh || rank == reading) && now-call.since > q.patience/2 {
			call = q.Back().Value.(*Call)
		}
		c.attempt(now, call)
	}
}

// takeTurn returns the rank whose call goes next, or ranks if none can.
func (c *Client) takeTurn() int {
	next := ranks
	for rank := range c.held {
		q := &c.held[rank]
		if q.Len() == 0 || !c.hasRoom(c.first, rank) {
			continue
		}
		if rank == finishing {
			return rank
		}
		if next == ranks || q.passedOver >= maxPassedOver && q.passedOver >= c.held[next].passedOver {
			next = rank
		}
		q.passedOver++
	}
	if next < ranks {
		c.held[next].passedOver = 0
	}
	return next
}

func (c *Client) holdsAny() bool {
	for rank := range c.held {
		if c.held[rank].Len() > 0 {
			return true
		}
	}
	return false
}

func (c *Client) endHeld(problem *pb.Problem) {
	for rank := range c.held {
		for queue := &c.held[rank]; queue.Len() > 0; {
			c.end(queue.Front().Value.(*Call), problem)
		}
	}
}
