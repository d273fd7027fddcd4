//go:build !release

package localcluster

import "golang.org/x/sys/unix"

// awaitStop returns once every thread has stopped, or the process has exited.
func (p *Process) awaitStop() {
	var info unix.Siginfo
	for p.Running() {
		if unix.Waitid(unix.P_PID, p.Pid(), &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) != unix.EINTR {
			return
		}
	}
}
