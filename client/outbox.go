package client

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// The server's bounds on a batch. One request must leave room for its tag, its serial and its length.
const (
	maxBatchRequests = 1024
	maxBatchBytes    = 1 << 20
	maxRequestBytes  = maxBatchBytes - 32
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

// tagged returns a batch of one encoded request. Such batches can be joined by appending their bytes.
func tagged(request []byte, tag uint64) []byte {
	const batchRequests, requestTag = 2, 1 // their numbers in the proto file
	size := protowire.SizeTag(requestTag) + protowire.SizeVarint(tag) + len(request)
	b := make([]byte, 0, protowire.SizeTag(batchRequests)+protowire.SizeBytes(size))
	b = protowire.AppendVarint(protowire.AppendTag(b, batchRequests, protowire.BytesType), uint64(size))
	b = protowire.AppendVarint(protowire.AppendTag(b, requestTag, protowire.VarintType), tag)
	return append(b, request...)
}

// post queues an encoded batch. The caller holds the client's lock.
func (c *Conn) post(encoded []byte) {
	o := &c.outbox
	if n := len(o.batches); n > 0 && o.batches[n-1].hasRoom(encoded) {
		last := &o.batches[n-1]
		last.bytes = append(last.bytes, encoded...)
		last.requests++
	} else {
		o.batches = append(o.batches, encodedBatch{encoded, 1})
	}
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

func (b encodedBatch) hasRoom(encoded []byte) bool {
	return b.requests < maxBatchRequests && len(b.bytes)+len(encoded) <= maxBatchBytes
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
