package accept

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

const (
	// Timeout is how long a caller may stay a stranger.
	Timeout = 15 * time.Second
	// A handshake takes 1 to 4 KB, in a few reads. These bound what a stranger can make
	// TLS parse and keep, and the system calls that it can cause by sending a byte at a time.
	maxBytes = 8 << 10
	maxReads = 64
	// A caller that has waited longTurn may have gone to another server, and is checked for.
	longTurn = 100 * time.Millisecond
)

var errTooMuch = errors.New("the caller sent more than a handshake needs")

// A Stranger is a connection that holds one of its port's places, until Handshake, Refuse or Close.
// From each read to the next read or write it also holds a turn, in which to compute.
// It is for one goroutine at a time.
type Stranger struct {
	*netpoll.Conn
	port  *Port
	place *list.Element // guarded by the port's lock
	turn  netpoll.Turn
	begun bool // the port's pace has let it in

	from  net.Addr // as its proxy says, or nil
	ahead []byte   // that was read with the proxy's header

	bytes, reads int
	// waited is how long the server has waited for the caller. The time
	// that the caller has waited for the server is never held against it.
	waited time.Duration
	// waitingFrom is zero unless the server is waiting now. Then it is when the wait would have begun, had it been unbroken.
	waitingFrom atomic.Int64
	unanswered  atomic.Bool // the server has written nothing yet
}

// Handshake runs TLS, and refuses the caller if that fails. Otherwise the caller is no longer a
// stranger, and TLS carries on over then, which must lead to the same socket as s.Conn.
func (s *Stranger) Handshake(config *tls.Config, then net.Conn) (*tls.Conn, error) {
	under := &struct{ net.Conn }{s}
	secure := tls.Server(under, config)
	if err := secure.Handshake(); err != nil {
		s.Refuse(err)
		return nil, err
	}
	under.Conn = then
	s.Rest()
	s.port.leave(s)
	s.SetDeadline(time.Time{})
	return secure, nil
}

// Refuse counts the stranger as refused, and closes it.
func (s *Stranger) Refuse(why error) {
	s.Rest()
	s.port.refuse(s.RemoteAddr(), why)
	_ = s.Close() // only a socket
}

// Rest gives the turn back. Call it before anything that may wait.
func (s *Stranger) Rest() { s.turn.Give() }

// Close frees the stranger's place. Any goroutine may call it once the stranger rests.
func (s *Stranger) Close() error {
	s.Rest()
	defer s.port.leave(s)
	return s.Conn.Close()
}

func (s *Stranger) Read(b []byte) (int, error) {
	if len(s.ahead) > 0 {
		n := copy(b, s.ahead)
		s.ahead = s.ahead[n:]
		s.Rest()
		return s.compute(n)
	}
	if s.bytes == maxBytes || s.reads == maxReads {
		return 0, errTooMuch
	}
	n, err := s.await(s.Conn.Read, b[:min(len(b), maxBytes-s.bytes)])
	if err != nil {
		return n, err
	}
	s.bytes += n
	s.reads++
	return s.compute(n)
}

// compute ends a read of n bytes, once it is the stranger's turn.
func (s *Stranger) compute(n int) (int, error) {
	if !s.begun && !s.port.pace.await(s.port.gate.now, s.HungUp) {
		return 0, io.EOF
	}
	s.begun = true
	asked := time.Now()
	s.turn.Take()
	if time.Since(asked) > longTurn && s.HungUp() {
		return 0, io.EOF
	}
	return n, nil
}

func (s *Stranger) Write(b []byte) (int, error) {
	s.unanswered.Store(false)
	return s.await(s.Conn.Write, b)
}

// await makes a read or a write, either of which the caller can hold up.
func (s *Stranger) await(transfer func([]byte) (int, error), b []byte) (int, error) {
	s.Rest()
	from := s.port.gate.now() - s.waited
	s.waitingFrom.Store(int64(from))
	n, err := transfer(b)
	s.waitingFrom.Store(0)
	s.waited = s.port.gate.now() - from
	return n, err
}

func (s *Stranger) stalled(now, patience time.Duration) bool {
	if s.unanswered.Load() {
		patience /= time.Duration(s.port.limits.Haste)
	}
	from := time.Duration(s.waitingFrom.Load())
	return from != 0 && now-from >= patience
}
