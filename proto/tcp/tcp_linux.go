package tcp

import (
	"syscall"
	"time"
)

const (
	optionUserTimeout = 18 // TCP_USER_TIMEOUT
	optionRTOMaximum  = 44 // TCP_RTO_MAX_MS
	optionRTOMinimum  = 45 // TCP_RTO_MIN_US

	// These are the kernel's own longest pause, and about when it gives a connection up with those pauses.
	usualLongestPause, usualPatience = 2 * time.Minute, 15 * time.Minute
)

func setResendAfter(fd uintptr) {
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, optionRTOMinimum, int(resendAfter.Microseconds())) // an older system keeps its 200 ms
}

// ResendWithinOnFile is [ResendWithin] for a bare socket.
//
// The kernel gives up after fifteen pauses, so shorter ones need a timeout of their own. That must go with the bound, since it overrides the count of keepalives.
func ResendWithinOnFile(fd uintptr, longest time.Duration) {
	patience := usualPatience
	if longest == 0 {
		longest, patience = usualLongestPause, 0
	}
	if SetLongestPause(fd, longest) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, optionUserTimeout, int(patience.Milliseconds())) // every system that has the first has this
	}
}

// SetLongestPause is [ResendWithinOnFile] for a socket that has a timeout already. It reports whether the system allows it.
func SetLongestPause(fd uintptr, longest time.Duration) bool {
	return syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, optionRTOMaximum, int(min(longest, usualLongestPause).Milliseconds())) == nil
}
