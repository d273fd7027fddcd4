package line

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// A socket is a TCP connection whose writes never block, so that a frozen server
// cannot hold up the goroutine that serves every other. What the kernel will not
// take is left to a goroutine of its own. The server's flow-control window bounds it.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	try func(fd uintptr) bool // tryWrite, bound once

	mu       sync.Mutex
	backlog  []byte
	draining bool
	err      error
}

func dialSocket(ctx context.Context, address string) (*socket, error) {
	// As in the Go client: an idle terminal notices a server that has lost power within 8 s.
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 3}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: conn.(*net.TCPConn)}
	if s.raw, err = s.SyscallConn(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s.try = s.tryWrite
	return s, nil
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining {
		s.backlog = append(s.backlog, b...)
		return len(b), s.err
	}
	s.backlog = b
	if err := s.raw.Write(s.try); err != nil {
		s.err = err
	}
	if s.backlog = append([]byte(nil), s.backlog...); len(s.backlog) > 0 && s.err == nil {
		s.draining = true
		go s.drain()
	}
	return len(b), s.err
}

// tryWrite leaves any error to drain, which meets it again.
func (s *socket) tryWrite(fd uintptr) bool {
	if n, err := syscall.Write(int(fd), s.backlog); err == nil {
		s.backlog = s.backlog[n:]
	}
	return true
}

func (s *socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.backlog) > 0 && s.err == nil {
		b := s.backlog
		s.backlog = nil
		s.mu.Unlock()
		_, err := s.TCPConn.Write(b)
		s.mu.Lock()
		s.err = err
	}
	s.draining = false
}
