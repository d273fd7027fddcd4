package job

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A namespace holds a job's processes. The kernel kills them all when its first process ends, and kills
// that when the supervisor ends. And the kernel's timer kills a supervisor that has missed its time.
//
// Invariant (exclusion): from before the command starts, no process of ours has to run for the job to die before its lease ends.
type namespace struct {
	first  *os.Process
	socket *os.File
	news   *gob.Decoder // a report when it is ready, one when the command has started, and one when that has ended
	timer  int32
}

// A launch is all that the first process is told.
type launch struct {
	Command Command
	// PID is the one that the command should have. Otherwise every job would have the same, and so the same /tmp/name.$$.
	PID int
}

// newNamespace returns once the first process is ready to start a command. That is in the holder's process group until it has, unless it leads the job's own.
func (s *supervisor) newNamespace() (*namespace, error) {
	runtime.LockOSThread() // the parent, to the kernel, is this thread
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL, Setpgid: hasKeyboard()}
	first, socket, err := startAgain("lock-init", attributes)
	if errors.Is(err, syscall.EPERM) {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
		first, socket, err = startAgain("lock-init", attributes)
	}
	if err != nil {
		return nil, noNamespace(err)
	}
	if !attributes.Setpgid {
		leaveSession()
	}
	n := &namespace{first: first.Process, socket: socket, news: gob.NewDecoder(socket)}
	if _, err := n.hear(); err != nil {
		return nil, noNamespace(err)
	}
	if attributes.Setpgid {
		s.endLoan = lendKeyboard(first.Process.Pid, s.tell)
	}
	event := sigevent{signal: int32(syscall.SIGKILL)}
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&n.timer))); errno != 0 {
		return nil, fmt.Errorf("make the timer that ends the job: %w", errno)
	}
	return n, nil
}

// A sigevent is the kernel's. With no more than a signal, it sends that to the process.
type sigevent struct {
	_      uintptr
	signal int32
	_      [60]byte
}

// dieAt has the kernel kill this process at a reading of the machine's clock. Zero is never.
func (n *namespace) dieAt(at time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(at.Nanoseconds())}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(n.timer), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(errno) // which ends the job too
	}
}

// start returns the first process's id, once the command is running.
func (n *namespace) start(command Command) (pid int, _ error) {
	if err := gob.NewEncoder(n.socket).Encode(launch{command, os.Getppid()}); err != nil {
		return 0, err
	}
	_, err := n.hear()
	return n.first.Pid, err
}

// hear returns the first process's next report.
func (n *namespace) hear() (r report, _ error) {
	if err := n.news.Decode(&r); err != nil {
		return r, errors.New("the first process of the command's namespace ended, so the command was stopped")
	}
	if r.CannotStart != "" {
		return r, errors.New(r.CannotStart)
	}
	return r, nil
}

// end has the kernel kill the whole job. The supervisor then needs no timer, and may take its time to see the job gone.
func (n *namespace) end() {
	_ = n.first.Kill() // it may have ended
	n.dieAt(0)
}

// beFirst is all that a namespace's first process does. It starts the command, collects orphans, and ends when the command has.
func beFirst(socket *os.File) error {
	reserveThreads()
	runtime.LockOSThread() // privileges are a thread's own
	leadsGroup := unix.Getpgrp() == 1
	if leadsGroup {
		outliveSignals()
	}
	reports := gob.NewEncoder(socket)
	if err := errors.Join(mountProc(), dropPrivilege()); err != nil {
		return reports.Encode(report{CannotStart: err.Error()})
	}
	var l launch
	if reports.Encode(report{}) != nil || gob.NewDecoder(socket).Decode(&l) != nil {
		return nil // the supervisor has gone
	}
	_ = os.WriteFile("/proc/sys/kernel/ns_last_pid", []byte(strconv.Itoa(l.PID-1)), 0) // some kernels lack it
	pid, err := syscall.ForkExec(l.Command.Path, l.Command.Args, &syscall.ProcAttr{Env: l.Command.Env, Files: []uintptr{0, 1, 2}})
	if err != nil {
		return reports.Encode(report{CannotStart: fmt.Sprintf("fork/exec %s: %v", l.Command.Path, err)})
	}
	if !leadsGroup {
		leaveSession()
	}
	_ = reports.Encode(report{}) // if the supervisor has gone, this process is being killed
	for {
		var status syscall.WaitStatus
		if ended, _ := syscall.Wait4(-1, &status, 0, nil); ended == pid {
			_ = reports.Encode(report{Status: status}) // likewise
			return nil
		}
	}
}

// mountProc gives the job a /proc that has its own numbers. Other mounts are shared with the machine as they were.
func mountProc() error {
	err := unix.Mount("", "/proc", "", unix.MS_REC|unix.MS_SLAVE, "")
	if err == nil {
		err = unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "")
	}
	if err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	return nil
}

// dropPrivilege keeps from the command what this process was lent in a user namespace.
func dropPrivilege() error {
	ids, err := os.ReadFile("/proc/self/uid_map")
	var inside, outside, count uint64
	if _, unread := fmt.Sscan(string(ids), &inside, &outside, &count); err != nil || unread != nil || count > 1 {
		return nil // it is in no user namespace of ours, so its privileges are the holder's own
	}
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return fmt.Errorf("read its privileges: %w", err)
	}
	sets[0].Inheritable &^= 1 << unix.CAP_SYS_ADMIN // which takes it out of the ambient set too
	if err := unix.Capset(&header, &sets[0]); err != nil {
		return fmt.Errorf("give up its privileges: %w", err)
	}
	return nil
}
