package door

import (
	"container/list"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/frame"
	"github.com/tollgate-clearing/tollgate/internal/identity"
	"github.com/tollgate-clearing/tollgate/internal/socket"
)

const (
	handshakeTimeout = 15 * time.Second
	// Beyond maxHandshakes, one that has kept the door waiting for stalledAfter makes room,
	// if the door has time for another. Otherwise newcomers wait in the kernel's backlog.
	maxHandshakes = 2048
	stalledAfter  = time.Second
	// A caller that has waited longTurn for the door may have gone to another, and is checked for.
	longTurn = 100 * time.Millisecond
	// A connection is not read while more than maxBacklog bytes wait for the kernel to take them.
	maxBacklog = 64 << 10
)

func (d *Door) accept(l *net.TCPListener) error {
	for {
		raw, err := l.AcceptTCP()
		switch {
		case err == nil:
		case d.stopping.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept at the door: %w", err)
		default: // out of descriptors, most likely
			d.Log.Warn("the door cannot accept", "error", err)
			sleep(d.stopping, time.Second)
			continue
		}
		noticeDeath(raw)
		s := &metered{Conn: socket.Wrap(raw), door: d, turn: socket.Turn{Of: d.handshakes.turns}}
		for !d.handshakes.begin(s, d.now()) {
			if !sleep(d.stopping, 5*time.Millisecond) {
				raw.Close()
				return nil
			}
		}
		go d.greet(s)
	}
}

// greet learns who is calling, and hands the connection to whatever speaks its protocol.
func (d *Door) greet(s *metered) {
	s.SetDeadline(time.Now().Add(handshakeTimeout))
	secure := tls.Server(s, d.TLS)
	err := secure.Handshake()
	d.handshakes.end(s)

	var who identity.Identity
	state := secure.ConnectionState()
	if err == nil {
		who, err = identity.Of(state)
	}
	if err != nil {
		d.counts.failedHandshakes.Add(1)
		d.Log.Debug("handshake failed", "from", s.RemoteAddr(), "error", err)
		s.Close()
		return
	}
	s.SetDeadline(time.Time{})
	c := &conn{Conn: secure, under: s, expires: state.PeerCertificates[0].NotAfter.Sub(d.started)}
	forgetCertificates(state)
	d.connect(who, c)
	d.makeRoom()
	switch state.NegotiatedProtocol {
	case frame.Protocol:
		d.serveFrames(c)
	case "h2":
		d.grpcConns.give(c)
	default:
		d.httpConns.give(c)
	}
}

// forgetCertificates frees a third of the heap that an idle connection keeps.
// crypto/tls shares these slices with its caller, and asks that they be left alone.
// But after the handshake only ConnectionState reads them, and conn hides that method.
func forgetCertificates(state tls.ConnectionState) {
	clear(state.PeerCertificates)
	clear(state.VerifiedChains)
}

// handshakes bounds the memory and the processors that strangers can take.
type handshakes struct {
	turns *socket.Turns

	mu      sync.Mutex
	pending list.List // of *metered, oldest first
}

func newHandshakes() *handshakes {
	return &handshakes{turns: socket.NewTurns(handshakeThreads())}
}

func handshakeThreads() int { return max(1, socket.Threads()/2) }

// begin reports whether there is room for s.
func (h *handshakes) begin(s *metered, now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for e := h.pending.Front(); h.pending.Len() >= maxHandshakes; e = e.Next() {
		if e == nil || h.turns.Busy() || now-e.Value.(*metered).accepted < stalledAfter {
			return false
		}
		if old := e.Value.(*metered); old.stalled(now) {
			old.Close()
			h.pending.Remove(e)
			break
		}
	}
	s.accepted, s.handshake = now, h.pending.PushBack(s)
	return true
}

func (h *handshakes) end(s *metered) {
	s.turn.Give()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pending.Remove(s.handshake)
	s.handshake = nil
}

func (h *handshakes) closeAll() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for e := h.pending.Front(); e != nil; e = e.Next() {
		e.Value.(*metered).Close()
	}
}

// A metered connection lies under TLS, and paces what is read.
type metered struct {
	net.Conn
	door    *Door
	caller  *caller       // nil during the handshake
	queue   *socket.Queue // takes the writes, if the connection carries frames
	drained bool          // the last read took all that there was
	debt    time.Duration // for the last read
	halted  bool          // reads are dry until repay is called
	closed  atomic.Bool

	handshake *list.Element
	accepted  time.Duration
	awaited   atomic.Bool  // the handshake waits for the other end
	queued    atomic.Int64 // how long it has waited for turns, which is not its caller's fault
	turn      socket.Turn
}

func (s *metered) Read(b []byte) (int, error) {
	if s.caller == nil {
		return s.readHandshake(b)
	}
	if s.drained {
		s.debt, s.drained = s.debt+s.caller.readPause(s.door.now()), false
	}
	if s.queue == nil {
		s.repay()
	} else if s.debt > 0 || s.queue.Backlog() > maxBacklog { // TLS answers some records by itself, which no outbox bounds
		s.halted = true
		return 0, socket.ErrDry
	}
	n, err := s.Conn.Read(b)
	if n > 0 { // This slows every kind of flood, also those that never amount to a request.
		s.debt, s.drained = s.caller.chargeRead(n, s.door.now()), n < len(b)
	}
	return n, err
}

// repay waits until the connection may be read again, or is closed. A caller's debt
// can grow with each new connection, and their memory must not be kept for so long.
func (s *metered) repay() {
	for ; s.debt > 0 && !s.closed.Load(); s.debt -= time.Second {
		time.Sleep(min(s.debt, time.Second))
	}
	if s.queue != nil {
		s.queue.Wait()
	}
	s.debt, s.halted = 0, false
}

func (s *metered) Close() error {
	s.closed.Store(true)
	return s.Conn.Close()
}

func (s *metered) readHandshake(b []byte) (int, error) {
	s.turn.Give()
	s.awaited.Store(true)
	n, err := s.Conn.Read(b)
	s.awaited.Store(false)
	if err != nil {
		return n, err
	}
	asked := s.door.now()
	s.turn.Take()
	waited := s.door.now() - asked
	if s.queued.Add(int64(waited)); waited > longTurn && s.Conn.(*socket.Conn).HungUp() {
		return 0, io.EOF
	}
	return n, nil
}

func (s *metered) stalled(now time.Duration) bool {
	return s.awaited.Load() && now-s.accepted-time.Duration(s.queued.Load()) >= stalledAfter
}

func (s *metered) Write(b []byte) (int, error) {
	if s.queue != nil {
		return s.queue.Write(b)
	}
	if s.caller == nil {
		s.turn.Give() // the write may block, and a read comes next
	}
	return s.Conn.Write(b)
}

// A conn is an authenticated connection.
type conn struct {
	net.Conn
	under   *metered
	expires time.Duration // with its certificate
}

func (c *conn) caller() *caller { return c.under.caller }

// cut closes the connection without a word, so it cannot block.
func (c *conn) cut() {
	c.under.Close()
	if c.caller().disconnect(c) {
		c.under.door.counts.connections.Add(-1)
	}
}

func (c *conn) Close() error {
	defer c.cut()
	return c.Conn.Close()
}

// A handover is a listener whose connections the door has already accepted.
type handover struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandover() *handover {
	return &handover{conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handover) give(c *conn) {
	select {
	case h.conns <- c:
	case <-h.closed:
		c.cut()
	}
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *handover) Addr() net.Addr { return &net.TCPAddr{} }
