package local

import (
	"syscall"
)

// A child has its own process group, so that Ctrl-C reaches only the parent,
// which then ends things in order.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
