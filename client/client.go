package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore/throttle"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// idleJitter spreads out the idle clients that lose a server together.
const idleJitter = 200 * time.Millisecond

// A Client is one terminal's way into a cluster. It is safe for concurrent use.
type Client struct {
	cfg   Config
	ctx   context.Context // ends at Close
	close context.CancelCauseFunc

	mu      sync.Mutex
	conn    *Conn   // nil between servers
	search  *search // nil unless a server is being looked for
	welcome *pb.Welcome
	tried   string // the server tried or used last
	failure *Error // why it was no good
	doubt   doubt
	standby standby

	throttle   throttle.Throttle
	followers  followers
	voteStates voteStates
	serials    serials
}

// A search for a server ends with a Conn, or with an error that trying on would not cure.
type search struct {
	done chan struct{}
	err  *Error
	// idle lasts until a caller waits for the search, and calls hurry.
	idle  context.Context
	hurry context.CancelFunc
}

// Dial connects to a cluster. It tries the servers in turn until one answers,
// the credentials are rejected or the context ends. The context bounds only that.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	if len(cfg.Servers) == 0 && cfg.First != "" {
		cfg.Servers = []string{cfg.First}
	}
	if len(cfg.Servers) == 0 {
		return nil, refusal(Malformed, "no address to connect to: set Config.Servers")
	}
	c := &Client{cfg: cfg}
	c.throttle.After = func(d time.Duration, do func()) { time.AfterFunc(d, do) }
	c.ctx, c.close = context.WithCancelCause(context.Background())
	if _, err := c.connection(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close ends every call and stops renewing leases. It releases nothing.
func (c *Client) Close() {
	c.close(ErrClosed)
	c.throttle.Close()
	c.mu.Lock()
	conns := []*Conn{c.standby.conn, c.conn} // in this order, or the standby would be promoted
	c.mu.Unlock()
	for _, conn := range conns {
		if conn != nil {
			conn.Close()
		}
	}
}

// Self returns the terminal that the client's certificate names.
func (c *Client) Self() Terminal { return terminalFrom(c.lastWelcome().You) }

// Server returns the number of the server in use, or used last.
func (c *Client) Server() uint32 { return c.lastWelcome().Server }

// Servers returns every server's address. Server n is at index n-1.
func (c *Client) Servers() []string { return slices.Clone(c.lastWelcome().Servers) }

func (c *Client) lastWelcome() *pb.Welcome {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.welcome
}

// connection returns the Conn in use, waiting for one if need be.
func (c *Client) connection(ctx context.Context) (*Conn, error) {
	for ctx.Err() == nil && c.ctx.Err() == nil {
		c.mu.Lock()
		if conn := c.conn; conn != nil {
			c.mu.Unlock()
			return conn, nil
		}
		s := c.startSearch()
		c.mu.Unlock()

		s.hurry()
		select {
		case <-s.done:
			if s.err != nil {
				e := *s.err
				return nil, &e
			}
		case <-ctx.Done():
		}
	}

	e := &Error{Code: Unavailable, Message: "not sent", cause: c.ended(ctx)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure != nil {
		e.Message = "no server could be reached (" + c.failure.Message + ")"
	}
	return nil, e
}

// ended says why a call with this context must stop, or is nil.
func (c *Client) ended(ctx context.Context) error {
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return nil
}

// lost replaces the Conn: at once if the client listens, and otherwise when it is next needed.
func (c *Client) lost(conn *Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case conn == c.standby.conn:
		c.lostStandby()
	case conn != c.conn:
	case c.standby.conn != nil:
		c.promote()
	default:
		c.conn = nil
		if c.cfg.listens() && c.ctx.Err() == nil {
			c.startSearch()
		}
	}
}

// startSearch returns the search under way, or starts one. The caller holds c.mu.
func (c *Client) startSearch() *search {
	if c.search == nil {
		c.search = &search{done: make(chan struct{})}
		c.search.idle, c.search.hurry = context.WithCancel(context.Background())
		go c.runSearch(c.search)
	}
	return c.search
}

func (c *Client) runSearch(s *search) {
	c.sleep(s.idle, rand.N(idleJitter))
	conn, first, err := c.findServer(s.idle)

	c.mu.Lock()
	c.search, s.err = nil, err
	if conn != nil {
		c.use(conn)
	}
	c.mu.Unlock()
	close(s.done)

	if conn != nil {
		// A new goroutine, so that the stack that the handshake needed is freed.
		go conn.read(first)
		if c.ctx.Err() != nil {
			conn.Close()
		}
	}
}

// use sends requests on conn from now on. The caller holds c.mu.
func (c *Client) use(conn *Conn) {
	c.planStandby(c.welcome == nil)
	c.conn, c.welcome, c.tried, c.failure = conn, conn.welcome, conn.address, nil
	c.doubt.since = time.Time{}
}

// findServer tries the servers in rounds. It returns nothing if the client is closed.
func (c *Client) findServer(idle context.Context) (*Conn, *pb.ServerBatch, *Error) {
	for pace := (throttle.Search{Limit: c.cfg.silence()}); ; {
		for _, address := range c.candidates() {
			ctx, cancel := context.WithTimeout(c.ctx, pace.Limit)
			conn, first, err := connect(ctx, address, &c.cfg, c)
			timedOut := ctx.Err() != nil
			cancel()

			c.mu.Lock()
			c.tried = address
			welcomed := c.welcome != nil
			if err != nil {
				c.failure = asError(err)
			}
			c.mu.Unlock()
			switch {
			case err == nil:
				conn, first = c.preferFollower(conn, first, pace.Limit)
				return conn, first, nil
			case errors.Is(err, Revoked), !welcomed && !asError(err).passing():
				return nil, nil, asError(err)
			}
			if idle.Err() == nil {
				c.sleep(idle, pace.Failed(timedOut, true))
			} else {
				c.sleep(c.ctx, pace.Failed(timedOut, false))
			}
			if c.ctx.Err() != nil {
				return nil, nil, nil
			}
		}
	}
}

// preferFollower tries once to move a listening client off a server that leads.
// Leaders carry the log and the links, and followers have time to spare.
func (c *Client) preferFollower(conn *Conn, first *pb.ServerBatch, limit time.Duration) (*Conn, *pb.ServerBatch) {
	w := first.Welcome
	if !c.cfg.listens() || c.cfg.OnlyThese || conn.address == c.cfg.First || !slices.Contains(w.Leaders, w.Server) {
		return conn, first
	}
	var followers []string
	for i, address := range w.Servers {
		if !slices.Contains(w.Leaders, uint32(i+1)) {
			followers = append(followers, address)
		}
	}
	c.mu.Lock()
	settled := c.welcome != nil
	c.mu.Unlock()
	if settled || len(followers) == 0 {
		return conn, first // after a failure, a server that answers is good enough
	}
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	other, otherFirst, err := connect(ctx, followers[rand.N(len(followers))], &c.cfg, c)
	if err != nil {
		return conn, first
	}
	conn.Close()
	return other, otherFirst
}

// candidates returns the known servers in random order, with the one tried last at the end.
func (c *Client) candidates() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := slices.Clone(c.cfg.Servers)
	if !c.cfg.OnlyThese {
		all = append(all, c.welcome.GetServers()...)
	}
	slices.Sort(all)
	all = slices.DeleteFunc(slices.Compact(all), func(s string) bool { return s == c.tried })
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	switch {
	case c.tried != "":
		all = append(all, c.tried)
	case c.cfg.First != "":
		all = slices.Insert(all, 0, c.cfg.First)
	}
	return all
}
