//go:build !portable

package netpoll

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A waiter is quiet while it waits less than once in quietWait, apart from bursts of quietBurst.
const quietWait, quietBurst = 5 * time.Millisecond, 64

// A parking is an epoll set of a Notifier's files, which the runtime's own poller watches.
type parking struct {
	fd     int32
	file   *os.File
	raw    syscall.RawConn
	events [4]unix.EpollEvent
	// The set wants no events while the waiter is busy. Otherwise each packet would wake a thread of the runtime's, for nothing.
	wanted uint32
}

func (p *parking) want(events uint32, files []unix.PollFd) {
	if p == nil || p.wanted == events {
		return
	}
	p.wanted = events
	for _, file := range files {
		event := unix.EpollEvent{Events: events, Fd: file.Fd}
		_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.fd), unix.EPOLL_CTL_MOD, uintptr(file.Fd), uintptr(unsafe.Pointer(&event)), 0, 0) // it is in the set
	}
}

func (n *Notifier) quiet() bool { return n.waits.Wait(time.Since(n.made), quietBurst*quietWait) == 0 }

func (n *Notifier) countWait() {
	now := time.Since(n.made)
	n.waits.Forgive(now, 2*quietBurst*quietWait)
	n.waits.Charge(now, quietWait)
}

// sleep is how a busy waiter waits, for all of its files or some.
func (n *Notifier) sleep(files []unix.PollFd, d time.Duration) {
	n.countWait()
	n.parking.want(0, n.files)
	sleepOn(files, d)
}

// park is sleep without a processor. It reports false if the process has no file to spare for that.
func (n *Notifier) park(d time.Duration) bool {
	if n.parking == nil {
		n.parking = newParking(n.files)
	}
	p := n.parking
	if p == nil {
		return false
	}
	n.countWait()
	p.want(unix.EPOLLIN, n.files)
	var news []unix.EpollEvent
	_ = p.file.SetReadDeadline(time.Now().Add(d)) // it is open
	_ = p.raw.Read(func(uintptr) bool {           // fails only at the deadline
		news = takeEvents(p.fd, p.events[:])
		return len(news) > 0
	})
	n.files[0].Revents = 0
	for _, event := range news {
		if event.Fd == n.files[0].Fd {
			n.files[0].Revents = unix.POLLIN
		}
	}
	return true
}

func newParking(files []unix.PollFd) *parking {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	err = unix.SetNonblock(fd, true) // so that the runtime watches it
	p := &parking{fd: int32(fd), file: os.NewFile(uintptr(fd), "epoll")}
	for i := 0; err == nil && i < len(files); i++ {
		err = unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, int(files[i].Fd), &unix.EpollEvent{})
	}
	if err == nil {
		err = p.file.SetReadDeadline(time.Time{})
	}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		p.file.Close()
		return nil
	}
	return p
}
