package client

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/clientcore/throttle"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The server's bounds on a batch.
const (
	maxBatchRequests = 1024
	maxBatchBytes    = 1 << 20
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

// encode returns a batch of one request. Such batches can be joined by
// appending their bytes. Encoding each alone means that a bad request fails its
// own caller, and not the stream that others share.
func encode(request *pb.Request) ([]byte, error) {
	b, err := proto.Marshal(&pb.ClientBatch{Requests: []*pb.Request{request}})
	if err != nil {
		return nil, refusal(Malformed, "the request cannot be sent: %v", err)
	}
	if len(b) > maxBatchBytes {
		return nil, refusal(TooLarge, "the request has %d bytes: send at most %d", len(b), maxBatchBytes)
	}
	return b, nil
}

// post queues an encoded request, or a ping if it is empty. The caller holds c.mu.
func (c *Conn) post(encoded []byte, mayGather bool) {
	o := &c.outbox
	if n := len(o.batches); n > 0 && o.batches[n-1].hasRoom(encoded) {
		last := &o.batches[n-1]
		last.bytes = append(last.bytes, encoded...)
		last.requests++
	} else {
		o.batches = append(o.batches, encodedBatch{encoded, 1})
	}
	if !mayGather || o.batches[0].requests >= throttle.GatherUpTo || len(o.batches) > 1 {
		select {
		case c.hurry <- struct{}{}:
		default:
		}
	}
	if !o.writing {
		o.writing = true
		go c.write()
	}
}

func (b encodedBatch) hasRoom(encoded []byte) bool {
	return b.requests < maxBatchRequests && len(b.bytes)+len(encoded) <= maxBatchBytes
}

func (c *Conn) write() {
	for {
		c.mu.Lock()
		batches := c.outbox.batches
		c.outbox = outbox{writing: len(batches) > 0}
		select {
		case <-c.hurry:
		default:
		}
		c.mu.Unlock()
		if len(batches) == 0 {
			return
		}
		for _, b := range batches {
			if c.stream.send(b.bytes) != nil {
				return // the reader learns why, and fails the Conn
			}
		}
		time.Sleep(c.cfg.Pace)
		if c.owner.throttled() {
			select {
			case <-time.After(throttle.GatherFor):
			case <-c.hurry:
			}
		}
	}
}
