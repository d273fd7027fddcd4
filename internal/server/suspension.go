//go:build linux

package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot is the monotonic clock, but it runs on while the machine is suspended.
func sinceBoot() (_ time.Duration, ok bool) {
	var now unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	return time.Duration(now.Nano()), err == nil
}
