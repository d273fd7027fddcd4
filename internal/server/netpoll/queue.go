package netpoll

import (
	"sync"
	"sync/atomic"
)

// A Queue is a connection whose writes never block, so that one goroutine can
// write to many and none can hold it up. What the kernel will not take is left
// to a goroutine of its own. The writer must bound that, by Backlog and Wait.
type Queue struct {
	*Conn

	mu      sync.Mutex
	drained sync.Cond
	waiting []byte
	backlog atomic.Int64 // waiting, and what drain is writing; changed under mu
	err     error
}

// NewQueue takes over a connection's writes.
func NewQueue(c *Conn) *Queue {
	q := &Queue{Conn: c}
	q.drained.L = &q.mu
	return q
}

// Write keeps no reference to b. Its error may be an earlier write's.
func (q *Queue) Write(b []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken, idle := 0, q.Backlog() == 0
	if idle && q.err == nil {
		taken, q.err = q.Offer(b)
	}
	if q.err != nil || taken == len(b) {
		return taken, q.err
	}
	q.waiting = append(q.waiting, b[taken:]...)
	q.backlog.Add(int64(len(b) - taken))
	if idle {
		go q.drain()
	}
	return len(b), nil
}

func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.Backlog() > 0 && q.err == nil {
		b := q.waiting
		q.waiting = nil
		q.mu.Unlock()
		_, err := q.Conn.Write(b)
		q.mu.Lock()
		q.backlog.Add(-int64(len(b)))
		q.err = err
	}
	q.waiting = nil
	q.backlog.Store(0)
	q.drained.Broadcast()
}

// Backlog returns how many bytes the kernel has yet to take. It does not wait for a Write.
func (q *Queue) Backlog() int { return int(q.backlog.Load()) }

// Wait returns once there is no backlog, or the connection has failed.
func (q *Queue) Wait() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.Backlog() > 0 {
		q.drained.Wait()
	}
}
