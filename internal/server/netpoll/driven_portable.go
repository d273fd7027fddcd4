//go:build !linux || portable

package netpoll

import (
	"net"
	"time"
)

// A Driven poller makes no passes here either.
type Driven struct {
	*Poller
	bell *Bell
}

// NewDriven returns a poller, which must be closed.
func NewDriven() (*Driven, error) {
	p, err := NewPoller()
	return &Driven{p, NewBell()}, err
}

// Pass does nothing, since each connection has its goroutine.
func (d *Driven) Pass() {}

// Wait returns when Rouse is called or the time has passed.
func (d *Driven) Wait(limit time.Duration) { d.bell.Wait(limit) }

// Doze waits for a short time.
func (d *Driven) Doze(length time.Duration, hog bool) { time.Sleep(length) }

// Rouse ends the present Wait, or else the next.
func (d *Driven) Rouse() { d.bell.Notify() }

// Close has the watched connections closed.
func (d *Driven) Close() { d.stop() }

// SetKeepAliveIdle sets the time between TCP keepalives.
func (c *Conn) SetKeepAliveIdle(idle time.Duration) {
	_ = c.Conn.(*net.TCPConn).SetKeepAlivePeriod(idle) // the connection works without it
}

// Control gives set the socket.
func (c *Conn) Control(set func(fd uintptr)) { c.controlUnwatched(set) }
