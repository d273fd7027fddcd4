package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/ops/job"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const resourceHelp = `A resource is a name of the caller's member, MEMBER/NAME for another's, or account:NUMBER.`

func lockCommand() *cobra.Command {
	var (
		options     client.LeaseOptions
		wait        time.Duration
		noNamespace bool
	)
	cmd := connected(&cobra.Command{
		Use:   "lock RESOURCE -- COMMAND [ARG...]",
		Short: "Run a command under a lock, or in a slot of a pool",
		Long: `Wait for a lease, run a command while renewing it, and release it.
` + resourceHelp + `

The command finds TOLLGATE_TOKEN, TOLLGATE_SLOT and TOLLGATE_RESOURCE in its environment,
and any tollgate commands in it act as the same terminal. Its exit code is passed on.
If the cluster does not confirm, before the lease runs out, that it lasted, the exit code is 4.
A lock inside it on the same resource is refused, since it would wait for itself.

Nothing that the command starts outlives the lease. It is all killed when the command ends,
when the lease is lost (the exit code is then 5), and when this program is killed or stays
suspended. SIGINT, SIGTERM, SIGHUP and SIGQUIT send it SIGTERM, and the lease is kept until it ends.
A frozen machine can kill nothing, so pass the token with every write that matters.

The command has process ids of its own, so that the kernel can kill all of it. It cannot see or
signal other processes and, unless you are root, sudo fails in it. --no-namespace lifts that.`,
		Example: `  tollgate lock end-of-day -- ./settle.sh
  tollgate lock --try settings -- tollgate put settings "fee=5"
  tollgate lock account:7 -- sh -c 'tollgate pay --from 7 --to 8 --amount 1.00 --currency EUR \
      --fence $TOLLGATE_RESOURCE=$TOLLGATE_TOKEN'`,
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
				return errors.New("write: tollgate lock RESOURCE -- COMMAND [ARG...]")
			}
			return nil
		},
	}, func(r *run) error {
		resource, err := client.ParseResource(r.args[0])
		if err != nil {
			return err
		}
		path, err := exec.LookPath(r.args[1])
		if err != nil {
			return err
		}
		if options.TTL == 0 {
			return errors.New("--ttl must be positive: leave it out for the default")
		}
		if r.cmd.Flags().Changed("wait") && wait == 0 {
			options.Try = true
		}
		if err := r.refuseNesting(resource); err != nil {
			return err
		}
		return r.lock(resource, options, wait, job.Command{Path: path, Args: r.args[1:], InNamespace: !noNamespace})
	})
	cmd.Flags().DurationVar(&options.TTL, "ttl", 10*time.Second, "how long the lease outlasts a holder that dies")
	cmd.Flags().BoolVar(&options.Try, "try", false, "fail if the resource is taken")
	cmd.Flags().DurationVar(&wait, "wait", 0, "the longest to wait in the queue; 0s is --try (default: for ever)")
	cmd.Flags().BoolVar(&noNamespace, "no-namespace", os.Getenv("TOLLGATE_NO_NAMESPACE") == "1",
		"run the command among the machine's processes, where it may outlive this program (or set TOLLGATE_NO_NAMESPACE=1)")
	cmd.MarkFlagsMutuallyExclusive("try", "wait")
	return cmd
}

// maxGrants is how many leases may run out before the command has started. Then the --ttl is too short for this machine.
const maxGrants = 3

// lock runs the command under a lease. If a stall uses a lease up before the command has started, it asks for another.
func (r *run) lock(resource client.Resource, options client.LeaseOptions, wait time.Duration, command job.Command) error {
	// The command's context already ends at SIGINT and SIGTERM.
	interrupts := []os.Signal{syscall.SIGQUIT}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		interrupts = append(interrupts, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(r.cmd.Context(), interrupts...)
	defer stop()
	waiting := ctx
	if wait > 0 {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeoutCause(ctx, wait, fmt.Errorf("waited %v", wait))
		defer cancel()
	}
	for grants := 1; ; grants++ {
		lease, err := r.acquire(waiting, resource, options)
		if err != nil {
			return err
		}
		err = r.runUnder(ctx, lease, command)
		r.release(lease)
		if err != job.ErrNotStarted {
			return err
		}
		lost := fmt.Errorf("%s: %w: %w", resource, client.ErrLeaseLost, err)
		if grants == maxGrants || waiting.Err() != nil {
			return r.leaseLost(lost)
		}
		r.note("%v; asking again", lost)
	}
}

// acquire allows --timeout for getting into the queue, and then waits until ctx ends.
func (r *run) acquire(ctx context.Context, resource client.Resource, options client.LeaseOptions) (*client.Lease, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queueing, done := r.step()
	defer done()
	stopTimeout := context.AfterFunc(queueing, func() { cancel(context.Cause(queueing)) })
	options.Queued = func(position int) {
		if first := stopTimeout(); first {
			r.note("waiting for %s, at place %d in its queue", resource, position)
		}
	}
	lease, err := r.Acquire(ctx, resource, options)
	if e, ok := errors.AsType[*client.Error](err); ok {
		e.Unknown = false // the ticket is withdrawn or runs out, and the command certainly did not run
	}
	return lease, err
}

func (r *run) release(lease *client.Lease) {
	lost := lease.Err() != nil
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second) // even after an interrupt
	defer cancel()
	if err := lease.Release(ctx); err != nil && !lost {
		r.note("could not release %s, so it will run out: %v", lease.Resource, err)
	}
}

func (r *run) runUnder(ctx context.Context, lease *client.Lease, command job.Command) error {
	if r.json {
		if err := r.write(object{"resource": lease.Resource, "token": lease.Token, "slot": lease.Slot}, nil); err != nil {
			return err
		}
	}
	credentials, err := filepath.Abs(r.chosen.Credentials)
	if err != nil {
		return err
	}
	// Environ drops the values of an enclosing lock, which these replace.
	child := exec.Cmd{Env: append(os.Environ(),
		fmt.Sprint("TOLLGATE_TOKEN=", lease.Token),
		fmt.Sprint("TOLLGATE_SLOT=", lease.Slot),
		fmt.Sprint("TOLLGATE_RESOURCE=", lease.Resource),
		enclosingVariable+"="+os.Getenv(enclosingVariable)+r.leaseEntry(lease.Resource, r.Self(), lease.Token),
		"TOLLGATE_SERVERS="+strings.Join(r.chosen.Servers, ","),
		"TOLLGATE_CREDENTIALS="+credentials)}
	command.Env = child.Environ()
	status, err := job.Run(ctx, lease, command)
	if err == job.ErrNotStarted {
		return err
	}

	lost := lease.Err()
	if errors.Is(err, job.ErrMayHaveOutlasted) || err == nil && time.Now().Before(lease.Expiry()) {
		lost = r.confirm(ctx, lease, err == nil)
		switch {
		case errors.Is(lost, errUnconfirmed):
			return r.leaseInDoubt(lost, status)
		case lost == nil:
			err = nil
		default:
			err = job.ErrMayHaveOutlasted
		}
	}
	if lost == nil && errors.Is(err, job.ErrOutOfTime) {
		lost = fmt.Errorf("%s: %w: %w", lease.Resource, client.ErrLeaseLost, err)
	}
	switch {
	case errors.Is(err, job.ErrMayHaveOutlasted):
		return r.leaseLost(fmt.Errorf("%w; %w", lost, err))
	case err != nil && lost != nil:
		return r.leaseLost(fmt.Errorf("%w; the command was stopped", lost))
	case err != nil:
		return err
	case status.Signaled():
		return exit{128 + int(status.Signal()), fmt.Errorf("%s: %s", r.args[1], ending(status))}
	case status.ExitStatus() != 0:
		return exit{status.ExitStatus(), fmt.Errorf("%s: %s", r.args[1], ending(status))}
	}
	return nil
}

func ending(status syscall.WaitStatus) string {
	if status.Signaled() {
		return fmt.Sprintf("signal: %v", status.Signal())
	}
	return fmt.Sprintf("exit status %d", status.ExitStatus())
}

// errUnconfirmed is the third answer, besides that a lease has lasted and that it has not.
var errUnconfirmed = errors.New("the cluster has not said whether the lease lasted")

// leastAsking is for how long confirm goes on however little is left of the lease, and after an interrupt.
const leastAsking = 2 * time.Second

// confirm is whyLost for a command that has just ended. It asks for as long as the lease has left.
// If the command is known to have ended in time, a lease that is found to have run out since tells nothing.
func (r *run) confirm(ctx context.Context, lease *client.Lease, inTime bool) error {
	asking, cancel := context.WithTimeout(context.Background(), max(time.Until(lease.Expiry()), leastAsking))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(leastAsking, cancel) })()
	lost := r.whyLost(asking, lease)
	if inTime && errors.Is(lost, client.ErrLeaseLost) && !time.Now().Before(lease.Expiry()) {
		return fmt.Errorf("%s: %w: it ran out meanwhile", lease.Resource, errUnconfirmed)
	}
	return lost
}

// whyLost returns why a lease is lost, nil, or errUnconfirmed. It asks the cluster, since a holder hears only at its next renewal that an operator has ended it.
func (r *run) whyLost(ctx context.Context, lease *client.Lease) error {
	if lost := lease.Err(); lost != nil {
		return lost
	}
	_, err := r.CheckToken(ctx, lease.Fence())
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.StaleToken):
		return fmt.Errorf("%s: %w: it has ended", lease.Resource, client.ErrLeaseLost)
	case errors.Is(err, client.NotPermitted), errors.Is(err, client.Revoked):
		// It may no longer ask. A release needs no right to the resource, and says whether there was still a lease to end.
		release := &pb.ReleaseRequest{Resource: lease.Resource.Proto(), Token: lease.Token}
		if answer, failed := r.Do(ctx, &pb.Request{Body: &pb.Request_Release{Release: release}}); failed == nil && answer.GetReleased().GetEnded() {
			return nil
		}
		return fmt.Errorf("%s: %w: the right to it has been taken away", lease.Resource, client.ErrLeaseLost)
	}
	return cmp.Or(lease.Err(), fmt.Errorf("%s: %w: %v", lease.Resource, errUnconfirmed, err))
}

// leaseInDoubt keeps a script from believing that the command ran alone.
func (r *run) leaseInDoubt(why error, status syscall.WaitStatus) error {
	err := fmt.Errorf("%w\nThe command ended by itself (%s), but if an operator had ended the lease, another may have run beside it", why, ending(status))
	if r.json {
		fmt.Fprintln(r.cmd.OutOrStdout()) // the command may have left a line unfinished
	}
	r.printError(&client.Error{Code: client.Unavailable, Message: err.Error(), Unknown: true})
	return exit{exitUnknown, err}
}

// leaseLost tells a script that asked for JSON, which could not otherwise tell this from a command that exits with 5.
func (r *run) leaseLost(err error) error {
	if r.json && !errors.Is(err, job.ErrNotStarted) {
		fmt.Fprintln(r.cmd.OutOrStdout()) // the command may have been killed in the middle of a line
	}
	r.printError(&client.Error{Code: client.StaleToken, Message: err.Error(), Unknown: true}) // the command may have had its effect
	return exit{exitLost, err}
}
