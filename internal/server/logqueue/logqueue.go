// Package logqueue keeps a log that has stalled from stopping whoever writes to it. Otherwise: the disk
// under the log stalls; the door reports a pause; and the goroutine that answers late calls never runs again.
package logqueue

import (
	"io"
	"sync"
	"time"
)

// maxQueued bounds the bytes that wait, besides as many that are being written. Beyond it, lines are dropped and counted.
const maxQueued = 1 << 20

// A Writer passes lines on, in order, from a goroutine of its own. It is safe for concurrent use.
type Writer struct {
	// Dropped, if set before use, is told how many lines were dropped, once there is room again. It may write.
	Dropped func(lines int)

	to      io.Writer
	mu      sync.Mutex
	lines   [][]byte
	queued  int
	dropped int
	done    chan struct{} // is closed when the goroutine has written everything; nil if there is none
}

// New returns a Writer that passes lines on to another.
func New(to io.Writer) *Writer { return &Writer{to: to} }

// Write takes one line. It never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queued >= maxQueued {
		w.dropped++
		return len(line), nil
	}
	w.lines = append(w.lines, append([]byte(nil), line...))
	w.queued += len(line)
	if w.done == nil {
		w.done = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) drain() {
	for lines, dropped := w.take(); len(lines) > 0; lines, dropped = w.take() {
		if dropped > 0 && w.Dropped != nil {
			w.Dropped(dropped)
		}
		for _, line := range lines {
			_, _ = w.to.Write(line) // there is nowhere else to report that
		}
	}
}

func (w *Writer) take() (lines [][]byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines = w.lines
	dropped = w.dropped
	w.lines = nil
	w.queued = 0
	w.dropped = 0
	if len(lines) == 0 {
		close(w.done)
		w.done = nil
	}
	return lines, dropped
}

// Flush waits until every line is written, but no longer than limit.
func (w *Writer) Flush(limit time.Duration) {
	w.mu.Lock()
	done := w.done
	w.mu.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-time.After(limit):
		}
	}
}
