package accept

import (
	"net"
	"sync"
)

// A Handover is a listener whose connections a Port has already accepted, for a gRPC or HTTP server.
type Handover struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// NewHandover returns an open handover.
func NewHandover() *Handover {
	return &Handover{conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Give passes a connection to Accept, or closes it if the handover is closed.
func (h *Handover) Give(c net.Conn) {
	select {
	case h.conns <- c:
	case <-h.closed:
		c.Close()
	}
}

// Accept implements net.Listener.
func (h *Handover) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (h *Handover) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

// Addr implements net.Listener.
func (h *Handover) Addr() net.Addr { return &net.TCPAddr{} }
