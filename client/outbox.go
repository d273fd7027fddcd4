package client

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/proto/protofield"
)

// The server's bounds on a batch. One request must leave room for its tag, its serial and its length.
const (
	maxBatchRequests = 1024
	maxBatchBytes    = 1 << 20
	requestOverhead  = 32
	maxRequestBytes  = maxBatchBytes - requestOverhead
)

// An outbox holds what has yet to be written. Whatever arrives during one write
// goes in the next, so batches grow with the load.
type outbox struct {
	batches []encodedBatch
	writing bool // a goroutine is emptying it; an idle Conn has none
}

type encodedBatch struct {
	bytes    []byte
	requests int
}

// post queues an encoded request. The caller holds the client's lock.
func (c *Conn) post(request []byte, tag uint64) {
	const batchRequests, requestTag = 2, 1 // their numbers in the proto file
	o := &c.outbox
	if n := len(o.batches); n == 0 || !o.batches[n-1].hasRoom(request) {
		o.batches = append(o.batches, encodedBatch{})
	}
	last := &o.batches[len(o.batches)-1]
	w := protofield.Writer{Data: last.bytes}
	if need := len(request) + requestOverhead; cap(w.Data)-len(w.Data) < need {
		w.Data = slices.Grow(w.Data, 3*len(w.Data)+need)
	}
	start := w.Begin(batchRequests)
	w.Uint(requestTag, tag)
	w.Data = append(w.Data, request...)
	w.End(start)
	last.bytes = w.Data
	last.requests++
	c.startWriting()
}

// postAlone keeps a hello or a ping in a batch of its own. Two hellos would merge, and a ping is answered at once only if it stays empty.
func (c *Conn) postAlone(encoded []byte) {
	c.outbox.batches = append(c.outbox.batches, encodedBatch{encoded, maxBatchRequests})
	c.startWriting()
}

func (c *Conn) startWriting() {
	if !c.outbox.writing {
		c.outbox.writing = true
		go c.write()
	}
}

func (b encodedBatch) hasRoom(request []byte) bool {
	return b.requests < maxBatchRequests && len(b.bytes)+len(request) <= maxRequestBytes
}

func (c *Conn) write() {
	for {
		c.client.mu.Lock()
		batches := c.outbox.batches
		c.outbox = outbox{writing: len(batches) > 0}
		c.client.mu.Unlock()
		if len(batches) == 0 {
			return
		}
		for _, b := range batches {
			if c.stream.send(b.bytes) != nil {
				return // the reader learns why, and fails the Conn
			}
		}
		time.Sleep(c.client.cfg.Pace)
	}
}
