package door

import (
	"net"
	"time"
)

// The kernel notices dead connections, so an idle one costs the door no timer
// and no wake-up. Nothing is urgent: a dead terminal ties up only its own
// payments, and its next connection takes over at once.
const (
	probeAfter = 2 * time.Minute
	probeEvery = 15 * time.Second
	probes     = 4
)

// noticeDeath is best effort: without it a dead connection only lasts longer.
func noticeDeath(c *net.TCPConn) {
	_ = c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probeAfter, Interval: probeEvery, Count: probes}) // the connection works without it
	setUserTimeout(c, probeAfter+probes*probeEvery)
}
