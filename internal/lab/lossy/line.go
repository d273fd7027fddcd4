package lossy

import (
	"io"
	"sync"
	"time"
)

// These are Linux's, on a network whose round trips are short.
const (
	retransmitAfter    = 200 * time.Millisecond
	retransmitSYNAfter = time.Second
	congestionWindow   = 10 // packets
)

// A line is the sending half of a TCP connection. Each write counts as one packet: if a write
// has several, the last reveals the loss of any other, which is then mended in a round trip.
type line struct {
	loses  func() bool // decides the fate of one packet, either way
	socket func() (io.WriteCloser, error)

	mu      sync.Mutex
	opening bool // the next write stands for the SYN too
	// Invariant: while stalled, every write is taken, so that none overtakes another.
	stalled  bool
	held     []byte
	window   int           // how many more packets may be sent behind the lost one
	revealed chan struct{} // closed when one of those has had the lost one sent again, with success
}

// take reports whether a write is held back. If so, the line sends it later.
func (l *line) take(b []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	opening := l.opening
	l.opening = false
	if l.stalled {
		l.held = append(l.held, b...)
		l.sendBehind()
		return true
	}
	if !l.loses() {
		return false
	}
	socket, err := l.socket()
	if err != nil {
		return false // it is closed, as the writer will find
	}
	l.stalled = true
	l.held = append(l.held, b...)
	l.revealed = make(chan struct{})
	l.window = congestionWindow - 1
	timeout := retransmitAfter
	if opening {
		l.window = 0
		timeout = retransmitSYNAfter
	}
	go func(revealed chan struct{}) {
		l.awaitRetransmission(timeout, revealed)
		l.deliver(socket)
	}(l.revealed)
	return true
}

// sendBehind is fast retransmission. It needs three packets to get through:
// this one, the acknowledgement that shows the gap, and the lost one.
func (l *line) sendBehind() {
	if l.window == 0 {
		return
	}
	l.window--
	for range 3 {
		if l.loses() {
			return
		}
	}
	l.window = 0
	close(l.revealed)
}

// awaitRetransmission returns when the lost packet has got through.
func (l *line) awaitRetransmission(timeout time.Duration, revealed <-chan struct{}) {
	for ; ; timeout *= 2 {
		select {
		case <-revealed:
			return
		case <-time.After(timeout):
		}
		l.mu.Lock()
		l.window = 0 // after a timeout, TCP sends nothing but the lost packet
		l.mu.Unlock()
		if !l.loses() {
			return
		}
	}
}

// deliver writes all that is held, and ends the stall.
func (l *line) deliver(socket io.WriteCloser) {
	defer socket.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window = 0
	for len(l.held) > 0 {
		held := l.held
		l.held = nil
		l.mu.Unlock()
		_, _ = socket.Write(held) // if the other end has gone, the connection's reader finds out
		l.mu.Lock()
	}
	l.stalled = false
}
