package line

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/socket"
)

// A pipe is a TCP connection whose writes never block, so that a frozen server
// cannot hold up the goroutine that serves every other. What the kernel will not
// take is left to a goroutine of its own. The server's flow-control window bounds it.
type pipe struct {
	*socket.Conn

	mu       sync.Mutex
	backlog  []byte
	draining bool
	err      error
}

func dialPipe(ctx context.Context, address string) (*pipe, error) {
	// As in the Go client: an idle terminal notices a server that has lost power within 8 s.
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 3}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &pipe{Conn: socket.Wrap(conn.(*net.TCPConn))}, nil
}

func (p *pipe) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	taken := 0
	if !p.draining && p.err == nil {
		taken, p.err = p.Offer(b)
	}
	if p.err != nil {
		return taken, p.err
	}
	if p.backlog = append(p.backlog, b[taken:]...); len(p.backlog) > 0 && !p.draining {
		p.draining = true
		go p.drain()
	}
	return len(b), nil
}

func (p *pipe) drain() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.backlog) > 0 && p.err == nil {
		b := p.backlog
		p.backlog = nil
		p.mu.Unlock()
		_, err := p.Conn.Write(b)
		p.mu.Lock()
		p.err = err
	}
	p.draining = false
}
