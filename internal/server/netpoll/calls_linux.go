//go:build !portable

package netpoll

import (
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go treats every system call as one that might block, and wakes its monitor
// thread to watch it. These calls leave the scheduler out.

func receive(fd uintptr, b []byte) (int, error) { return move(unix.SYS_RECVFROM, fd, b, 0) }
func send(fd uintptr, b []byte) (int, error) {
	return move(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL)
}

func move(trap, fd uintptr, b []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// takeEvents returns what an epoll set has now.
func takeEvents(set int32, into []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return into[:n]
}

// maxSleep bounds how long a collection can wait for a sleeper that missed its signal.
const maxSleep = 20 * time.Millisecond

// sleepOn waits until a file is readable, or for d, or less. The goroutine keeps
// its processor, so one must be reserved for it. When the runtime wants the
// processor it sends a signal, which ends the sleep.
func sleepOn(files []unix.PollFd, d time.Duration) {
	timeout := unix.NsecToTimespec(int64(min(max(d, 0), maxSleep)))
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&files[0])), uintptr(len(files)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0) // if it is interrupted, the caller looks again
}

// anyReadable is also true if it cannot tell.
func anyReadable(files []unix.PollFd) bool {
	var noWait unix.Timespec
	n, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&files[0])), uintptr(len(files)), uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return n != 0
}

var (
	reserving sync.Mutex
	reserved  int
)

// Threads returns how many goroutines can compute at once, apart from those that sleep on a Notifier.
func Threads() int {
	reserving.Lock()
	defer reserving.Unlock()
	return max(runtime.GOMAXPROCS(0)-reserved, 1)
}

// reserve gives the runtime one more processor, or with -1 takes it back.
func reserve(n int) {
	reserving.Lock()
	defer reserving.Unlock()
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)+n, 1))
	reserved += n
}
