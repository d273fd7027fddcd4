package overload

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/server/door"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// maxBatch is the most requests that a door takes in one.
const maxBatch = 1024

// A connection is the two sockets between a client and a server.
type connection struct {
	server *server
	client *client
	stream *clientcore.Stream

	// These are the client's end.
	connected, open, closed bool
	up                      flow

	// These are the server's.
	attached                 *door.Attached // nil before the handshake, and after the end
	unread                   []unread
	down                     flow
	hungUp                   bool // the client has
	queued                   bool // it is due to be read, or resting
	nap, dueSince            time.Duration
	toldOfWait, toldOfHangUp bool
}

// An unread is a batch in a socket. Requests that gather there are read as one.
type unread struct {
	bytes    []byte
	requests int
	since    time.Duration
}

// carry has something cross the connection, which loses nothing, but waits while its path is dark.
func (c *connection) carry(f *flow, bytes int, sentAt time.Duration, arrive func()) {
	w := c.server.world
	crossed := func(at time.Duration) { w.at(w.scene.lightAgain(c.server.id, at)+latency, arrive) }
	if w.scene.Uplinks == nil {
		crossed(sentAt)
	} else {
		w.at(sentAt, func() { f.send(w, segment{bytes, crossed}) })
	}
}

// connect is the client's. The greeting follows TCP's own handshake.
func (c *connection) connect(greeted func()) {
	c.up.pause = firstResendOfSYN
	c.up.send(c.server.world, segment{0, func(time.Duration) { c.connected = true }})
	c.carry(&c.up, greetingBytes, c.client.now, greeted)
}

// write is the client's.
func (c *connection) write(batch *pb.ClientBatch) {
	bytes := must(proto.Marshal(batch))
	c.carry(&c.up, len(bytes), c.client.now, func() {
		last := len(c.unread) - 1
		if len(batch.Requests) > 0 && last >= 0 && c.unread[last].requests > 0 && c.unread[last].requests < maxBatch && len(c.unread[last].bytes) < turnBytes {
			c.unread[last].bytes = append(c.unread[last].bytes, bytes...)
			c.unread[last].requests++
		} else {
			c.unread = append(c.unread, unread{bytes, len(batch.Requests), c.client.now})
		}
		c.queue()
	})
}

// hangUp is the client's.
func (c *connection) hangUp() {
	c.closed = true
	c.up.closed = true
	c.up.longestPause = 0
	if !c.connected {
		c.up.unsent = nil
		return
	}
	c.carry(&c.up, 0, c.client.now, func() {
		c.down.unsent = nil
		c.hungUp = true
		c.queue()
	})
}

func (c *connection) queue() {
	if !c.queued && c.attached != nil && (len(c.unread) > 0 || c.hungUp) {
		c.queued = true
		c.dueSince = c.server.world.now
		c.server.due = append(c.server.due, c)
		c.server.poller.wake()
	}
}

func (c *connection) rest(wait time.Duration) {
	c.queued = true
	c.server.world.at(c.server.now+wait, func() {
		c.queued = false
		c.queue()
	})
}

func (c *connection) attach() {
	s := c.server
	c.down.longestPause = doorsLongestPause
	c.down.send(s.world, segment{greetingBytes, func(time.Duration) {}})
	var pause time.Duration
	c.attached, pause = s.door.Attach(c.client.identity, func(bytes []byte) {
		batch := new(pb.ServerBatch)
		must(0, proto.Unmarshal(bytes, batch))
		refused := s.door.Refusals() - s.refusals
		s.refusals += refused
		s.spend(packetCost + time.Duration(refused)*refusalCost)
		c.carry(&c.down, len(bytes), s.now, func() { c.client.receive(c, batch) })
	}, func() {
		c.hungUp = true
		c.reset()
		c.queue()
	})
	c.rest(pause)
}

// read takes a turn's worth, and reports whether the stream goes on.
func (c *connection) read() bool {
	s := c.server
	c.queued = false
	c.toldOfWait = false
	if c.hungUp {
		return false
	}
	if wait := c.attached.CreditWait(); wait > 0 {
		c.nap = min(max(2*c.nap, time.Millisecond), time.Second)
		c.rest(min(wait+time.Millisecond, c.nap))
		return true
	}
	c.nap = 0
	s.spend(packetCost)
	since := s.now // a poller knows only when a socket ceased to be empty
	for got := 0; len(c.unread) > 0 && got < turnBytes; {
		batch := c.unread[0]
		c.unread = slices.Delete(c.unread, 0, 1)
		since = min(since, batch.since)
		got += len(batch.bytes)
		s.spend(time.Duration(batch.requests) * requestCost)
		pause, err := c.attached.Take(batch.bytes, s.now-since)
		if err != nil && s.world.scene.Balanced { // it has come to the very door that it would stand by for
			return false
		}
		if must(pause, err) > 0 {
			c.rest(pause)
			return true
		}
	}
	c.queue()
	return true
}

func (c *connection) end() {
	attached := c.attached
	c.attached = nil
	attached.Close()
}

// reset tells the client that the server's end has gone.
func (c *connection) reset() {
	if !c.toldOfHangUp {
		c.toldOfHangUp = true
		c.carry(&c.down, 0, max(c.server.now, c.client.now), func() { c.client.ended(c) })
	}
}
