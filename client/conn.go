package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var errLeft = errors.New("the server fell silent, or was left for another")

// A Conn is one stream to one server. It batches requests, matches answers to
// them and notices a silent server. It never retries, never reconnects, and
// ignores the server's window. Most programs want a Client.
type Conn struct {
	client *Client
	state  *clientcore.Stream
	tcp    atomic.Pointer[net.TCPConn] // under the stream; nil if Config.Dial made it
	done   chan struct{}

	arrivals arrivals

	// These are set once, when it opens.
	stream  stream
	welcome *pb.Welcome
	edition *edition // of the credentials, from no later than its handshake

	// The client's lock guards the rest.
	cancel    context.CancelFunc // ends the attempt to open it
	channel   *grpc.ClientConn   // for an operator's plain calls; nil until the first
	outbox    outbox
	err       error         // why it closed
	nextBatch chan struct{} // nil unless a caller waits for the time
}

func (c *Client) newConn(state *clientcore.Stream) *Conn {
	conn := &Conn{client: c, state: state, done: make(chan struct{})}
	state.Data = conn
	return conn
}

// Connect opens a stream to the server at address. The context bounds only that.
// Invitations and outcomes go to cfg.Observer, if cfg.Listen is set.
func Connect(ctx context.Context, address string, cfg Config) (*Conn, error) {
	cfg.Listen = cfg.listens()
	cfg.Vote, cfg.VoteAll = nil, nil
	cfg.Servers = nil // so that it looks for no other
	owner := newClient(cfg, false)
	c := owner.newConn(&clientcore.Stream{Address: address})
	stream, first, err := c.greet(ctx)
	if err != nil {
		return nil, err
	}
	if first.Leave {
		stream.close()
		return nil, leaving(address)
	}
	c.stream, c.welcome = stream, first.Welcome
	owner.step(func(now clientcore.Time) { owner.core.Adopt(now, c.state, clientcore.BatchOf(first.ServerBatch)) })
	go c.read(first)
	return c, nil
}

// greet opens a stream, says hello and returns the server's first batch.
func (c *Conn) greet(ctx context.Context) (stream, *serverBatch, *Error) {
	cfg, address := c.client.cfg, c.state.Address
	if cfg.Dial == nil {
		cfg.Dial = c.dial
	}
	cfg.Dial = c.arrivals.watch(cfg.Dial)
	c.edition = cfg.keyring.current()
	hello := c.state.Hello(cfg.listens())
	hello.ForMember = cfg.ForMember
	hello.Previews = cfg.Preview != nil
	if folder := folderBehind(cfg.TLS); folder != nil {
		hello.KnownWithdrawals = new(uint32(folder.withdrawals(c.edition)))
	}
	var first *serverBatch
	stream, err := cfg.openStream(ctx, address)
	if err == nil {
		stop := context.AfterFunc(ctx, stream.close)
		_ = stream.send(encodeHello(hello)) // if it fails, receiving says why
		first, err = stream.receive()
		if !stop() {
			err = ctx.Err()
		}
	}
	switch {
	case err == nil && first.Welcome != nil:
		c.heed(first.ServerBatch) // even if it says leave, and so is never received
		return stream, first, nil
	case err == nil:
		err = leaving(address)
	case ctx.Err() != nil:
		err = refusal(Unavailable, "%s did not answer in time", address)
	}
	if stream != nil {
		stream.close()
	}
	e := statusError(address, err)
	e.Unknown = false // no request was sent
	return nil, nil, e
}

func leaving(address string) *Error {
	return refusal(Unavailable, "%s is stopping or draining", address)
}

func encodeHello(hello *pb.Hello) []byte {
	b, _ := proto.Marshal(&pb.ClientBatch{Hello: hello}) // it has no text, so it cannot fail
	return b
}

func (c *Conn) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := c.client.cfg.dialWithin(ctx, address, c.state.ConnectWithin)
	if err == nil {
		c.tcp.Store(conn.(*net.TCPConn))
	}
	return conn, err
}

func (c *Conn) ended() *Error {
	return refusal(Unavailable, "the stream to %s has ended", c.state.Address)
}

// plain returns a channel to the same server, which closes with the stream.
func (c *Conn) plain() (_ *grpc.ClientConn, err error) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if c.err != nil {
		return nil, c.ended()
	}
	if c.channel == nil {
		c.channel, err = c.client.cfg.channel(c.state.Address)
	}
	return c.channel, err
}

func (c *Conn) runPlain(call *call, tag uint64) {
	result, err := call.plain(c)
	c.client.step(func(now clientcore.Time) {
		if open, _ := c.state.Call(tag); open != nil {
			call.result = result
			c.client.core.Answered(now, c.state, tag, clientcore.Answer{Problem: err.problem()})
		}
	})
}

// Welcome returns what the server first said.
func (c *Conn) Welcome() *pb.Welcome { return c.welcome }

// Time is like [Client.Time].
func (c *Conn) Time() uint64 { return c.client.Time() }

// Done is closed when the stream has ended.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err says why the stream ended, or is nil.
func (c *Conn) Err() error {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	return c.err
}

// Close ends the stream. The fate of unanswered attempts is unknown.
func (c *Conn) Close() { c.fail(ErrClosed) }

func (c *Conn) fail(err error) {
	c.client.step(func(now clientcore.Time) {
		if c.err == nil {
			c.err = err
			c.client.core.Broken(now, c.state)
		}
	})
}

// Do sends a request once and waits for its first response. A Problem is returned as an
// *Error. The request's tag is ignored. A second response goes to [Observer.Notified].
func (c *Conn) Do(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	call, err := c.start(request)
	if err != nil {
		return nil, err
	}
	if err := c.client.await(ctx, call); err != nil {
		return nil, err
	}
	return call.attempt.Response, nil
}

// Send sends a request once without waiting. Only the observer sees the answer.
func (c *Conn) Send(request *pb.Request) error {
	_, err := c.start(request)
	return err
}

func (c *Conn) start(request *pb.Request) (*call, error) {
	call, err := newCall(request)
	if err != nil {
		return nil, err
	}
	call.Numbered = false
	c.client.step(func(now clientcore.Time) {
		if !c.client.core.StartOnce(now, c.state, &call.Call) {
			err = c.ended()
		}
	})
	return call, err
}

// read is a Conn's only lasting goroutine.
func (c *Conn) read(batch *serverBatch) {
	batch.Leave = false // the core has heard that, and stayed or not
	var err error
	for err == nil {
		if err = c.receive(batch, time.Now()); err == nil {
			batch, err = c.stream.receive()
		}
	}
	c.fail(errors.New(statusError(c.state.Address, err).Message))
}

func (c *Conn) receive(batch *serverBatch, received time.Time) error {
	defer batch.release()
	c.heed(batch.ServerBatch)
	client, outcomes := c.client, batch.Outcomes
	observer := &client.cfg.Observer
	client.step(func(now clientcore.Time) {
		heard := clientcore.BatchOf(batch.ServerBatch)
		heard.Invited = len(batch.invitations) > 0
		client.core.Heard(now, c.state, heard)
		if c.nextBatch != nil {
			close(c.nextBatch)
			c.nextBatch = nil
		}
		client.finished = slices.Grow(client.finished, len(batch.replies))
		client.core.Together(now, func() {
			for i := range batch.replies {
				r := &batch.replies[i]
				first := c.answered(now, r, received)
				if !first && observer.Notified != nil && r.payment.State != Pending && r.message().GetPayment() != nil {
					outcomes = append(outcomes, r.message().GetPayment())
				}
			}
		})
		// The observer hears of an outcome before the caller that waits for it does.
		if observer.Notified != nil && len(outcomes) > 0 {
			client.later = append([]func(){func() {
				for _, outcome := range outcomes {
					observer.Notified(outcome, received)
				}
			}}, client.later...)
		}
	})
	if observer.InvitedBytes != nil {
		for _, raw := range batch.invitations {
			observer.InvitedBytes(raw, received)
		}
	}
	if observer.Invited != nil {
		for _, raw := range batch.invitations {
			invitation := new(pb.Invitation)
			if err := proto.Unmarshal(raw, invitation); err != nil {
				return err
			}
			observer.Invited(invitation, received)
		}
	}
	if client.cfg.Preview != nil {
		for _, preview := range batch.Previews {
			client.previewed(preview)
		}
	}
	if len(batch.invitations) > 0 && client.cfg.votes() {
		return client.invited(batch.invitations, received)
	}
	return nil
}

// answered gives a response to its call, and reports whether it is the first to an open attempt. The caller holds the client's lock.
func (c *Conn) answered(now clientcore.Time, r *reply, received time.Time) (first bool) {
	state, first := c.state.Call(r.tag)
	if state == nil {
		return false
	}
	call, problem := state.Data.(*call), r.parsed.GetProblem()
	if first && call.attempt != nil {
		call.attempt.ResponseBytes = r.raw
		if call.attempt.Request != nil {
			call.attempt.Response = r.message()
		}
		c.client.finish(call.attempt, received)
	}
	if problem == nil && !call.Ended() {
		call.take(r)
	}
	c.client.core.Answered(now, c.state, r.tag, clientcore.Answer{Problem: problem, Pending: r.payment.State == Pending, More: r.more})
	return first
}
