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

// A parking is an epoll set of a Notifier's files, which the runtime's own poller watches. Each file
// is armed for one event, and only by park, so a busy waiter's events do not reach the runtime.
type parking struct {
	fd     int32
	file   *os.File
	raw    syscall.RawConn
	events [4]unix.EpollEvent
	spent  []unix.EpollEvent // names the files that are not armed
}

// quiet counts a wait.
func (n *Notifier) quiet() bool {
	now := time.Since(n.made)
	n.waits.Forgive(now, 2*quietBurst*quietWait)
	n.waits.Charge(now, quietWait)
	return n.waits.Wait(now, quietBurst*quietWait) == 0
}

// park is sleepOn without a processor. It reports false if the process has no file to spare for that.
func (n *Notifier) park(d time.Duration) bool {
	if n.parking == nil {
		n.parking = newParking(n.files)
	}
	p := n.parking
	if p == nil {
		return false
	}
	for _, file := range p.spent {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: file.Fd}
		_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.fd), unix.EPOLL_CTL_MOD, uintptr(file.Fd), uintptr(unsafe.Pointer(&event)), 0, 0) // it is in the set
	}
	var news []unix.EpollEvent
	_ = p.file.SetReadDeadline(time.Now().Add(d)) // it is open
	_ = p.raw.Read(func(uintptr) bool {           // fails only at the deadline
		news = takeEvents(p.fd, p.events[:])
		return len(news) > 0
	})
	p.spent = news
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
		p.spent = append(p.spent, unix.EpollEvent{Fd: files[i].Fd})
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
