package localcluster

import (
	"errors"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// A child has its own process group, so that Ctrl-C reaches only the parent,
// which then ends things in order.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// giveOwnSession changes childAttributes. A session begins with a group of its own.
func giveOwnSession(cmd *exec.Cmd) {
	cmd.SysProcAttr.Setpgid = false
	cmd.SysProcAttr.Setsid = true
}

// startOnOneCore keeps the nth of so many children to a core of its own, as far as there are cores.
// A child inherits the cores of the thread that starts it.
func startOnOneCore(cmd *exec.Cmd, nth, of int) error {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	var cores []int
	for core := 0; len(cores) < all.Count(); core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	one.Set(cores[nth*len(cores)/of]) // far apart, since neighbours may be one core's two halves
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &all))
}
