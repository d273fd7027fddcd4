package client

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Client is one terminal's way into a cluster. It is safe for concurrent use.
type Client struct {
	cfg     Config
	ctx     context.Context // ends at Close
	close   context.CancelCauseFunc
	started time.Time
	welcome atomic.Pointer[pb.Welcome]

	mu sync.Mutex // guards its calls and Conns too
	// The core makes every decision. This package gives it sockets, goroutines and a clock.
	core      *clientcore.Client
	timer     *time.Timer
	stepBegan time.Time
	later     []func()   // to run once the lock is released
	answered  []*Attempt // which the observer then sees
	finished  []*call    // whose callers are told after that
	closed    []*Conn    // whose Done is closed last
	failure   *Error     // why the last server that was tried was no good
	timeHeard time.Time  // when the core last took the time from a server

	voteStates voteStates
	previews   previews
	questions  questionQueue
	starter    starter
	tidying    tidying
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
	if cfg.VoteAll != nil && (cfg.Vote != nil || cfg.Consent != nil) {
		return nil, refusal(Malformed, "Config.VoteAll takes the place of Vote and Consent: set only one of the two ways")
	}
	if cfg.Preview != nil && cfg.Vote == nil {
		return nil, refusal(Malformed, "Config.Preview only gives Vote a head start: set Vote too")
	}
	c := newClient(cfg, true)
	if _, err := c.Conn(ctx); err != nil {
		c.Close()
		return nil, err
	}
	if c.cfg.keyring.folder != nil {
		go c.followRenewals()
	}
	return c, nil
}

func newClient(cfg Config, reconnects bool) *Client {
	staysConnected := reconnects && cfg.listens()
	cfg.keyring = newKeyring(cfg.TLS)
	c := &Client{cfg: cfg, started: time.Now()}
	c.questions.ask = c.askAll
	c.tidying.claims = map[*claim]bool{}
	c.tidying.releases = map[*release]bool{}
	c.ctx, c.close = context.WithCancelCause(context.Background())
	c.core = clientcore.New(clientcore.Config{
		Servers: slices.Clone(cfg.Servers), OnlyThese: cfg.OnlyThese, First: cfg.First,
		Listens: staysConnected, Standby: staysConnected && !cfg.NoStandby, KeepsTime: reconnects, Silence: cfg.Silence,
		Epoch: uint64(max(c.started.UnixMicro(), 0)), Random: rand.Float64,
		Wall: func() clientcore.Time { return clientcore.Time(c.stepBegan.UnixNano()) },
	}, effects{c})
	return c
}

// Close ends every call and every lease's context. It gives back each place in a queue and each lease that renews
// itself, so stop what the leases guard first. It waits up to a second for the cluster to hear of that.
func (c *Client) Close() {
	c.releaseAll()
	c.close(ErrClosed)
	c.step(func(now clientcore.Time) {
		c.core.Close(now)
		if c.timer != nil {
			c.timer.Stop()
		}
	})
}

// Self returns the terminal that the client's certificate names.
func (c *Client) Self() Terminal { return terminalFrom(c.welcome.Load().You) }

// Server returns the number of the server in use, or used last.
func (c *Client) Server() uint32 { return c.welcome.Load().Server }

// Servers returns every server's address. Server n is at index n-1. In a cluster that has servers which are
// only doors, one that is not meant for this caller is listed with the address of one that is.
func (c *Client) Servers() []string { return slices.Clone(c.welcome.Load().Servers) }

// step tells the core of an event, and then runs what must not run under the lock.
func (c *Client) step(event func(now clientcore.Time)) {
	c.mu.Lock()
	heardAt := c.core.IDTimeHeardAt()
	c.stepBegan = time.Now()
	event(c.stepBegan.Sub(c.started))
	if c.core.IDTimeHeardAt() != heardAt {
		c.timeHeard = time.Now()
	}
	c.welcome.Store(c.core.Welcome())
	later, answered, finished, closed := c.later, c.answered, c.finished, c.closed
	c.later, c.answered, c.finished, c.closed = nil, nil, nil, nil
	c.mu.Unlock()
	for _, do := range later {
		do()
	}
	for _, a := range answered {
		c.cfg.Observer.Answered(a)
	}
	for len(finished) > 0 { // calls that were made together are handed back together
		n := 1
		for n < len(finished) && finished[n].done == finished[0].done {
			n++
		}
		finished[0].done <- finished[:n]
		finished = finished[n:]
	}
	for _, conn := range closed {
		close(conn.done)
	}
}

func (c *Client) tick() {
	runtime.Gosched() // in a busy process, an answer that has come should be read before its server is judged
	c.step(func(now clientcore.Time) {
		c.noteArrivals(now)
		c.core.Tick(now)
	})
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
