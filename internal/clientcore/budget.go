package clientcore

// A client has a budget for the attempts that it makes beside a stream or another attempt. One with neither never waits for it.
//
// Invariant: silence alone cannot keep a client shaking hands. Otherwise: hundreds share a line that is full for a
// moment; every server seems silent; a handshake is fifteen times a ping; their handshakes keep the line full for ever.
// journal/shared-uplink.md has the figures.
const (
	// It saves up an attempt in each dialCost, up to savedDials. It opens a standby only if it has standbyFrom.
	dialCost                = 60 * sec
	savedDials, standbyFrom = 5, 3
)

// isBudgeted leaves out the needs that come from what a server has said.
func (n *need) isBudgeted() bool { return n == forCall || n == toListen || n == forStandby }

// affordsAt returns when the budget allows an attempt for the present need. A lease or a place in a queue cannot wait for that.
func (c *Client) affordsAt() Time {
	switch {
	case !c.wants.isBudgeted(), c.urgent > 0, c.first == nil && !c.Dialling():
		return 0
	case c.wants == forStandby:
		return c.savedAt - (savedDials-standbyFrom)*dialCost
	}
	return c.savedAt - (savedDials-1)*dialCost
}

// spend bounds the debt at random, or all who began together would go on together.
func (c *Client) spend(now Time) {
	if c.wants.isBudgeted() {
		c.savedAt = min(max(c.savedAt, now)+dialCost, now+(savedDials-1)*dialCost+Time(float64(dialCost)*c.stretch))
	}
}

// refund is for an attempt that has ended within a time, and so has met no full line.
func (c *Client) refund(now Time, s *Stream, within Time, attempts int) {
	if s.need.isBudgeted() && now-s.dialledAt < within {
		c.savedAt -= Time(attempts) * dialCost
	}
}
