package job

import (
	"os"
	"slices"
	"syscall"
	"time"
)

// descendants lists this process's descendants, parents before their children.
// It leaves out the spared processes and everything below them.
func descendants(spared []int) ([]int, error) {
	children, err := childrenByParent()
	if err != nil {
		return nil, err
	}
	tree := []int{os.Getpid()}
	for i := 0; i < len(tree); i++ {
		for _, child := range children[tree[i]] {
			if !slices.Contains(spared, child) {
				tree = append(tree, child)
			}
		}
	}
	return tree[1:], nil
}

// signalDescendants signals parents first, so that a shell does not see its
// child die and go on to its next command.
func signalDescendants(s syscall.Signal, spared []int) ([]int, error) {
	pids, err := descendants(spared)
	for _, pid := range pids {
		_ = syscall.Kill(pid, s) // it may have exited
	}
	return pids, err
}

// killDescendants returns only when there are none, so it waits for any that it may not kill.
//
// One listing can miss a process that was forked meanwhile, but it cannot be
// wrongly empty. Every descendant is, or is below, a child of this process, and
// a child stays listed until this loop collects it.
func killDescendants(spared []int) {
	for pause := time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		pids, err := signalDescendants(syscall.SIGKILL, spared)
		if err == nil && len(pids) == 0 {
			return
		}
		time.Sleep(pause)
		for _, pid := range pids {
			_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil) // it may be another's child
		}
	}
}
