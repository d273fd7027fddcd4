package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/client"
)

// A listener whose backlog is full answers nothing, like a machine without power. The kernel would try for two minutes.
func TestAnAttemptAtADarkServerEndsBeforeItsCallerGivesUp(t *testing.T) {
	t.Parallel()
	l := must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	defer l.Close()
	must(l.SyscallConn()).Control(func(fd uintptr) { unix.Listen(int(fd), 0) })
	defer must(net.Dial("tcp", l.Addr().String())).Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.Connect(ctx, l.Addr().String(), client.Config{TLS: new(tls.Config)})
	if err == nil || ctx.Err() != nil {
		t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
	}
}
