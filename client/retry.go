package client

import (
	"context"
	"math/rand/v2"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Do sends a raw request until it has a result, is refused for a lasting
// reason, or the context ends. If the request has a place for a serial and leaves it
// empty, each attempt is given one.
func (c *Client) Do(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	a, err := c.call(ctx, request)
	if err != nil {
		return nil, err
	}
	return a.Response, nil
}

// Conn returns the stream in use, for sending a raw request just once.
func (c *Client) Conn(ctx context.Context) (*Conn, error) { return c.connection(ctx) }

// call is Do, but returns the attempt that succeeded.
func (c *Client) call(ctx context.Context, request *pb.Request) (a *Attempt, err error) {
	err = c.retry(ctx, asNewWork(ctx, request), func(conn *Conn) (err error) {
		a, err = c.numberedAttempt(ctx, conn, request)
		return err
	})
	return a, err
}

// retry repeats an attempt while it fails for a passing reason. work is nil
// unless the call may be held back.
func (c *Client) retry(ctx context.Context, work *newWork, attempt func(*Conn) error) error {
	var (
		pauses backoff
		last   *Error
		// Invariant: once an attempt's fate is unknown, the call's is. Otherwise:
		// attempt 1 is lost and commits, attempt 2 is refused, and the caller pays
		// again under a new id.
		unknown bool
	)
	for {
		if unknown {
			work = nil // it may be under way, and finishing goes before starting
		}
		if work != nil {
			if last = c.awaitTurn(work); last != nil {
				break
			}
		}
		conn, err := c.connection(ctx)
		if err != nil {
			last = asError(err)
			break
		}
		if err = attempt(conn); work != nil {
			c.settle(work, err)
		}
		if err == nil {
			c.judge(conn, true)
			return nil
		}
		last = asError(err)
		unknown = unknown || last.Unknown
		if !last.passing() {
			c.judge(conn, true)
			break
		}
		if last.Code == Unavailable && c.ended(ctx) == nil && c.judge(conn, last.fromShard) {
			last.retryAfter = 0 // the outage may be that server's alone
		}
		if !c.sleep(ctx, last.retryAfter+pauses.next()) {
			last.cause = c.ended(ctx)
			break
		}
	}
	last.Unknown = unknown
	return last
}

// sleep reports whether the time passed before the context or the client ended.
func (c *Client) sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	return c.ended(ctx) == nil
}

// A backoff gives random pauses that grow. They stay short, because they add to
// an outage, and a waiter that is silent for long loses its place.
type backoff struct{ ceiling time.Duration }

func (b *backoff) next() time.Duration {
	b.ceiling = min(max(2*b.ceiling, 10*time.Millisecond), 500*time.Millisecond)
	return jitter(b.ceiling)
}

// jitter returns a time from half of d to d.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

// A doubt grows about a server that answers, but only with its own "unavailable". It may
// be cut off from the others, so the client moves. If a shard is down, moving
// cures nothing, so the client waits twice as long before each further move.
type doubt struct {
	since time.Time // the first failure after the last success
	moves int
}

const firstPatience = 1500 * time.Millisecond

func (c *Client) judge(conn *Conn, inTouch bool) (move bool) {
	c.mu.Lock()
	d := &c.doubt
	switch {
	case c.conn != conn:
	case inTouch:
		*d = doubt{}
	case d.since.IsZero():
		d.since = time.Now()
	case time.Since(d.since) >= firstPatience<<min(d.moves, 4):
		d.moves++
		move = true
	}
	c.mu.Unlock()
	if move {
		conn.retire()
	}
	return move
}
