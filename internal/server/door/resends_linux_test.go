package door

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
)

func TestTheBoundOnResendsFollowsALongRoundTrip(t *testing.T) {
	for _, c := range []struct {
		info unix.TCPInfo
		want time.Duration
	}{
		{unix.TCPInfo{Rtt: 50, Rttvar: 25}, 2 * time.Second},
		{unix.TCPInfo{Rtt: 400_000, Rttvar: 100_000}, 2 * time.Second},
		{unix.TCPInfo{Rtt: 500_000, Rttvar: 1_000_000}, 10 * time.Second},
	} {
		if got := longestResend(&c.info); got != c.want {
			t.Errorf("a round trip of %d µs gave %v, want %v", c.info.Rtt, got, c.want)
		}
	}
}

func TestTheKernelTakesBothEndsBoundsOnResends(t *testing.T) {
	const optionRTOMaximum = 44
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	conn := must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
	defer conn.Close()
	socket := netpoll.Wrap(conn)
	want := func(when string, pause, patience time.Duration) {
		socket.Control(func(fd uintptr) {
			gotPause, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, optionRTOMaximum)
			if err != nil { // an older kernel, where nothing may change
				gotPause, patience = int(pause.Milliseconds()), 0
			}
			gotPatience := must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
			if int64(gotPause) != pause.Milliseconds() || int64(gotPatience) != patience.Milliseconds() {
				t.Errorf("%s: the longest pause is %d ms, and the timeout %d ms", when, gotPause, gotPatience)
			}
		})
	}
	m := &metered{Conn: socket}
	m.boundResends()
	want("at a door", max(resendWithin, time.Duration(m.longestResend.Load())), 0)
	tcp.ResendWithin(conn, time.Second)
	want("behind a client's ping", time.Second, 15*time.Minute)
	tcp.ResendWithin(conn, 0)
	want("after its answer", 2*time.Minute, 0)
}
