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
)

// A Notifier wakes one goroutine. A channel would wake its thread, and then another
// to look for work. A bell's sleeper has a processor of its own, and only it wakes.
type Notifier struct {
	state atomic.Int32
	files []unix.PollFd // the bell's own comes first

	closing sync.RWMutex
	fd      int // -1 once closed
}

const (
	awake = iota
	asleep
	notified
)

// NewNotifier returns a bell, which must be closed.
func NewNotifier() (*Notifier, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	reserve(+1)
	return &Notifier{fd: fd, files: []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}}, nil
}

// Notify ends the present Wait, or else the next. It does not block.
func (b *Notifier) Notify() {
	if b.state.Swap(notified) == asleep {
		b.count(unix.SYS_WRITE)
	}
}

// Wait returns when the bell is rung or d has passed, and sometimes sooner.
func (b *Notifier) Wait(d time.Duration) {
	if d > 0 && b.state.CompareAndSwap(awake, asleep) {
		if sleepOn(b.files, d); b.files[0].Revents != 0 {
			b.count(unix.SYS_READ)
		}
	}
	b.state.Store(awake)
}

// count adds one to the kernel's counter, or empties it.
func (b *Notifier) count(trap uintptr) {
	b.closing.RLock()
	defer b.closing.RUnlock()
	one := uint64(1)
	syscall.RawSyscall(trap, uintptr(b.fd), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// Close must follow the last Wait. The bell may still be rung.
func (b *Notifier) Close() {
	b.closing.Lock()
	defer b.closing.Unlock()
	unix.Close(b.fd)
	b.fd = -1
	reserve(-1)
}
