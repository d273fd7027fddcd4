package local

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A child has its own process group, so that Ctrl-C reaches only the parent,
// which then ends things in order.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setTimerSlack sets the calling thread's. Zero restores the usual.
func setTimerSlack(slack time.Duration) { unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) }
