package peer

import (
	"crypto/tls"
	"encoding/binary"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/socket"
)

const (
	// maxBacklog bounds what waits to be written to one server. Beyond it,
	// packets are dropped, which the mesh notices and every protocol survives.
	maxBacklog = 32 << 20
	// maxKept is the largest buffer that a connection keeps between packets.
	maxKept = 512 << 10
)

// A conn writes packets from the goroutine that sends them, and never makes it
// wait: waking a writer would cost more than the write. Only when the kernel's
// buffer is full does a goroutine take over.
type conn struct {
	*socket.Conn
	secure *tls.Conn // over this conn

	framing sync.Mutex
	frame   []byte

	mu       sync.Mutex
	greeted  bool   // until then, writes go straight through
	backlog  []byte // encrypted
	draining bool
}

// Write takes what TLS has encrypted.
func (c *conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.greeted {
		return c.Conn.Write(b)
	}
	c.backlog = append(c.backlog, b...)
	return len(b), nil
}

func (c *conn) send(head, body []byte) {
	c.framing.Lock()
	defer c.framing.Unlock()
	c.mu.Lock()
	full := len(c.backlog) >= maxBacklog
	c.mu.Unlock()
	if full {
		return
	}
	c.frame = binary.BigEndian.AppendUint32(c.frame, uint32(len(head)+len(body)))
	c.frame = append(append(c.frame, head...), body...)
	_, err := c.secure.Write(c.frame)
	if c.frame = emptied(c.frame); err != nil || c.offer() != nil {
		c.Close()
	}
}

func (c *conn) offer() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.draining {
		return nil
	}
	n, err := c.Offer(c.backlog)
	if n == len(c.backlog) {
		c.backlog = emptied(c.backlog)
	} else {
		c.backlog, c.draining = c.backlog[n:], true
		go c.drain()
	}
	return err
}

func (c *conn) drain() {
	for {
		c.mu.Lock()
		b := c.backlog
		c.backlog, c.draining = nil, len(b) > 0
		c.mu.Unlock()
		if len(b) == 0 {
			return
		}
		if _, err := c.Conn.Write(b); err != nil {
			c.Close()
			return
		}
	}
}

func emptied(b []byte) []byte {
	if cap(b) > maxKept {
		return nil
	}
	return b[:0]
}
