//go:build linux

package server

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sinceBoot is the monotonic clock, but it runs on while the machine is suspended.
// It leaves the scheduler out. An ordinary call would wake Go's monitor thread, which then polls every 20 µs.
func sinceBoot() (_ time.Duration, ok bool) {
	var now unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano()), errno == 0
}
