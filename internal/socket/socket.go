// Package socket makes small reads and writes on TCP connections cheaper.
//
// Go treats every system call as one that might block, and wakes its monitor
// thread to watch it. A server that handles a packet and goes back to sleep,
// thousands of times a second, spends more on those wake-ups than on the packets.
// Sockets never block, so these calls leave the scheduler out.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// A Conn is a TCP connection. Deadlines and Close work as usual.
type Conn struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
}

// A transfer is one direction's call in progress, kept here so that none allocates.
type transfer struct {
	mu      sync.Mutex
	attempt func(fd uintptr) (done bool)
	buf     []byte
	n       int
	err     error
	once    bool // do not wait for room
}

// Wrap takes over a TCP connection.
func Wrap(tcp *net.TCPConn) *Conn {
	raw, _ := tcp.SyscallConn() // fails only for a nil connection
	c := &Conn{Conn: tcp, raw: raw}
	c.read.attempt, c.write.attempt = c.read.reading, c.write.writing
	return c
}

func (c *Conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	return c.read.run(c.raw.Read, b, false)
}

func (c *Conn) Write(b []byte) (int, error) { return c.write.run(c.raw.Write, b, false) }

// Offer writes as much as the kernel takes without waiting.
func (c *Conn) Offer(b []byte) (int, error) { return c.write.run(c.raw.Write, b, true) }

// HungUp reports whether the other end has gone, leaving nothing to read. It does not wait.
func (c *Conn) HungUp() (gone bool) {
	err := c.raw.Control(func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		gone = n == 0 && err == nil || err == syscall.ECONNRESET
	})
	return gone || err != nil
}

func (t *transfer) run(poll func(func(uintptr) bool) error, b []byte, once bool) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buf, t.n, t.err, t.once = b, 0, nil, once
	err := poll(t.attempt)
	if t.buf = nil; err != nil {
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
