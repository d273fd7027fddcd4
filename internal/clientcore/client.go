// Package clientcore is what a client decides: when to repeat a request, hold it back,
// ping, or move to another server. It has no socket, goroutine or clock. A driver tells it
// what has happened and at what time, and does what it asks through [Effects].
//
// A client has four rules:
//
//  1. Repeat a request, after the hint and a random pause, until it has a lasting answer (call.go).
//  2. Keep within the stream's window, and start less while its door is slow (window.go).
//  3. Ping a server that owes an answer, and leave it if it stays silent or the standby answers first (watch.go).
//  4. Move when told to, or when a server says only its own "unavailable" (stream.go).
//
// search.go finds a server, standby.go keeps a second one in reserve, home.go returns to the first,
// and side.go takes to another server the calls that the one in use cannot serve.
// The scripts in testdata pin all of this, in a form that a client in any language can run.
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
	// Hello sends the stream's hello again, because its role has changed.
	Hello(s *Stream)
	// KeepAlive puts a stream's TCP keepalives this many times further apart than at first.
	KeepAlive(s *Stream, times int)
	// Close ends a stream, or the attempt to open it. Later events about it are ignored.
	Close(s *Stream)
	// Wake asks for a Tick at this time. It replaces the last request, but a needless Tick does no harm.
	Wake(at Time)
}

// A Config is a Client's settings.
type Config struct {
	// Servers has at least one address. The Client learns the rest, unless OnlyThese is set.
	Servers   []string
	OnlyThese bool
	// First is the address to try first, or empty for a random one.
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
	// Random returns a number that is at least 0 and less than 1.
	Random func() float64
}

// A Client is one terminal's state. It is not safe for concurrent use.
type Client struct {
	config Config
	out    Effects
	closed bool
	wakeAt Time // of the Tick that has been asked for

	main    *Stream     // takes new attempts; nil between servers
	retired []*Stream   // take none, but still owe answers
	welcome *pb.Welcome // of the main stream, or the last one
	tried   string      // the address in use, or tried last
	used    bool        // there has been a main stream
	moves   int         // away from "unavailable", since the last useful answer
	home    home
	side    side
	search  *search // nil unless a server is being looked for

	// Invariant: a standby exists or is planned only beside a main stream, and stands by for that one.
	standby       *Stream
	standbyAt     Time
	standbyFailed bool // the last one never opened
	// maySwapAt is when a slow main stream may next be left for the standby.
	maySwapAt Time

	// Invariant: no call is held that the main stream has room for. Callers bound how many there are.
	held   [ranks]queue
	timers timers // the calls that have something to do at a set time

	urgent int // how many such calls have not ended

	// slowness, until slowUntil, takes the place of Config.Silence if it is longer.
	slowness  time.Duration
	slowUntil Time

	started    uint64 // calls so far
	lastSerial uint64
	idClock    idClock
}

// New returns a Client that connects when it first needs to.
func New(config Config, out Effects) *Client {
	if config.Silence == 0 {
		config.Silence = time.Second
	}
	return &Client{config: config, out: out, wakeAt: never, standbyAt: never, home: home{at: never}}
}

// Main returns the stream in use, or nil.
func (c *Client) Main() *Stream { return c.main }

// Standby returns the standby, which may still be connecting, or nil.
func (c *Client) Standby() *Stream { return c.standby }

// Welcome returns what the server in use, or used last, first said.
func (c *Client) Welcome() *pb.Welcome { return c.welcome }

// Address returns the address in use, or tried last.
func (c *Client) Address() string { return c.tried }

// Tick does whatever is due.
func (c *Client) Tick(now Time) {
	if now >= c.wakeAt {
		c.wakeAt = never
	}
	for _, s := range slices.Clone(c.retired) {
		c.watch(now, s)
	}
	if c.main != nil {
		c.watch(now, c.main)
	}
	if c.standby != nil {
		c.watch(now, c.standby)
	}
	if c.side.until <= now {
		c.endSide(now)
	}
	if c.side.stream != nil {
		c.watch(now, c.side.stream)
	}
	c.release(now)
	for len(c.timers) > 0 && c.timers[0].due <= now {
		c.attempt(now, c.timers[0])
	}
	if c.search != nil && c.search.at <= now {
		c.tryServer(now, c.nextAddress())
	}
	if c.nextSecondTry() <= now {
		c.trySecondServer(now)
	}
	if c.standbyAt <= now {
		c.connectStandby(now)
	}
	if c.home.at <= now {
		c.connectHome(now)
	}
	c.settle(now)
}

// settle ends every event. It sends what there is now room for, and asks for the next Tick.
func (c *Client) settle(now Time) {
	if now >= c.slowUntil {
		c.slowness = 0
	}
	if c.slowness == 0 && c.main != nil && c.main.steps == 0 {
		c.main.ceiling = 0
	}
	c.release(now)
	if c.search != nil && c.search.stream != nil && c.urgent > 0 && c.search.secondAt == never {
		c.search.secondAt = now + c.config.Silence
	}
	next := min(c.standbyAt, c.home.at, c.nextSecondTry())
	if c.side.stream != nil {
		next = min(next, c.side.until, c.nextLook(c.side.stream))
	}
	if c.search != nil {
		next = min(next, c.search.at)
	}
	if len(c.timers) > 0 {
		next = min(next, c.timers[0].due)
	}
	if c.main != nil {
		next = min(next, c.nextLook(c.main))
	}
	if c.standby != nil {
		next = min(next, c.nextLook(c.standby))
	}
	for _, s := range c.retired {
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
	c.dropStandby()
	c.endSide(now)
	c.endSearch(now, nil)
	for len(c.retired) > 0 {
		c.closeStream(now, c.retired[0])
	}
	if c.main != nil {
		c.closeStream(now, c.main)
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

func (c *Client) pick(addresses []string) string {
	return addresses[int(c.config.Random()*float64(len(addresses)))]
}

// Pauses stay short, because they add to an outage, and a waiter that is silent for long loses its place.
const firstPause, maxPause = 10 * time.Millisecond, 500 * time.Millisecond

// backoff returns a random pause, which doubles with each pause before it.
func (c *Client) backoff(before int, longest time.Duration) time.Duration {
	ceiling := min(firstPause<<min(before, 10), longest)
	return c.between(ceiling/2, ceiling)
}
