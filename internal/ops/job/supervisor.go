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

// A job's two helpers begin here, and not in main. Setting up the rest of the program would be most of their work,
// and is done under the lease: see journal/starting-up.md.
func init() {
	if len(os.Args) != 3 || os.Args[1] != supervisorCommand {
		return
	}
	// These are meant for the holder. They are not ignored, since the command would inherit that.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	if err := beHelper(os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "tollgate:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// beHelper is all that the supervisor does, and the first process of its namespace too. Its argument comes from Run.
func beHelper(descriptor string) error {
	fd, err := strconv.Atoi(descriptor)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(fd)
	socket := os.NewFile(uintptr(fd), "holder")
	if os.Getpid() == 1 {
		return beFirst(socket)
	}
	decoder := gob.NewDecoder(socket)
	var command Command
	if err := decoder.Decode(&command); err != nil {
		return fmt.Errorf("read the command to supervise: %w", err)
	}

	encoder := gob.NewEncoder(socket)
	s := supervisor{tell: func(r report) { _ = encoder.Encode(r) }} // which fails if the holder has gone
	r, err := s.watch(command, readOrders(decoder))
	if err != nil {
		r.CannotStart = err.Error()
	}
	killDescendants(nil)
	if s.endLoan != nil {
		s.endLoan()
	}
	s.tell(r)
	return nil
}

type supervisor struct {
	tell func(report)
	// endLoan is set if the job has been lent the keyboard.
	endLoan func()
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
func (s *supervisor) watch(command Command, orders <-chan order) (report, error) {
	childEnded := make(chan os.Signal, 1)
	signal.Notify(childEnded, syscall.SIGCHLD)
	reserveThreads()
	var keeper keeper = bare{}
	if command.InNamespace {
		own, err := s.newNamespace()
		if err != nil {
			return report{}, err
		}
		defer own.end()
		keeper = own
	}
	// This process may have been slow to start, while the lease was renewed. With no job yet, it can safely wait to hear.
	current := <-orders
	for current.KillAt <= machineClock() {
		if current.KillAt == 0 {
			return report{NotStarted: true}, nil
		}
		current = <-orders
	}
	keeper.dieAt(current.KillAt + current.Grace)
	pid, err := keeper.start(command)
	if err != nil {
		return report{}, err
	}
	terminated := false
	var size census
	for {
		status, ended := reapChildren(pid)
		if ended {
			status, err = keeper.commandsStatus(status)
			return report{Status: status, Late: machineClock() >= current.DoubtAt}, err
		}
		select {
		case current = <-orders: // it came while this process was busy or kept waiting
		default:
		}
		now := machineClock()
		left := size.killAt(current) - now
		if left <= 0 {
			if !command.InNamespace { // or else the kernel kills all of it at once
				size.halt()
			}
			return report{OutOfTime: true}, nil
		}
		keeper.dieAt(current.KillAt + current.Grace)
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

// A keeper starts a job.
type keeper interface {
	// start returns the child whose end is the command's.
	start(Command) (pid int, _ error)
	// commandsStatus is given how that child ended.
	commandsStatus(syscall.WaitStatus) (syscall.WaitStatus, error)
	// dieAt has the kernel end the job at a reading of the machine's clock, if it can.
	dieAt(time.Duration)
}

func (n *namespace) commandsStatus(syscall.WaitStatus) (syscall.WaitStatus, error) {
	r, err := n.hear()
	return r.Status, err
}

// bare keeps a job that has no namespace, so only the supervisor and the holder can kill it.
type bare struct{}

func (bare) commandsStatus(status syscall.WaitStatus) (syscall.WaitStatus, error) { return status, nil }

func (bare) dieAt(time.Duration) {}

func (bare) start(command Command) (pid int, err error) {
	if err := adoptOrphans(); err != nil {
		return 0, err
	}
	attributes := new(syscall.SysProcAttr)
	dieWithParent(attributes)
	runtime.LockOSThread() // the parent, to the kernel, is this thread
	process, err := os.StartProcess(command.Path, command.Args,
		&os.ProcAttr{Env: command.Env, Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: attributes})
	if err != nil {
		return 0, err
	}
	leaveSession()
	return process.Pid, nil
}

// leaveSession is for a process whose child has inherited the holder's group. That is the only way into it, since within a namespace it has no number.
// Leaving just the group would not do. While the command has a parent in another group of its session, its group is not orphaned.
// So under cron its end would orphan the group, and the kernel would hang up on the members if any is stopped.
func leaveSession() {
	_, _ = syscall.Setsid() // it leads no group, so this cannot fail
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
