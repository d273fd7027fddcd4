package door

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
)

// resendWithin bounds the pause before TCP sends a lost packet again, which it doubles each time.
// Otherwise: a shared line stalls; packets are lost in its backlog; their connections sleep for seconds after it has cleared.
const resendWithin = 2 * time.Second

// boundResends is for a new connection, and for each ping. The bound follows a long round trip,
// or a line with a long queue would fill with copies. journal/shared-uplink.md has the figures.
func (s *metered) boundResends() {
	socket, ok := s.Conn.(*netpoll.Conn)
	if !ok {
		return
	}
	socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			if longest := longestResend(info); s.longestResend.Swap(int64(longest)) != int64(longest) {
				tcp.SetLongestPause(fd, longest)
			}
		}
	})
}

// longestResend is at least twice what TCP would wait at first.
func longestResend(info *unix.TCPInfo) time.Duration {
	first := (time.Duration(info.Rtt) + 4*time.Duration(info.Rttvar)) * time.Microsecond
	return resendWithin + (2 * first).Truncate(resendWithin)
}
