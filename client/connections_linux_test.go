package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// A listener whose backlog is full answers nothing, like a machine without power. The kernel would try for two minutes.
func TestAnAttemptAtADarkServerEndsBeforeItsCallerGivesUp(t *testing.T) {
	shorttest.Skip(t)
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

// If every server loses power, nothing but keepalives tells an idle voter. One
// machine resets its connections instead, so this asks the kernel what it would do.
func TestKeepAlivesBesideAStandbyComeWithinAVoteTimeout(t *testing.T) {
	voter := localtest.Dial(t, realCluster(t), "1.3", client.Config{Listen: true})
	localtest.Eventually(t, func(context.Context) error {
		if !voter.HasStandby() {
			return errors.New("the voter has no standby")
		}
		return nil
	})
	must(voter.Socket().SyscallConn()).Control(func(fd uintptr) {
		on := must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE))
		idle := time.Duration(must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE))) * time.Second
		if on == 0 || idle > 10*time.Second {
			t.Errorf("keepalives: on is %d, and the first comes after %v", on, idle)
		}
	})
}
