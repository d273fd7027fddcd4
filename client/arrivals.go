package client

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
)

// leastArrival is more than TLS or HTTP/2 sends of itself, which would say nothing of whether the server serves.
const leastArrival = 256

// arrivals says whether bytes have come on a stream's socket since the client last looked.
type arrivals struct{ atomic.Bool }

type dialer = func(ctx context.Context, address string) (net.Conn, error)

func (a *arrivals) watch(dial dialer) dialer {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return notingConn{conn, a}, nil
	}
}

type notingConn struct {
	net.Conn
	arrivals *arrivals
}

func (c notingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n >= leastArrival {
		c.arrivals.Store(true)
	}
	return n, err
}

func (c *Client) noteArrivals(now clientcore.Time) {
	for _, s := range []*clientcore.Stream{c.core.First(), c.core.Second()} {
		if s != nil && connOf(s).arrivals.Swap(false) {
			c.core.Arriving(now, s)
		}
	}
}
