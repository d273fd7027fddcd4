//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A device decides how one server's syncs go. The kernel hands each fsync and fdatasync to it
// (see seccomp_unotify(2)), so the server is unchanged, and its other system calls cost no more.
type device struct {
	delay    atomic.Int64 // of each sync, as a time.Duration
	failures atomic.Int64 // how many of the next syncs get EIO
	failed   atomic.Bool  // one did, since the server last started
}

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

// start starts a server whose syncs go through the device.
func (d *device) start(cmd *exec.Cmd) error {
	d.failed.Store(false)
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the child inherits this thread's filter, and the thread ends with the goroutine
		listener, err := trapSyncs()
		if err == nil {
			go d.serve(listener)
			err = cmd.Start()
		}
		started <- err
	}()
	return <-started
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
func (d *device) serve(listener int) {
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
		if d.failures.Load() > 0 {
			d.failures.Add(-1)
			d.failed.Store(true)
			answer = &syncAnswer{id: request.id, errno: -int32(unix.EIO)}
		}
		if delay := time.Duration(d.delay.Load()); delay > 0 {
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

// slowSyncs costs no shard its majority, so every promise of time still applies.
func (e *episode) slowSyncs(delay time.Duration, servers ...uint32) {
	e.say("%v %v", servers, delay)
	for _, n := range servers {
		e.devices[n].delay.Store(int64(delay))
		e.undo = append(e.undo, func() { e.devices[n].delay.Store(0) })
	}
}

// failSyncs may stop the servers, which are then started again. What they wrote is not lost: lab/powercut does that.
func (e *episode) failSyncs(servers ...uint32) {
	e.hurts(servers...)
	for _, n := range servers {
		e.Doors = append(e.Doors, n)
		e.dead[n] = true
		e.devices[n].failures.Store(1 + e.rng.Int64N(3))
		e.undo = append(e.undo, func() { e.devices[n].failures.Store(0) })
	}
}
