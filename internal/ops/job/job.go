// Package job runs a command so that neither it nor anything that it starts
// outlives a lease.
//
// A holder that is killed or stopped can kill nothing, so a second process, the
// supervisor, stands between the holder and the command:
//
//	holder (Run) ── supervisor (beHelper) ── first process of a namespace ── command ── its descendants
//
// The holder keeps telling the supervisor how long the lease is good for. The
// supervisor kills the job when that time passes, when the holder is gone, and
// when the command ends. If the supervisor dies, the holder kills the job.
// If both are dead or stopped, the kernel does, unless the job has no namespace.
//
// The command stays in the holder's process group, so the keyboard, Ctrl-C and
// Ctrl-Z work as they would without a lock. The supervisor then leaves
// it, so that nothing sent to that group reaches it. At a terminal, a job with a
// namespace has a group of its own instead: see keyboard_linux.go.
package job

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// supervisorCommand is the first argument with which Run starts this program again.
const supervisorCommand = "supervise-job"

// ErrOutOfTime means that the job was killed because its lease was about to end.
var ErrOutOfTime = errors.New("it was about to run out")

// ErrNotStarted means that the lease was lost before the job could start, so nothing ran.
var ErrNotStarted = errors.New("it ended before the command could start")

// ErrMayHaveOutlasted means that the job ended by itself, but so late that its lease may have been lost by then. Its status is good if the lease still holds.
var ErrMayHaveOutlasted = errors.New("the command ended by itself, but perhaps only after that")

const (
	// Finding and killing processes takes time, so the job is killed early: by
	// this much, or by a tenth of the lease if that is less.
	maxKillLead = 250 * time.Millisecond
	// minOrderGap keeps the holder from spinning as the lease runs out.
	minOrderGap = 5 * time.Millisecond
	// spareThreads is more than a holder or a supervisor ever has running or blocked at once.
	spareThreads = 12
)

// A Lease is the time for which a job may run.
type Lease interface {
	// Expiry may move later, but never earlier.
	Expiry() time.Time
	// Context ends if the lease is lost.
	Context() context.Context
}

// A Command is a program to run with this process's open files.
type Command struct {
	Path string
	Args []string // with the program's name first
	Env  []string
	// InNamespace gives the job process ids of its own, so that the kernel can kill all of it.
	InNamespace bool
}

// The holder sends its supervisor one Command and then orders. The supervisor sends one report, after any that have a Signal.
type (
	order struct {
		// KillAt is a reading of the machine's clock. It is not a duration, which
		// would grow by however long either process was stopped.
		KillAt time.Duration
		// Grace is how long after that the kernel kills a job that has a namespace. It is still before the expiry.
		Grace time.Duration
		// DoubtAt is half a lease before the expiry. A holder that runs has renewed by then, or heard that its lease was ended.
		DoubtAt   time.Duration
		Terminate bool // the job is to be sent SIGTERM, once
	}
	// Invariant (exclusion): the last report is sent only when no process of the job is left.
	report struct {
		Status      syscall.WaitStatus
		Late        bool // the command was found to have ended only after DoubtAt
		OutOfTime   bool
		NotStarted  bool // the lease was lost first
		CannotStart string
		// Signal, unless it is 0, has been sent to the job's own Group, and the job may be going on.
		Signal syscall.Signal
		Group  int
	}
)

// Run runs a command, and returns how it ended once all its descendants are gone
// too. If ctx ends they are sent SIGTERM, and may go on while the lease lasts.
// With no error, the command ended before its holder could have heard that the lease was lost. It may have run out since.
// The caller must start no other process meanwhile.
func Run(ctx context.Context, lease Lease, command Command) (syscall.WaitStatus, error) {
	if err := adoptOrphans(); err != nil {
		return 0, err
	}
	// A shell that replaces itself with this program leaves it its children, as
	// in `tollgate lock ... 2> >(tee log)`. They are no part of the job.
	inherited, err := descendants()
	if err != nil {
		return 0, err
	}
	if command.InNamespace && hasKeyboard() {
		defer takeKeyboardBack()
	}
	reserveThreads()
	// It has another name, so that killing every tollgate by name spares it.
	supervisor, socket, err := startAgain("lock-supervisor", nil)
	if err != nil {
		return 0, fmt.Errorf("start the command's supervisor: %w", err)
	}
	defer socket.Close()

	reported, stopOrders := context.WithCancel(lease.Context())
	defer stopOrders()
	go sendOrders(reported, ctx, socket, supervisor.Process, lease, command)
	r, unreported := awaitReport(socket)
	stopOrders()
	ended := supervisor.Wait()

	switch {
	case unreported != nil:
		overdue := time.Until(lease.Expiry()) < maxKillLead // so its timer may have ended it
		killDescendants(inherited)
		if overdue {
			return 0, ErrOutOfTime
		}
		return 0, fmt.Errorf("the command's supervisor ended (%w), so the command was stopped", ended)
	case r.CannotStart != "":
		return 0, errors.New(r.CannotStart)
	case r.NotStarted:
		return 0, ErrNotStarted
	case r.OutOfTime:
		return 0, ErrOutOfTime
	// The supervisor knows only of the expiry, so its word is no good for a lease that was lost ahead of that.
	case r.Late || lease.Context().Err() != nil && time.Now().Before(lease.Expiry()):
		return r.Status, ErrMayHaveOutlasted
	}
	return r.Status, nil
}

func awaitReport(socket *os.File) (report, error) {
	reports := gob.NewDecoder(socket)
	for {
		var r report
		if err := reports.Decode(&r); err != nil || r.Signal == 0 {
			return r, err
		}
		repeatSignal(r.Signal, r.Group)
	}
}

// reserveThreads makes now every thread that this process may come to need. A job can reach the limit
// on processes, which counts threads too, and the runtime dies if it cannot make one. It never ends an idle one.
func reserveThreads() {
	runtime.GOMAXPROCS(2)
	var holding, done sync.WaitGroup
	holding.Add(spareThreads)
	for range spareThreads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			holding.Done()
			holding.Wait()
		})
	}
	done.Wait()
}

// startAgain starts this program under a name, to call beHelper, and returns a socket to it.
func startAgain(name string, attributes *syscall.SysProcAttr) (*exec.Cmd, *os.File, error) {
	program, err := thisProgram()
	if err != nil {
		return nil, nil, err
	}
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	// The child inherits its end under the number that it has here.
	// ExtraFiles would put it at 3, over a file that may be meant for the command.
	defer func() { _ = syscall.Close(ends[1]) }() // only a socket
	syscall.CloseOnExec(ends[0])
	socket := os.NewFile(uintptr(ends[0]), name)
	child := &exec.Cmd{
		Path:  program,
		Args:  []string{name, supervisorCommand, strconv.Itoa(ends[1])},
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
		SysProcAttr: attributes,
	}
	if err := child.Start(); err != nil {
		socket.Close()
		return nil, nil, err
	}
	return child, socket, nil
}

func noNamespace(why error) error {
	return fmt.Errorf("the command cannot have a namespace of processes (%w), so it could outlive its lease if this program were killed: "+
		"allow namespaces, or give --no-namespace and pass the token with every write", why)
}

// sendOrders keeps the supervisor up to date until `until` ends, and then has it kill the job.
func sendOrders(until, interrupt context.Context, socket *os.File, supervisor *os.Process, lease Lease, command Command) {
	// A write fails only if the supervisor has gone, which Run sees for itself.
	encoder := gob.NewEncoder(socket)
	send := func(message any) {
		_ = supervisor.Signal(syscall.SIGCONT) // in case someone has stopped it
		_ = encoder.Encode(message)
	}
	send(command)
	var lead, longest time.Duration
	interrupted := interrupt.Done()
	for until.Err() == nil {
		// The clock is read first, so that a pause between the two readings makes the time earlier.
		now := machineClock()
		left := time.Until(lease.Expiry())
		lead = max(lead, min(maxKillLead, left/10)) // a grant that came late had little left until it was renewed
		longest = max(longest, left)
		doubtAt := now + left - longest/2
		left -= lead
		send(order{KillAt: now + left, Grace: lead / 2, DoubtAt: doubtAt, Terminate: interrupt.Err() != nil})
		select {
		case <-time.After(max(left/8, minOrderGap)):
		case <-interrupted:
			interrupted = nil
		case <-until.Done():
		}
	}
	send(order{KillAt: 0})
}

// machineClock is monotonic, and the same in every process.
func machineClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}
