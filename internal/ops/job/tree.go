package job

import (
	"iter"
	"os"
	"slices"
	"syscall"
	"time"
)

// walk visits this process's descendants as it finds them, and returns them. It leaves out the spared processes
// and everything below them. Parents come first, so that a shell does not see its child die and go on to its next command.
//
// A full list of a process's children takes a read for each of its threads, and nothing that can be found without it
// waits for it. So if a process ends at its visit, its other threads' children may be left for the next walk.
func walk(firstChildrenOf func(parent int) iter.Seq[int], childrenOf func(parent int) []int, spared []int, visit func(pid int)) []int {
	var found []int
	seen := map[int]bool{}
	var add func(pids iter.Seq[int])
	add = func(pids iter.Seq[int]) {
		for pid := range pids {
			if seen[pid] || slices.Contains(spared, pid) {
				continue
			}
			seen[pid] = true
			found = append(found, pid)
			first := firstChildrenOf(pid)
			visit(pid)
			add(first)
		}
	}
	add(slices.Values(childrenOf(os.Getpid())))
	for i := 0; i < len(found); i++ {
		add(slices.Values(childrenOf(found[i])))
	}
	return found
}

// walkDescendants visits a process with many threads only after all the others that are quick to find.
// Killing it wakes every thread, and they keep the processors from this process until they have ended.
func walkDescendants(spared []int, visit func(pid int)) ([]int, error) {
	childrenOf, err := childLister()
	if err != nil {
		return nil, err
	}
	var putOff []int
	visitOrPutOff := func(pid int) {
		if hasManyThreads(pid) {
			putOff = append(putOff, pid)
		} else {
			visit(pid)
		}
	}
	catchUpAndList := func(parent int) []int {
		for _, pid := range putOff {
			visit(pid)
		}
		putOff = nil
		return childrenOf(parent)
	}
	return walk(firstChildren, catchUpAndList, spared, visitOrPutOff), nil
}

func descendants() ([]int, error) { return walkDescendants(nil, func(int) {}) }

// terminateDescendants lists them all first, since it makes only one walk.
func terminateDescendants() {
	pids, _ := descendants() // if it fails, they are killed when time runs out
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGTERM) // it may have exited
	}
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
		pids, err := walkDescendants(spared, func(pid int) { _ = syscall.Kill(pid, syscall.SIGKILL) }) // it may have exited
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
