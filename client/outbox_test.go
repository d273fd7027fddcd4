package client

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
)

// A server answers at once only a batch that is empty.
func TestAPingHasABatchToItself(t *testing.T) {
	c, s := newClient(Config{}, false), new(clientcore.Stream)
	conn := c.newConn(s)
	conn.outbox.writing = true // as if a write were under way
	conn.post([]byte{1})
	effects{c}.Ping(s)
	conn.post([]byte{2})
	if batches := conn.outbox.batches; len(batches) != 3 || len(batches[1].bytes) != 0 {
		t.Errorf("the batches are %v", batches)
	}
}
