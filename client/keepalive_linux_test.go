package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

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
