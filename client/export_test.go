package client

import "net"

// StopTimers leaves a lease as a process finds it that has just been thawed.
func (l *Lease) StopTimers() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopTimers()
}

func (c *Client) HasStandby() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.Second() != nil
}

// Socket returns what lies under the Conn in use.
func (c *Client) Socket() *net.TCPConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return connOf(c.core.First()).tcp.Load()
}

func (c *Client) VotesRemembered() (count int) {
	c.voteStates.mu.Lock()
	defer c.voteStates.mu.Unlock()
	for _, span := range c.voteStates.of {
		count += max(len(span), 1)
	}
	return count
}
