package syncs

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are struct seccomp_notif and struct seccomp_notif_resp.
type (
	syncRequest struct {
		id uint64
		_  [72]byte
	}
	syncAnswer struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

// Trap gives the device the syncs of this thread, and of the programs that it goes on to start. The caller must have locked its thread for good.
func (d *Device) Trap() error {
	d.Failed.Store(false)
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil { // without which only root may set a filter
		return fmt.Errorf("trap a server's syncs: %w", err)
	}
	listener, err := trapSyncs()
	if err == nil {
		go d.serve(listener)
	}
	return err
}

func trapSyncs() (listener int, err error) {
	const equals, result = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the call
		{Code: equals, K: unix.SYS_FSYNC, Jt: 2},
		{Code: equals, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: result, K: unix.SECCOMP_RET_ALLOW},
		{Code: result, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// As with a real sync, only SIGKILL interrupts the wait.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, fmt.Errorf("trap a server's syncs: %w", errno)
	}
	return int(fd), nil
}

// serve answers syncs until the server has ended.
func (d *Device) serve(listener int) {
	for {
		waiting := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(waiting, -1); err != nil {
			continue // a signal came
		}
		if waiting[0].Revents&unix.POLLIN == 0 {
			time.AfterFunc(time.Minute, func() { unix.Close(listener) }) // when no delayed answer is left to use it
			return
		}
		var request syncRequest
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&request))); errno != 0 {
			continue // a signal came, here or there
		}
		answer := &syncAnswer{id: request.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if d.Failures.Load() > 0 {
			d.Failures.Add(-1)
			d.Failed.Store(true)
			answer = &syncAnswer{id: request.id, errno: -int32(unix.EIO)}
		}
		if delay := time.Duration(d.Delay.Load()); delay > 0 {
			time.AfterFunc(delay, func() { answer.send(listener) })
		} else {
			answer.send(listener)
		}
	}
}

// send gives up if the server has been killed meanwhile.
func (a *syncAnswer) send(listener int) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(a))); errno != unix.EINTR {
			return
		}
	}
}
