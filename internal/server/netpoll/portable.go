//go:build !linux || portable

package netpoll

import (
	"context"
	"net"
	"runtime"
	"syscall"
	"time"
)

// This is the same API on goroutines and channels. Reads wait, and are never dry.
// Ranks count for nothing, and tasks may run at the same time as each other.
// The tag "portable" chooses it on Linux too, so that it can be tested there.

func receive(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }
func send(fd uintptr, b []byte) (int, error)    { return syscall.Write(int(fd), b) }

// A Bell wakes one goroutine.
type Bell struct{ rung chan struct{} }

// NewBell returns a bell.
func NewBell() (*Bell, error) { return &Bell{make(chan struct{}, 1)}, nil }

// Ring ends the present Wait, or else the next. It does not block.
func (b *Bell) Ring() {
	select {
	case b.rung <- struct{}{}:
	default:
	}
}

// Wait returns when the bell is rung or d has passed.
func (b *Bell) Wait(d time.Duration) {
	select {
	case <-b.rung:
	case <-time.After(d):
	}
}

// Close has nothing to give back.
func (b *Bell) Close() {}

// A Poller gives each task a goroutine.
type Poller struct {
	beat    time.Duration
	running context.Context
	stop    context.CancelFunc
}

// A Task is work for a poller.
type Task struct{ bell *Bell }

// NewPoller returns a poller, which must be Run.
func NewPoller(beat time.Duration) (*Poller, error) {
	running, stop := context.WithCancel(context.Background())
	return &Poller{beat, running, stop}, nil
}

// Run waits until ctx ends, and then has the watched connections closed. It makes no passes, so it holds nothing.
func (p *Poller) Run(ctx context.Context, hold, release func()) {
	<-ctx.Done()
	p.stop()
}

func newTask() *Task {
	bell, _ := NewBell()
	return &Task{bell}
}

// Wake makes the task run once more. It does not block.
func (t *Task) Wake() { t.bell.Ring() }

// Chore returns a task that runs at most once a beat.
func (p *Poller) Chore(run func()) *Task {
	task := newTask()
	go func() {
		for {
			select {
			case <-task.bell.rung:
				run()
				time.Sleep(p.beat)
			case <-p.running.Done():
				return
			}
		}
	}()
	return task
}

// Watch calls read now, and again whenever its task is woken, until read reports that it has finished.
func (p *Poller) Watch(c *Conn, _ Rank, read func(*Task) (finished bool)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.running.Err() != nil {
		c.Conn.Close()
		return net.ErrClosed
	}
	if err := c.Conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	w := watch{c, newTask()}
	c.watched = w
	// Only Close ends a read that waits, so a stopping poller must call it.
	forget := context.AfterFunc(p.running, func() { w.Close() })
	go func() {
		for !read(w.task) {
			<-w.task.bell.rung
		}
		forget()
	}()
	return nil
}

// A watch is a connection that has a goroutine to read it.
type watch struct {
	conn *Conn
	task *Task
}

func (w watch) Close() error {
	defer w.task.Wake()
	return w.conn.Conn.Close()
}

// Threads returns how many goroutines can compute at once.
func Threads() int { return runtime.GOMAXPROCS(0) }
