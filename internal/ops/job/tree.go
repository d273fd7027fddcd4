package job

import (
	"os"
	"slices"
	"syscall"
	"time"
)

// walkDescendants visits this process's descendants as it finds them, and returns them. It leaves out the spared
// processes and everything below them. Parents come first, so that a shell does not see its child die and go on to its next command.
func walkDescendants(spared []int, visit func(pid int)) ([]int, error) {
	childrenOf, err := childLister()
	if err != nil {
		return nil, err
	}
	var found []int
	add := func(parent int) {
		for _, child := range childrenOf(parent) {
			if !slices.Contains(spared, child) {
				found = append(found, child)
			}
		}
	}
	add(os.Getpid())
	for i := 0; i < len(found); i++ {
		add(found[i])
		visit(found[i])
	}
	return found, nil
}

func descendants() ([]int, error) { return walkDescendants(nil, func(int) {}) }

func signalDescendants(s syscall.Signal, spared []int) ([]int, error) {
	return walkDescendants(spared, func(pid int) { _ = syscall.Kill(pid, s) }) // it may have exited
}

// killDescendants returns only when there are none, so it waits for any that it may not kill.
//
// One listing can miss a process that was forked meanwhile, but it cannot be
// wrongly empty. Every descendant is, or is below, a child of this process, and
// a child stays listed until this loop collects it. It rests only while it finds
// no new one. Otherwise a job whose every step starts the next, and ends, stays ahead of it.
func killDescendants(spared []int) {
	var last []int
	for pause := time.Millisecond; ; {
		pids, err := signalDescendants(syscall.SIGKILL, spared)
		if err == nil && len(pids) == 0 {
			return
		}
		if slices.Equal(pids, last) {
			time.Sleep(pause)
			pause = min(2*pause, 100*time.Millisecond)
		}
		last = pids
		for _, pid := range pids {
			_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil) // it may be another's child
		}
	}
}
