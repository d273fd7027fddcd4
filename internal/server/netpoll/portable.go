//go:build !linux || portable

package netpoll

import (
	"context"
	"net"
	"runtime"
	"syscall"
	"time"
)

// This is the same API on goroutines and channels. Reads wait, and never return ErrWouldBlock.
// Ranks count for nothing, and tasks may run at the same time as each other.
//
// On Linux the tag "portable" chooses it. That gains only a test of what other systems run. It is off because the Linux poller saved a
// quarter of the processor time over a goroutine for each connection; this file itself was not measured. Turn it on after
// changing this package, with `.ci/run portable`. journal/poll-interval.md has the runs.

func receive(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }
func send(fd uintptr, b []byte) (int, error)    { return syscall.Write(int(fd), b) }

// A Notifier wakes one goroutine.
type Notifier = Bell

// NewNotifier returns a notifier.
func NewNotifier() (*Notifier, error) { return NewBell(), nil }

// A Poller gives each task a goroutine.
type Poller struct {
	crew
	rhythm
	running context.Context
	stop    context.CancelFunc
}

// A Task is work for a poller.
type Task struct{ notifier *Notifier }

// NewPoller returns a poller, which must be Run.
func NewPoller() (*Poller, error) {
	running, stop := context.WithCancel(context.Background())
	return &Poller{rhythm: noRhythm(), running: running, stop: stop}, nil
}

// Run waits until ctx ends, and then has the watched connections closed. It makes no passes, so it holds nothing.
func (p *Poller) Run(ctx context.Context, hold, release func()) {
	<-ctx.Done()
	p.stop()
}

// Lag is zero, since no connection waits for a turn.
func (p *Poller) Lag() time.Duration { return 0 }

// Glance does nothing, since no bytes lie unread.
func (p *Poller) Glance() {}

func newTask() *Task {
	return &Task{NewBell()}
}

// Wake makes the task run once more. It does not block.
func (t *Task) Wake() { t.notifier.Notify() }

// Unread is zero, since no connection waits for a turn.
func (t *Task) Unread() time.Duration { return 0 }

// Deferred returns a task that runs only a few times in a beat.
func (p *Poller) Deferred(run func()) *Task {
	task := newTask()
	go func() {
		for {
			select {
			case <-task.notifier.rung:
				run()
				time.Sleep(p.beat.Length() / quietPasses)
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
			<-w.task.notifier.rung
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
