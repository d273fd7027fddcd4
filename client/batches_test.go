package client

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
)

func TestOpenRequestsCoverEveryAccountOnceWithinBounds(t *testing.T) {
	runs := []AccountRun{{First: 1, Count: 200_000}}
	for i := range uint64(10_000) {
		runs = append(runs, AccountRun{First: 200_001 + i, Count: 1})
	}
	next := uint64(1)
	for request, accounts := range openRequests(slices.Values(runs)) {
		first := next
		for _, run := range request.Runs {
			if run.First != next {
				t.Fatalf("a run starts at %d, want %d", run.First, next)
			}
			next += uint64(run.Count)
		}
		if accounts != next-first || accounts > 65_536 || len(request.Runs) > 4096 {
			t.Fatalf("%d accounts in %d runs, reported as %d", next-first, len(request.Runs), accounts)
		}
	}
	if next != 210_001 {
		t.Fatalf("the last account is %d", next-1)
	}
}

// A server answers at once only a batch that is empty.
func TestAPingHasABatchToItself(t *testing.T) {
	c, s := newClient(Config{}, false), new(clientcore.Stream)
	conn := c.newConn(s)
	conn.outbox.writing = true // as if a write were under way
	conn.post([]byte{1}, 1)
	effects{c}.Ping(s)
	conn.post([]byte{2}, 2)
	if batches := conn.outbox.batches; len(batches) != 3 || len(batches[1].bytes) != 0 {
		t.Errorf("the batches are %v", batches)
	}
}
