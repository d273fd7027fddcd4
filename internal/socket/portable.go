//go:build !linux

package socket

import (
	"context"
	"syscall"
	"time"
)

// This is the same API on goroutines and channels. Reads wait, and are never dry.

func receive(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }
func send(fd uintptr, b []byte) (int, error)    { return syscall.Write(int(fd), b) }

// A Bell wakes one goroutine.
type Bell struct{ rung chan struct{} }

func NewBell() (*Bell, error) { return &Bell{make(chan struct{}, 1)}, nil }
func (b *Bell) Close()        {}

func (b *Bell) Ring() {
	select {
	case b.rung <- struct{}{}:
	default:
	}
}

func (b *Bell) Wait(d time.Duration) {
	select {
	case <-b.rung:
	case <-time.After(d):
	}
}

// A Poller gives each task a goroutine.
type Poller struct {
	beat    time.Duration
	stopped chan struct{}
}

// A Task is work for a poller.
type Task struct{ bell *Bell }

func NewPoller(beat time.Duration) (*Poller, error) { return &Poller{beat, make(chan struct{})}, nil }
func (t *Task) Wake()                               { t.bell.Ring() }

func (p *Poller) Run(ctx context.Context, _, _ func()) {
	<-ctx.Done()
	close(p.stopped)
}

func (p *Poller) Chore(run func()) *Task {
	return p.start(func(*Task) bool {
		run()
		time.Sleep(p.beat)
		return false
	})
}

func (p *Poller) Watch(c *Conn, _ Rank, read func(*Task) (finished bool)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	task := p.start(read)
	c.watched = watch{c, task}
	task.Wake()
	return nil
}

func (p *Poller) start(run func(*Task) (finished bool)) *Task {
	bell, _ := NewBell()
	task := &Task{bell}
	go func() {
		for finished := false; !finished; finished = run(task) {
			select {
			case <-bell.rung:
			case <-p.stopped:
				return
			}
		}
	}()
	return task
}

type watch struct {
	conn *Conn
	task *Task
}

func (w watch) Close() error {
	defer w.task.Wake()
	return w.conn.Conn.Close()
}
