//go:build !portable

package netpoll

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// A Notifier wakes one goroutine, more cheaply than a channel. A channel wakes the goroutine's
// thread and then a second thread, which looks for work. A goroutine that waits on a
// Notifier keeps a processor of its own, so only its thread wakes. But the runtime interrupts such
// a goroutine a hundred times a second, so one that is seldom woken parks like any other.
type Notifier struct {
	state atomic.Int32
	files []unix.PollFd // the eventfd comes first

	made    time.Time
	waits   ratelimit.Bucket
	parking *parking // nil until it is first needed

	closing sync.RWMutex
	fd      int // -1 once closed
}

const (
	awake = iota
	asleep
	notified
)

// NewNotifier returns a notifier, which must be closed.
func NewNotifier() (*Notifier, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	reserve(+1)
	return &Notifier{fd: fd, made: time.Now(), files: []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}}, nil
}

// Notify ends the present Wait, or else the next. It does not block.
func (n *Notifier) Notify() {
	if n.state.Swap(notified) == asleep {
		n.count(unix.SYS_WRITE)
	}
}

// Wait returns when Notify is called or d has passed, and sometimes sooner.
func (n *Notifier) Wait(d time.Duration) {
	if d > 0 && n.state.CompareAndSwap(awake, asleep) {
		if !n.quiet() || !n.park(d) {
			n.sleep(n.files, d)
		}
		if n.files[0].Revents != 0 {
			n.count(unix.SYS_READ)
		}
	}
	n.state.Store(awake)
}

// count adds one to the kernel's counter, or empties it.
func (n *Notifier) count(trap uintptr) {
	n.closing.RLock()
	defer n.closing.RUnlock()
	one := uint64(1)
	_, _, _ = syscall.RawSyscall(trap, uintptr(n.fd), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one)) // fails only if there is nothing to do
}

// Close must follow the last Wait. Notify may still be called.
func (n *Notifier) Close() {
	n.closing.Lock()
	defer n.closing.Unlock()
	if n.parking != nil {
		n.parking.file.Close()
	}
	unix.Close(n.fd)
	n.fd = -1
	reserve(-1)
}
