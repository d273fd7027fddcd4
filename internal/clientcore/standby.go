package clientcore

import (
	"slices"
	"time"
)

// A standby is an idle stream to another site, whose server says when the one in use has fallen silent.

const (
	// The first standby is opened at once. Any other comes between these times after
	// a loss, which may have hit a third of all terminals together.
	standbyFrom, standbyUntil = 10 * time.Second, time.Minute
	// While there is a standby, keepalives are this many times further apart. Those of the main stream
	// must still come within a vote's usual timeout: if every server loses power, no standby speaks.
	calmMain, calmStandby = 2, 12
)

func (c *Client) planStandby(now Time, first bool) {
	switch {
	case !c.config.Standby || len(c.otherSites()) == 0:
	case first:
		c.connectStandby()
	default:
		c.standbyAt = now + c.between(standbyFrom, standbyUntil)
	}
}

func (c *Client) connectStandby() {
	c.standbyAt = never
	c.standby = &Stream{Address: c.pick(c.otherSites()), StandbyFor: c.welcome.Server}
	c.out.Connect(c.standby, maxLimit)
}

func (c *Client) openedStandby(now Time) {
	if !slices.Contains(c.standby.welcome.Standbys, c.welcome.Server) { // it does not watch that server
		c.closeStream(now, c.standby)
		return
	}
	c.main.expect(now)
	c.out.KeepAlive(c.main, calmMain)
	c.out.KeepAlive(c.standby, calmStandby)
}

// promoteStandby watches the new main stream until it speaks, since its server may have died unnoticed.
func (c *Client) promoteStandby(now Time) {
	s := c.standby
	c.standby = nil
	c.use(now, s, false)
	s.unproven = true
	c.out.Listen(s)
	c.out.KeepAlive(s, 1)
}

func (c *Client) lostStandby(now Time) {
	if c.standby.welcome != nil {
		c.out.KeepAlive(c.main, 1)
		c.main.expect(now) // or all who lost their standbys together would ping together
	}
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
