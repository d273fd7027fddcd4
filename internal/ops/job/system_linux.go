package job

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// thisProgram names the running program even if its file has been replaced.
func thisProgram() (string, error) { return "/proc/self/exe", nil }

// adoptOrphans makes this process the parent of any descendant whose own parent
// ends. No process can then leave its tree, as one can leave a group or a session.
func adoptOrphans() error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	return nil
}

// dieWithParent has the kernel kill the command, though not its descendants, if
// the holder and the supervisor are killed together.
func dieWithParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// childLister reads the kernel's own lists of children, unless it was built without them.
// The stat of every process takes so long to read that a short one has gone by then.
func childLister() (func(parent int) []int, error) {
	if self, err := os.Readlink("/proc/self"); err != nil || self != strconv.Itoa(os.Getpid()) {
		return nil, errors.New("/proc is not that of this process's namespace, so the job could not be found or stopped: mount one that is")
	}
	if _, err := os.Stat("/proc/thread-self/children"); err == nil {
		return listedChildren, nil
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	children := map[int][]int{}
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil { // or else it has gone
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	return func(parent int) []int { return children[parent] }, nil
}

// listedChildren ignores errors, which mean that a process or a thread has gone.
func listedChildren(parent int) (children []int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", parent))
	for _, thread := range threads {
		children = append(children, threadsChildren(parent, thread.Name())...)
	}
	return children
}

// firstChildren returns those of a process's first thread, which takes one read.
func firstChildren(parent int) []int { return threadsChildren(parent, strconv.Itoa(parent)) }

func threadsChildren(parent int, thread string) (children []int) {
	list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", parent, thread)) // it may have gone
	for field := range strings.FieldsSeq(string(list)) {
		if pid, err := strconv.Atoi(field); err == nil {
			children = append(children, pid)
		}
	}
	return children
}
