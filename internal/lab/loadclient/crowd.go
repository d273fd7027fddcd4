package loadclient

import (
	"context"
	"sync"
	"time"
)

// Crowd is the most lines that one process may have connect at once, unless they are Crowded.
const Crowd = 1000

// A real terminal has a processor of its own, and thousands of lines share one.
// If all connected at once, each would run out of time waiting for the others'
// handshakes, and so would the answers of those already connected.
const (
	maxConnecting = 128
	// An attempt that takes longer is waiting for its server, and makes room.
	connectingFor = 100 * time.Millisecond
)

var connecting = make(chan struct{}, maxConnecting)

// awaitRoom returns when the process has time for another handshake, or the context has ended.
func awaitRoom(ctx context.Context) (done func()) {
	select {
	case connecting <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	done = sync.OnceFunc(func() { <-connecting })
	time.AfterFunc(connectingFor, done)
	return done
}
