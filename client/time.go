package client

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
)

// FreshTime returns the cluster's time, for the id of a new payment. Unless a server has
// given it in the last second, it asks one, and waits until that answers or the context ends.
func (c *Client) FreshTime(ctx context.Context) (uint64, error) {
	if !c.timeIsFresh() {
		if _, err := c.runPlain(ctx, c.askTime); err != nil {
			asError(err).Unknown = false // only pings were sent
			return 0, err
		}
	}
	return c.Time(), nil
}

// Time is like FreshTime, but never waits: it counts on from what a server last said. See [Client.NewID] for its limit.
func (c *Client) Time() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.IDTime(time.Since(c.started))
}

// timeIsFresh goes by the wall clock too, because the monotonic one stands still while a machine is suspended.
func (c *Client) timeIsFresh() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	age := max(time.Since(c.timeHeard), time.Since(c.timeHeard.Round(0)).Abs())
	return c.core.First() != nil && age < clientcore.FreshFor
}

// askTime pings, since every batch from a server has the time.
func (c *Client) askTime(conn *Conn) (any, *Error) {
	select {
	case <-conn.ping():
	case <-conn.done:
	}
	if !c.timeIsFresh() {
		return nil, refusal(Unavailable, "%s could not give the cluster's time", conn.state.Address)
	}
	return nil, nil
}

// ping returns a channel that is closed once the next batch has been read.
func (c *Conn) ping() <-chan struct{} {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if c.nextBatch == nil && c.err == nil {
		c.nextBatch = make(chan struct{})
		c.postAlone(nil)
	}
	return c.nextBatch
}
