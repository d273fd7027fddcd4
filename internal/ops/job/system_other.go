//go:build !linux

package job

import (
	"fmt"
	"iter"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

func thisProgram() (string, error) { return os.Executable() }

// adoptOrphans can do nothing here, so a process whose parent has ended is out of reach.
func adoptOrphans() error { return nil }

func dieWithParent(*syscall.SysProcAttr) {}

// firstChildren has nothing to add here, where childLister's lists cost nothing to consult.
func firstChildren(int) iter.Seq[int] { return func(func(int) bool) {} }

func hasManyThreads(int) bool { return false }

func childLister() (func(parent int) []int, error) {
	ps := exec.Command("ps", "-A", "-o", "pid=", "-o", "ppid=")
	listing, err := ps.Output()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	children := map[int][]int{}
	for line := range strings.Lines(string(listing)) {
		var pid, parent int
		if _, err := fmt.Sscan(line, &pid, &parent); err != nil {
			return nil, fmt.Errorf("list processes: %q: %w", line, err)
		}
		if pid != ps.Process.Pid {
			children[parent] = append(children[parent], pid)
		}
	}
	return func(parent int) []int { return children[parent] }, nil
}
