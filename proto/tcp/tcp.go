// Package tcp has the dialling that Tollgate's clients and servers share, and the settings of TCP's resends.
package tcp

import (
	"net"
	"time"
)

// resendAfter must be more than the 40 ms for which the other end may delay an acknowledgement.
const resendAfter = 50 * time.Millisecond

// ResendSooner has a lost packet sent again after 50 ms. TCP usually waits 200 ms, unless other packets follow.
// Only Linux 6.15 and later allow this. Elsewhere it does nothing.
//
// It is for the few connections between servers. Where thousands share a line that has just
// filled, each would send its next packet four times over: see journal/shared-uplink.md.
func ResendSooner(c *net.TCPConn) {
	raw, err := c.SyscallConn()
	if err == nil {
		_ = raw.Control(setResendAfter) // fails only if the connection is closed
	}
}

// ResendWithin bounds the pause before a lost packet is sent again, which TCP doubles each time. The bound must be a second or more,
// and zero lifts it. Only Linux 6.15 and later allow this. Elsewhere it does nothing.
func ResendWithin(c *net.TCPConn, longest time.Duration) {
	raw, err := c.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { ResendWithinOnFile(fd, longest) }) // fails only if the connection is closed
	}
}
