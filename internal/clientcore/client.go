// Package clientcore is what a client decides: when to repeat a request, hold it back,
// ping, or move to another server. It has no socket, goroutine or clock. A driver tells it
// what has happened and at what time, and does what it asks through [Effects].
//
// A client guesses little, since a door says how much it will take, how far behind it is and which shards it reaches:
//
//  1. Repeat a request, after the hint and a random pause or when it is recalled, until it has a lasting answer (call.go).
//  2. Keep within the stream's window (window.go).
//  3. Ping a server that owes an answer (watch.go).
//  4. Keep up to two streams, and put the better one first (pair.go).
//  5. Open another when those are not enough, at the pace of that need (dial.go).
//  6. Do less of 3 to 5 while all servers are slow alike, since that is the client's own line (line.go).
//
// README.md and docs/writing-a-client.md have the same in prose. The scripts in testdata hold a client in any language to it.
package clientcore

import (
	"math"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Time is read from a monotonic clock, and counts from any fixed moment.
type Time = time.Duration

const never = Time(math.MaxInt64)

// Effects are what a Client asks of its driver. None may block, or tell the Client of an event.
type Effects interface {
	// Connect opens a stream and says hello. The driver then reports Opened, or Failed within the limit.
	Connect(s *Stream, limit time.Duration)
	// Send makes an attempt. If call.Pending is set, it asks for the payment's status, with wait.
	// If call.Numbered is set, it carries call.Serial.
	Send(s *Stream, tag uint64, call *Call)
	// Lost says that the call's latest attempt has been given up without an answer.
	Lost(s *Stream, call *Call)
	// Done says, once, that a call has ended.
	Done(call *Call)
	// Ping sends an empty batch.
	Ping(s *Stream)
	// Hello sends the stream's hello again, because it has changed.
	Hello(s *Stream)
	// KeepAlive puts a stream's TCP keepalives this many times further apart than at first.
	KeepAlive(s *Stream, times int)
	// ResendWithin bounds the pauses between TCP's resends on a stream, if the system allows. Zero lifts the bound.
	ResendWithin(s *Stream, longest time.Duration)
	// Close ends a stream, or the attempt to open it. Later events about it are ignored.
	Close(s *Stream)
	// Wake asks for a Tick at this time. It replaces the last request, but a needless Tick does no harm.
	Wake(at Time)
}

// A Config is a Client's settings.
type Config struct {
	// Servers are some addresses. The Client learns the rest, unless OnlyThese is set. With none, it has only a stream that it adopts.
	Servers   []string
	OnlyThese bool
	// First is the address to try first, and to return to. If it is empty, that is a random one.
	First string
	// Listens keeps a stream open even with nothing to send. Standby keeps a second.
	Listens, Standby bool
	// KeepsTime slowly replaces a stream that has ended, even in a client that does not listen. Otherwise: a till is
	// idle; a restore makes the id clock leap; nobody can tell the till; so its next sale has an id from the gap.
	KeepsTime bool
	// Silence is how long a server that owes an answer may say nothing. Zero means 1 s.
	Silence time.Duration
	// Epoch is the wall clock at Time zero, in microseconds. Serials follow it.
	Epoch uint64
	// Wall, if set, reads the wall clock. It serves only to notice that the machine has been suspended.
	Wall func() Time
	// Random returns a number that is at least 0 and less than 1.
	Random func() float64
}

// A Client is one terminal's state. It is not safe for concurrent use.
type Client struct {
	config   Config
	out      Effects
	closed   bool
	together bool // see Together
	wakeAt   Time // of the Tick that has been asked for

	// streams are all that are not closed, oldest first. Besides the two in use,
	// at most two are being opened, and any other only answers what it has taken.
	streams []*Stream
	// Invariant: there is a second only beside a first.
	first, second *Stream
	maySwapAt     Time        // when a slow first stream may next give way
	welcome       *pb.Welcome // of the first stream, or the last one
	dialler
	line

	// Invariant: no call is held that the first stream has room for. Callers bound how many there are.
	held    [ranks]queue
	timers  timers // the calls that have something to do at a set time
	urgent  int    // how many such calls have not ended
	invited bool   // since it was last woken
	strain  int    // how often the room for new work is halved

	started    uint64 // calls so far
	lastSerial uint64
	idClock    idClock
}

// New returns a Client that connects when it first needs to.
func New(config Config, out Effects) *Client {
	if config.Silence == 0 {
		config.Silence = time.Second
	}
	return &Client{config: config, out: out, wakeAt: never, dialler: dialler{home: config.First, barred: true}}
}

// First returns the stream that takes new calls, or nil.
func (c *Client) First() *Stream { return c.first }

// Second returns the other stream in use, or nil.
func (c *Client) Second() *Stream { return c.second }

// Welcome returns what the first stream's server, or the last one, has said of itself.
func (c *Client) Welcome() *pb.Welcome { return c.welcome }

// Tick does whatever is due.
func (c *Client) Tick(now Time) {
	if now >= c.wakeAt {
		c.noteLateness(now - c.wakeAt)
		c.wakeAt = never
	}
	for _, s := range slices.Clone(c.streams) {
		c.watch(now, s)
		if now >= s.recallBy {
			c.stopAwaitingRecall(now, s)
		}
	}
	c.arrange(now)
	c.release(now)
	for len(c.timers) > 0 && c.timers[0].due <= now {
		c.attempt(now, c.timers[0])
	}
	c.settle(now)
}

// Together takes many starts, or the responses of one batch, as one event. It changes nothing but their cost.
func (c *Client) Together(now Time, report func()) {
	c.together = true
	report()
	c.together = false
	c.settle(now)
}

// settle ends every event. It does what has become possible or needful, and asks for the next Tick.
func (c *Client) settle(now Time) {
	if c.together {
		return
	}
	c.arrange(now)
	c.release(now)
	next := c.seek(now)
	if len(c.timers) > 0 {
		next = min(next, c.timers[0].due)
	}
	for _, s := range c.streams {
		next = min(next, c.nextLook(s))
	}
	if next < c.wakeAt {
		c.wakeAt = next
		c.out.Wake(next)
	}
}

// Close ends every stream and every call, for good.
func (c *Client) Close(now Time) {
	c.closed = true
	for len(c.streams) > 0 {
		c.closeStream(now, c.streams[0])
	}
	c.endHeld(NoServer)
	for len(c.timers) > 0 {
		c.giveUp(now, c.timers[0])
	}
}

// between returns a random time that is at least low and less than high.
func (c *Client) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.config.Random()*float64(high-low))
}
