//go:build !portable

package netpoll

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// A Driven poller has no goroutine and no processor of its own: its owner makes each pass, and waits between them.
type Driven struct {
	*Poller
	events [256]unix.EpollEvent
}

// NewDriven returns a poller, which must be closed. Its connections must be Trusted.
func NewDriven() (*Driven, error) {
	p, err := NewPoller()
	if err != nil {
		return nil, err
	}
	reserve(-1)
	return &Driven{Poller: p}, nil
}

// Pass reads every connection that has news.
func (d *Driven) Pass() {
	if d.collect(d.events[:]) > 0 {
		d.runDue(Trusted, time.Hour)
	}
}

// Wait returns when there is news, Rouse is called or the time has passed, and sometimes sooner.
func (d *Driven) Wait(limit time.Duration) {
	n := d.notifier
	if n.state.CompareAndSwap(awake, asleep) {
		if !n.park(limit) {
			sleepOn(n.files, limit)
		}
		if n.files[0].Revents != 0 {
			n.count(unix.SYS_READ)
		}
	}
	n.state.Store(awake)
}

// Doze waits for a short time, whatever news comes, so that no packet costs its sender a wake-up.
// If it may hog the processor, no thread of the runtime's wakes either. But no other goroutine can then use that processor.
func (d *Driven) Doze(length time.Duration, hog bool) {
	n := d.notifier
	n.parking.want(0, n.files)
	if hog {
		sleepOn([]unix.PollFd{{Fd: -1}}, length)
	} else {
		time.Sleep(length)
	}
}

// Rouse ends the present Wait, or else the next. Any goroutine may call it.
func (d *Driven) Rouse() { d.notifier.Notify() }

// Close closes the watched connections. It must follow the last Pass and Wait.
func (d *Driven) Close() {
	reserve(+1)
	d.close()
}

// SetKeepAliveIdle sets the time between TCP keepalives.
func (c *Conn) SetKeepAliveIdle(idle time.Duration) {
	c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(math.Ceil(idle.Seconds()))) // the connection works without it
	})
}

// Control gives set the socket, whether or not the connection is watched.
func (c *Conn) Control(set func(fd uintptr)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w, watched := c.watched.(*watch)
	if !watched {
		c.controlUnwatched(set)
		return
	}
	w.mu.RLock()
	defer w.mu.RUnlock()
	set(uintptr(w.fd))
}
