package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Conn is one stream to one server. It batches requests, matches answers to
// them and notices a silent server. It never retries, and never reconnects.
// Most programs want a Client.
type Conn struct {
	cfg     *Config
	address string
	welcome *pb.Welcome
	owner   owner
	stream  stream
	tcp     atomic.Pointer[net.TCPConn] // under the stream; nil if Config.Dial made it
	done    chan struct{}

	mu      sync.Mutex
	channel *grpc.ClientConn // for an operator's plain calls; nil until the first
	lastTag uint64
	open    map[uint64]*Attempt // by tag; each has one caller, which bounds them
	outbox  outbox
	hurry   chan struct{} // the outbox has something that must not gather
	watch   watch
	retired bool  // takes no new requests, and closes after its last answer
	err     error // why it closed
}

// An owner hears what a Conn is told without having asked.
type owner interface {
	invited(*pb.Invitation)
	notified(*pb.Payment)
	// lost says that the Conn takes no more requests. It may be said twice.
	lost(*Conn)
	// takeOver says that the server for which the Conn stands by has fallen silent.
	takeOver(*Conn)
	// throttled reports whether requests should gather, to spare an overloaded cluster.
	throttled() bool
}

type nobody struct{}

func (nobody) throttled() bool        { return false }
func (nobody) invited(*pb.Invitation) {}
func (nobody) notified(*pb.Payment)   {}
func (nobody) lost(*Conn)             {}
func (nobody) takeOver(*Conn)         {}

// Connect opens a stream to the server at address. The context bounds only that.
// Invitations and outcomes go to cfg.Observer, if cfg.Listen is set.
func Connect(ctx context.Context, address string, cfg Config) (*Conn, error) {
	c, first, err := connect(ctx, address, &cfg, nobody{})
	if err != nil {
		return nil, err
	}
	go c.read(first)
	return c, nil
}

// connect returns a Conn that is not reading yet, and the server's first batch.
func connect(ctx context.Context, address string, cfg *Config, owner owner) (*Conn, *pb.ServerBatch, error) {
	return connectWith(ctx, &pb.Hello{Listen: cfg.listens()}, address, cfg, owner)
}

func connectWith(ctx context.Context, hello *pb.Hello, address string, cfg *Config, owner owner) (*Conn, *pb.ServerBatch, error) {
	c := &Conn{cfg: cfg, address: address, owner: owner, done: make(chan struct{}), hurry: make(chan struct{}, 1)}
	first, err := c.greet(ctx, hello)
	switch {
	case err == nil && first.Welcome != nil && !first.Leave:
		c.welcome = first.Welcome
		return c, first, nil
	case err == nil:
		err = refusal(Unavailable, "%s is stopping or draining", address)
	case ctx.Err() != nil:
		err = refusal(Unavailable, "%s did not answer in time", address)
	}
	if c.stream != nil {
		c.stream.close()
	}
	e := statusError(address, err)
	e.Unknown = false // no request was sent
	return nil, nil, e
}

func (c *Conn) greet(ctx context.Context, hello *pb.Hello) (first *pb.ServerBatch, err error) {
	cfg := *c.cfg
	if cfg.Dial == nil {
		cfg.Dial = c.dial
	}
	if c.stream, err = cfg.openStream(ctx, c.address); err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, c.stream.close)
	_ = c.stream.send(encodeHello(hello)) // if it fails, receiving says why
	if first, err = c.stream.receive(); !stop() {
		return nil, ctx.Err()
	}
	return first, err
}

func encodeHello(hello *pb.Hello) []byte {
	b, _ := proto.Marshal(&pb.ClientBatch{Hello: hello}) // it has no text, so it cannot fail
	return b
}

func (c *Conn) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := c.cfg.dial(ctx, address)
	if err == nil {
		c.tcp.Store(conn.(*net.TCPConn))
	}
	return conn, err
}

// plain returns a channel to the same server, which closes with the stream.
func (c *Conn) plain() (_ *grpc.ClientConn, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return nil, refusal(Unavailable, "the stream to %s has ended", c.address)
	}
	if c.channel == nil {
		c.channel, err = c.cfg.channel(c.address)
	}
	return c.channel, err
}

// Welcome returns what the server first said.
func (c *Conn) Welcome() *pb.Welcome { return c.welcome }

// Done is closed when the stream has ended.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err says why the stream ended, or is nil.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Close ends the stream. The fate of unanswered attempts is unknown.
func (c *Conn) Close() { c.fail(ErrClosed) }

// Do sends a request once and waits for its result. A Problem is returned as an
// *Error. The request's tag is ignored.
func (c *Conn) Do(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	a, err := c.attempt(ctx, request)
	if err != nil {
		return nil, err
	}
	return a.Response, nil
}

// Send sends a request once without waiting. Only the observer sees the answer.
func (c *Conn) Send(request *pb.Request) error {
	_, err := c.start(request)
	return err
}

func (c *Conn) attempt(ctx context.Context, request *pb.Request) (*Attempt, error) {
	a, err := c.start(request)
	if err != nil {
		return nil, err
	}
	select {
	case <-a.done:
	case <-ctx.Done():
		return nil, unanswered(c.address, context.Cause(ctx))
	}
	if a.Response == nil {
		return nil, unanswered(c.address, a.lost)
	}
	if p := a.Response.GetProblem(); p != nil {
		return nil, problemError(p)
	}
	return a, nil
}

func (c *Conn) start(request *pb.Request) (*Attempt, error) {
	c.mu.Lock()
	c.lastTag++
	tag, usable := c.lastTag, c.err == nil && !c.retired
	c.mu.Unlock()
	if !usable {
		return nil, refusal(Unavailable, "the stream to %s has ended", c.address)
	}

	a := &Attempt{Server: c.welcome.Server, Request: &pb.Request{Tag: tag, Body: request.Body}, done: make(chan struct{})}
	encoded, err := encode(a.Request)
	if err != nil {
		return nil, err
	}
	a.Sent = time.Now()
	if observe := c.cfg.Observer.Sending; observe != nil {
		observe(a)
	}

	c.mu.Lock()
	if err = c.err; err == nil {
		if !c.owes() {
			c.startWatch(a.Sent)
		}
		if c.open == nil {
			c.open = map[uint64]*Attempt{}
		}
		c.open[tag] = a
		c.post(encoded, mayGather(request))
	}
	c.mu.Unlock()
	if err != nil {
		a.lost = err
		c.finish(a, time.Now())
	}
	return a, nil
}

// finish is called by whoever took the attempt out of c.open.
func (c *Conn) finish(a *Attempt, now time.Time) {
	a.Received = now
	if observe := c.cfg.Observer.Answered; observe != nil {
		observe(a)
	}
	close(a.done)
}

// read is a Conn's only lasting goroutine.
func (c *Conn) read(batch *pb.ServerBatch) {
	for {
		c.receive(batch, time.Now())
		var err error
		if batch, err = c.stream.receive(); err != nil {
			c.fail(errors.New(statusError(c.address, err).Message))
			return
		}
	}
}

func (c *Conn) receive(batch *pb.ServerBatch, now time.Time) {
	if batch.TakeOver && !batch.Leave {
		c.owner.takeOver(c)
	}
	answered := make([]*Attempt, 0, 8)
	c.mu.Lock()
	c.watch.heard(now)
	for _, response := range batch.Responses {
		if a := c.open[response.Tag]; a != nil {
			delete(c.open, response.Tag)
			a.Response = response
			answered = append(answered, a)
		}
	}
	retired := c.retired
	c.mu.Unlock()

	if batch.Leave || retired {
		c.retire() // first, so that those who are woken below go elsewhere
	}
	for _, a := range answered {
		c.finish(a, now)
	}
	for _, invitation := range batch.Invitations {
		if observe := c.cfg.Observer.Invited; observe != nil {
			observe(invitation, now)
		}
		c.owner.invited(invitation)
	}
	for _, outcome := range batch.Outcomes {
		if observe := c.cfg.Observer.Notified; observe != nil {
			observe(outcome, now)
		}
		c.owner.notified(outcome)
	}
}

var errRetired = errors.New("the stream was left for another server")

// retire takes no more requests, and closes the stream if no answer is owed.
func (c *Conn) retire() {
	c.mu.Lock()
	c.retired = true
	idle := len(c.open) == 0
	c.mu.Unlock()
	c.owner.lost(c)
	if idle {
		c.fail(errRetired)
	}
}

func (c *Conn) fail(err error) {
	c.mu.Lock()
	if c.err != nil {
		c.mu.Unlock()
		return
	}
	open, channel := c.open, c.channel
	c.err, c.open = err, nil
	c.watch.stop()
	c.mu.Unlock()

	c.owner.lost(c)
	now := time.Now()
	for _, a := range open {
		a.lost = err
		c.finish(a, now)
	}
	close(c.done)
	// Closing can wait seconds for a frozen server to take its last bytes.
	go c.stream.close()
	if channel != nil {
		go channel.Close()
	}
}
