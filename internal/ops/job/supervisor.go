package job

import (
	"encoding/gob"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"time"
)

// Supervise is all that the supervisor does. Its argument comes from Run.
func Supervise(descriptor string) error {
	fd, err := strconv.Atoi(descriptor)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(fd)
	socket := os.NewFile(uintptr(fd), "holder")
	decoder := gob.NewDecoder(socket)
	var command Command
	if err := decoder.Decode(&command); err != nil {
		return fmt.Errorf("read the command to supervise: %w", err)
	}

	r, err := watch(command, readOrders(decoder))
	if err != nil {
		r.CannotStart = err.Error()
	}
	killDescendants(nil)
	_ = gob.NewEncoder(socket).Encode(r) // which fails if the holder has gone
	return nil
}

// readOrders returns a channel that keeps only the newest order, and is closed when the
// holder has gone. It then yields the zero order, whose time has passed.
func readOrders(decoder *gob.Decoder) <-chan order {
	orders := make(chan order, 1)
	go func() {
		defer close(orders)
		for {
			var o order
			if err := decoder.Decode(&o); err != nil {
				return
			}
			select {
			case <-orders:
			default:
			}
			orders <- o
		}
	}()
	return orders
}

// watch starts the command, and returns when it has ended or its time is up.
func watch(command Command, orders <-chan order) (report, error) {
	childEnded := make(chan os.Signal, 1)
	signal.Notify(childEnded, syscall.SIGCHLD)
	reserveThreads()
	// This process may have been slow to start, while the lease was renewed. With no job yet, it can safely wait to hear.
	current := <-orders
	for current.KillAt <= machineClock() {
		if current.KillAt == 0 {
			return report{NotStarted: true}, nil
		}
		current = <-orders
	}
	pid, err := start(command)
	if err != nil {
		return report{}, err
	}
	terminated := false
	var size census
	for {
		status, ended := reapChildren(pid)
		if ended {
			return report{Status: status, Late: machineClock() >= current.DoubtAt}, nil
		}
		select {
		case current = <-orders: // it came while this process was busy or kept waiting
		default:
		}
		now := machineClock()
		left := size.killAt(current) - now
		if left <= 0 {
			size.halt()
			return report{OutOfTime: true}, nil
		}
		untilCensus := size.dueAt(current) - now
		if untilCensus <= 0 {
			size = takeCensus()
			continue
		}
		if current.Terminate && !terminated {
			terminated = true
			terminateDescendants()
			continue
		}
		select {
		case current = <-orders:
		case <-childEnded:
		case <-time.After(min(left, untilCensus)):
		}
	}
}

// start starts the command in the holder's process group.
func start(command Command) (pid int, err error) {
	if err := adoptOrphans(); err != nil {
		return 0, err
	}
	group, err := syscall.Getpgid(os.Getppid())
	if err != nil {
		return 0, fmt.Errorf("find the lock's process group: %w", err)
	}
	attributes := &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	dieWithParent(attributes)
	runtime.LockOSThread() // the parent, to the kernel, is this thread
	process, err := os.StartProcess(command.Path, command.Args,
		&os.ProcAttr{Env: command.Env, Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: attributes})
	if err != nil {
		return 0, err
	}
	leaveSession(group)
	return process.Pid, nil
}

// leaveSession goes by way of the holder's group, since a group's leader cannot leave. While the command has a parent in another group of its
// session, its group is not orphaned. So otherwise, under cron, its end would orphan the group, and the kernel would hang up on the members if any is stopped.
func leaveSession(holdersGroup int) {
	if syscall.Setpgid(0, holdersGroup) != nil {
		return
	}
	if _, err := syscall.Setsid(); err != nil {
		_ = syscall.Setpgid(0, 0) // which it could do before
	}
}

// reapChildren collects the children that have ended, adopted ones too, until it meets the command.
func reapChildren(command int) (status syscall.WaitStatus, ended bool) {
	for {
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if pid <= 0 || pid == command {
			return status, pid == command
		}
	}
}
