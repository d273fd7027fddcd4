// Package tcp has the dialling and the one socket setting that Tollgate's clients and servers share.
package tcp

import (
	"net"
	"time"
)

// resendAfter must be more than the 40 ms for which the other end may delay an acknowledgement.
const resendAfter = 50 * time.Millisecond

// ResendSooner has a lost packet sent again after 50 ms. TCP usually waits 200 ms, unless other packets follow,
// and a terminal's seldom do. Only Linux 6.15 and later allow this. Elsewhere it does nothing.
func ResendSooner(c *net.TCPConn) {
	raw, err := c.SyscallConn()
	if err == nil {
		_ = raw.Control(setResendAfter) // fails only if the connection is closed
	}
}
