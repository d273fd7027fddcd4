package clientcore

import (
	"slices"
	"time"
)

// A standby is an idle stream to another site. It takes over when its server says that the one in use has fallen silent,
// or when it answers a ping sooner. Most faults last a second, so the two change places and neither is closed.

const (
	// The first standby is opened at once. Any other comes between these times after
	// a loss, which may have hit a third of all terminals together.
	standbyFrom, standbyUntil = 10 * time.Second, 30 * time.Second
	// A swap sends every open call again. Otherwise: two doors are overloaded; their clients
	// swap to and fro as fast as they can ping; so the doors are overloaded.
	swapEvery = 3 * time.Second
	// A standby that takes over a step to answer a ping must be this many times faster than the main stream.
	swapMargin = 4
	// While the client bears over swapStretch times the usual silence, only take_over or a prompt standby makes it swap. Slow doors read their sockets in
	// bursts, so the first answer proves nothing. Otherwise a voter goes to and fro, each time to the back of the line, and hears no invitation.
	swapStretch = 2
	// While there is a standby, keepalives are this many times further apart. Those of the main stream
	// must still come within a vote's usual timeout: if every server loses power, no standby speaks.
	calmMain, calmStandby = 2, 6
)

// planStandby is calm unless a fault has forced a move, which others may be making too.
func (c *Client) planStandby(now Time, calm bool) {
	switch {
	case !c.config.Standby || len(c.otherSites()) == 0:
	case calm:
		c.connectStandby(now)
	default:
		c.standbyAt = now + c.between(standbyFrom, standbyUntil)
	}
}

func (c *Client) connectStandby(now Time) {
	c.standbyAt = never
	choices := c.addresses(func(server uint32) bool {
		return slices.Contains(c.welcome.Standbys, server) && !slices.Contains(c.welcome.Leaders, server) // leaders have enough to do
	})
	if len(choices) == 0 || c.standbyFailed {
		choices = c.otherSites()
	}
	if len(choices) == 0 { // they have moved to addresses that may not be used
		return
	}
	c.standby = &Stream{Address: c.pick(choices), StandbyFor: c.welcome.Server, dialledAt: now}
	c.out.Connect(c.standby, maxLimit)
}

func (c *Client) openedStandby(now Time) {
	if !slices.Contains(c.standby.welcome.Standbys, c.welcome.Server) { // it does not watch that server
		c.closeStream(now, c.standby)
		return
	}
	c.main.expect(now)
	c.standby.heard(now)
	c.pair()
}

func (c *Client) hasStandby() bool { return c.standby != nil && c.standby.welcome != nil }

// pair tells the main stream's server where the standby is.
func (c *Client) pair() {
	c.main.StandbyFor, c.main.StandbyAt = 0, c.standby.welcome.Server
	c.out.Hello(c.main)
	c.out.KeepAlive(c.main, calmMain)
	c.out.KeepAlive(c.standby, calmStandby)
}

// planSwap follows the standby's answer to a ping, while the main stream's is still awaited.
func (c *Client) planSwap(now Time) {
	c.main.swapAt = now
	if took := now - c.standby.pingedAt; took > c.config.Silence/steps {
		c.main.swapAt = c.main.pingedAt + swapMargin*took
	}
}

func (c *Client) swapIsDue(now Time) bool {
	if !c.hasStandby() || !c.standby.prompt && c.silence() > swapStretch*c.config.Silence {
		return false
	}
	return c.main.swapAt != 0 && now >= max(c.main.swapAt, c.maySwapAt)
}

// swap makes the standby the main stream, and the main stream the standby, which is closed unless it speaks soon.
func (c *Client) swap(now Time) {
	old := c.main
	old.swapAt = 0
	c.dropReturn()
	c.standby, c.main = old, c.standby
	c.use(now, c.main)
	c.maySwapAt = now + swapEvery
	c.pair()
	old.StandbyFor, old.StandbyAt = c.welcome.Server, 0
	c.out.Hello(old)
	c.ping(now, old)
	c.stopFollowing(now, old)
	c.loseAll(now, old)
}

// promoteStandby watches the new main stream until it speaks, since its server may have died unnoticed.
func (c *Client) promoteStandby(now Time) {
	s := c.standby
	c.standby = nil
	c.use(now, s)
	c.planStandby(now, false)
	s.unproven, s.StandbyFor = true, 0
	c.out.Hello(s)
	c.out.KeepAlive(s, 1)
}

func (c *Client) lostStandby(now Time) {
	if c.standby.welcome != nil {
		c.out.KeepAlive(c.main, 1)
		c.main.expect(now) // or all who lost their standbys together would ping together
		c.main.StandbyAt = 0
		c.out.Hello(c.main)
	}
	c.main.swapAt = 0
	c.standbyFailed = c.standby.welcome == nil
	c.standby = nil
	c.planStandby(now, false)
}

// dropStandby leaves no standby, and no plan for one.
func (c *Client) dropStandby() {
	if c.standby != nil {
		c.standby.closed = true
		c.out.Close(c.standby)
	}
	c.standby, c.standbyAt = nil, never
}
