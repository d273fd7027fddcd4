package clientcore

import "time"

// A client's home is the first server that it used. Clients start evenly spread, but faults drive them
// from whole sites, and after a blackout they pile up at the doors that open first. So each goes home again.
//
// It tries between these times after it moved, and after each failure. By then the
// rush is over and the new standbys are in, and it causes no rush of its own.
const homeFrom, homeUntil = 90 * time.Second, 150 * time.Second

// A client that has had to settle for a drained server tries any other instead, and sooner.
const drainedFrom, drainedUntil = 10 * time.Second, 30 * time.Second

type home struct {
	server uint32
	shards int // the most leaders that any welcome has named

	// Invariant: a return is under way or planned only beside a main stream at another server, or a drained one.
	stream *Stream
	at     Time
}

// planReturn follows each change of the main stream, and each failure to return.
func (c *Client) planReturn(now Time) {
	h := &c.home
	if h.server == 0 && !c.welcome.Draining {
		h.server = c.welcome.Server
	}
	h.shards = max(h.shards, len(c.welcome.Leaders))
	h.stream = nil
	h.at = never
	if c.welcome.Draining {
		h.at = now + c.between(drainedFrom, drainedUntil)
	} else if c.welcome.Server != h.server {
		h.at = now + c.between(homeFrom, homeUntil)
	}
}

func (c *Client) connectHome(now Time) {
	c.home.at = never
	choices := c.addresses(func(server uint32) bool { return server == c.home.server || c.welcome.Draining })
	if len(choices) > 0 {
		c.home.stream = &Stream{Address: c.pick(choices), dialledAt: now}
		c.out.Connect(c.home.stream, queuedLimit)
	}
}

// openedHome costs no call a wait: the new stream is open before the old one stops taking calls, and the old one answers what it has.
func (c *Client) openedHome(now Time, s *Stream) {
	// A server that is cut off still welcomes. An idle listener that went there would hear no invitation.
	if len(s.welcome.Leaders) < max(1, c.home.shards) {
		c.closeStream(now, s)
		return
	}
	old := c.main
	c.home.stream = nil
	c.dropStandby()
	c.retire(now)
	c.search = nil
	c.use(now, s)
	c.planStandby(now, true)
	c.closeIfDrained(now, old)
}

// dropReturn leaves no return, and no plan for one.
func (c *Client) dropReturn() {
	if c.home.stream != nil {
		c.home.stream.closed = true
		c.out.Close(c.home.stream)
	}
	c.home.stream = nil
	c.home.at = never
}
