package transport

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

const (
	// maxBacklog bounds what waits to be written to one server. Beyond it,
	// packets are dropped, which the mesh notices and every protocol survives.
	maxBacklog = 32 << 20
	// maxKept is the largest buffer that a connection keeps between flushes.
	maxKept = 512 << 10
	// sendAtOnce is how much is encrypted for one system call.
	sendAtOnce = 128 << 10
	// A flusher writes at most maxOwnBatches, since it has work of its own. A new goroutine writes any more.
	maxOwnBatches = 2
)

// A conn writes packets from the goroutine that flushes them, since waking a writer would cost more than
// the write. No goroutine waits for another's write: its packets go in that one's next batch.
type conn struct {
	*corked
	secure *tls.Conn // over corked
	// dialled is the address that this end called, or empty if the other end did.
	dialled string

	mu     sync.Mutex
	frames []byte
	batch  []byte // that is being written
	// Invariant: while due is set, so is writing, and one goroutine will call writeBatch again.
	due, writing bool
}

func (c *conn) add(head, body []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.frames)+len(c.batch)+c.Backlog() < maxBacklog {
		c.frames = binary.BigEndian.AppendUint32(c.frames, uint32(len(head)+len(body)))
		c.frames = append(append(c.frames, head...), body...)
	}
}

// flush counts each batch in sent.
func (c *conn) flush(sent *atomic.Int64) {
	c.mu.Lock()
	busy := c.writing
	c.due = true
	c.writing = true
	c.mu.Unlock()
	if busy {
		return
	}
	for range maxOwnBatches {
		if more := c.writeBatch(sent); !more {
			return
		}
	}
	go func() {
		for more := true; more; {
			more = c.writeBatch(sent)
		}
	}()
}

// writeBatch reports whether there has been another flush meanwhile.
func (c *conn) writeBatch(sent *atomic.Int64) (more bool) {
	c.mu.Lock()
	c.frames, c.batch = c.batch, c.frames
	c.due = false
	c.mu.Unlock()

	for part := range slices.Chunk(c.batch, sendAtOnce) {
		c.cork()
		_, err := c.secure.Write(part)
		if cmp.Or(err, c.uncork()) != nil {
			c.Close()
			break
		}
	}
	sent.Add(1)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.batch = c.batch[:0]
	if cap(c.batch) > maxKept {
		c.batch = nil
	}
	if len(c.frames) == 0 { // the buffer that was just used is still in the processor's cache
		c.frames, c.batch = c.batch, c.frames
	}
	c.writing = c.due
	return c.due
}

// A corked queue can gather writes. TLS makes one for each 16 KiB, and each would be a system call that wakes the receiver.
type corked struct {
	*netpoll.Queue

	mu        sync.Mutex // TLS also writes while it reads
	gathering bool
	gathered  []byte
	blocking  bool
}

// block makes every later write wait for the kernel, as a plain socket's does. So nothing piles up, and closing drops nothing.
func (c *corked) block() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocking = true
}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gathering = true
}

func (c *corked) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocking {
		c.Wait()
		return c.Conn.Write(b)
	}
	if !c.gathering {
		return c.Queue.Write(b)
	}
	c.gathered = append(c.gathered, b...)
	return len(b), nil
}

func (c *corked) uncork() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.gathered) > 0 {
		_, err = c.Queue.Write(c.gathered)
	}
	c.gathering = false
	c.gathered = c.gathered[:0]
	return err
}
