// Package netpoll lets a server handle many small packets with few wake-ups.
//
// A goroutine for each connection wakes two or three threads for each packet,
// which costs far more than the packet. So one Poller reads all connections, and
// when it is busy it does so only a few times in the cluster's beat. Writes are made by whoever has the bytes,
// and never wait. journal/poll-interval.md has the figures.
//
// Only Linux has the real thing. Elsewhere each connection has its goroutine.
package netpoll

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// ErrWouldBlock is what a watched connection's Read returns instead of waiting. It is
// a timeout, so TLS keeps the half record that it has and can be read again.
var ErrWouldBlock error = wouldBlock{}

type wouldBlock struct{}

func (wouldBlock) Error() string   { return "nothing to read yet" }
func (wouldBlock) Timeout() bool   { return true }
func (wouldBlock) Temporary() bool { return true }

// A Conn is a TCP connection. Deadlines work until a Poller watches it.
type Conn struct {
	net.Conn
	// Share may be set before the connection is watched. Otherwise it has one to itself.
	Share *Share
	// Waiting, if set before Watch, is called once when the connection has lain unread for LongWait. It must not block.
	Waiting func(unread time.Duration)
	// Bulky, if set before Watch, gives the connection much longer turns.
	Bulky bool

	read, write transfer
	lab         labState

	mu      sync.Mutex
	watched io.Closer // or nil
}

// A transfer is one direction's call in progress, kept here so that none allocates.
type transfer struct {
	mu      sync.Mutex
	poll    func(attempt func(fd uintptr) (done bool)) error // as in syscall.RawConn
	attempt func(fd uintptr) (done bool)
	buf     []byte
	n       int
	err     error
	once    bool // do not wait for room
}

func (c *Conn) controlUnwatched(set func(fd uintptr)) {
	if raw, err := c.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(set) // fails only if the connection is closed
	}
}

// Wrap takes over a TCP connection.
func Wrap(conn *net.TCPConn) *Conn {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	c := &Conn{Conn: conn}
	c.read.poll = raw.Read
	c.read.attempt = c.read.reading
	c.write.poll = raw.Write
	c.write.attempt = c.write.writing
	c.offerToLab()
	return c
}

func (c *Conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	return c.read.run(b, false)
}

func (c *Conn) Write(b []byte) (int, error) { return c.transmit(b, false) }

// Offer writes as much as the kernel takes without waiting.
func (c *Conn) Offer(b []byte) (int, error) { return c.transmit(b, true) }

func (c *Conn) transmit(b []byte, once bool) (int, error) {
	if c.takenByLab(b) {
		return len(b), nil
	}
	return c.write.run(b, once)
}

// HungUp reports whether the other end has gone, leaving nothing to read. It does not
// wait, and is not for a watched connection.
func (c *Conn) HungUp() (gone bool) {
	raw, _ := c.Conn.(*net.TCPConn).SyscallConn()
	err := raw.Control(func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		gone = n == 0 && err == nil || err == syscall.ECONNRESET
	})
	return gone || err != nil
}

// Close does not block. A watched connection's reader is run again, and finds it closed.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watched != nil {
		return c.watched.Close()
	}
	return c.Conn.Close()
}

func (t *transfer) run(b []byte, once bool) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buf = b
	t.n = 0
	t.err = nil
	t.once = once
	err := t.poll(t.attempt)
	t.buf = nil
	if err != nil {
		return t.n, err
	}
	return t.n, t.err
}

func (t *transfer) reading(fd uintptr) (done bool) {
	for {
		switch n, err := receive(fd, t.buf); {
		case err == syscall.EINTR:
			continue
		case err == syscall.EAGAIN:
			return false
		case err != nil:
			t.err = &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", err)}
		case n == 0:
			t.err = io.EOF
		default:
			t.n = n
		}
		return true
	}
}

func (t *transfer) writing(fd uintptr) (done bool) {
	for t.n < len(t.buf) {
		switch n, err := send(fd, t.buf[t.n:]); {
		case err == nil:
			t.n += n
		case err == syscall.EAGAIN:
			return t.once
		case err != syscall.EINTR:
			t.err = &net.OpError{Op: "write", Net: "tcp", Err: os.NewSyscallError("write", err)}
			return true
		}
	}
	return true
}
