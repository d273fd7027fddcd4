package loadclient

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// useAllPorts lets a connection take any of the system's ephemeral ports. Linux otherwise tries all 14,000 even ones before
// an odd one, which takes milliseconds once one machine has that many connections to one door. Naming a range ends that rule.
func useAllPorts(_, _ string, socket syscall.RawConn) error {
	const fromOneUpwards = 1 // the system's own range still applies
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, fromOneUpwards) // an older system is only slower
	})
}
