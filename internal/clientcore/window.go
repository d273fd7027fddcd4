package clientcore

import (
	"container/heap"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// While the oldest fresh call has been held for over half of its caller's patience, the newest goes first.
// Otherwise, in a long overload, every call is sent just as its caller gives up.
// A caller's patience is taken to be this, unless the last to give up had less.
const usualPatience = time.Second

// Held calls are sent in order of rank.
const (
	finishing = iota // outside the window, and so held only between servers
	inDoubt          // it may be under way, and finishing goes before starting
	fresh
	ranks
)

func (call *Call) rank() int {
	switch {
	case call.Finishing && !call.Pending: // asking for a status is new work, whatever came before
		return finishing
	case call.Unknown:
		return inDoubt
	}
	return fresh
}

func (c *Client) hasRoom(call *Call) bool {
	s := c.main
	return s != nil && (call.rank() == finishing || s.window == 0 || s.inWindow < s.window)
}

func (c *Client) hold(now Time, call *Call) {
	c.unqueue(call)
	if c.held[fresh].Len() == 0 {
		c.patience = usualPatience
	}
	call.state, call.since = held, now
	call.queued = c.held[call.rank()].PushBack(call)
	if call.until != never {
		call.due = call.until
		heap.Push(&c.timers, call)
	}
}

// release sends the held calls that there is room for, or looks for a server for them.
func (c *Client) release(now Time) {
	for rank := range c.held {
		queue := &c.held[rank]
		for queue.Len() > 0 {
			if c.main == nil {
				c.needServer()
				return
			}
			call := queue.Front().Value.(*Call)
			if rank == fresh && now-call.since > c.patience/2 {
				call = queue.Back().Value.(*Call)
			}
			if !c.hasRoom(call) {
				return
			}
			c.attempt(now, call)
		}
	}
}

func (c *Client) endHeld(problem *pb.Problem) {
	for rank := range c.held {
		for queue := &c.held[rank]; queue.Len() > 0; {
			c.end(queue.Front().Value.(*Call), problem)
		}
	}
}
