package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

const resourceHelp = `A resource is a name of the caller's member, MEMBER/NAME for another's, or account:NUMBER.`

func lockCommand() *cobra.Command {
	var (
		options client.LeaseOptions
		wait    time.Duration
	)
	cmd := connected(&cobra.Command{
		Use:   "lock RESOURCE -- COMMAND [ARG...]",
		Short: "Run a command under a lock, or in a slot of a pool",
		Long: `Wait for a lease, run a command while renewing it, and release it.
` + resourceHelp + `

The command finds TOLLGATE_TOKEN, TOLLGATE_SLOT and TOLLGATE_RESOURCE in its environment,
and any tollgate commands in it act as the same terminal. Its exit code is passed on.
If the lease is lost, the command is killed at once and the exit code is 5. A frozen
machine can kill nothing, so pass the token with every write that matters.`,
		Example: `  tollgate lock end-of-day -- ./settle.sh
  tollgate lock --try settings -- tollgate put settings "fee=5"
  tollgate lock account:7 -- sh -c 'tollgate pay --from 7 --to 8 --amount 1 --currency EUR \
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
		child := exec.Command(r.args[1], r.args[2:]...)
		if child.Err != nil {
			return child.Err
		}
		lease, err := r.acquire(resource, options, wait)
		if err != nil {
			return err
		}
		defer r.release(lease)
		if r.json {
			r.print(object{"resource": resource, "token": lease.Token, "slot": lease.Slot}, nil)
		}
		return r.runUnder(lease, child)
	})
	cmd.Flags().DurationVar(&options.TTL, "ttl", 10*time.Second, "how long the lease outlasts a holder that dies")
	cmd.Flags().BoolVar(&options.Try, "try", false, "fail if the resource is taken")
	cmd.Flags().DurationVar(&wait, "wait", 0, "the longest to wait in the queue (default: for ever)")
	cmd.MarkFlagsMutuallyExclusive("try", "wait")
	return cmd
}

// acquire allows --timeout for getting into the queue, and --wait for being granted.
func (r *run) acquire(resource client.Resource, options client.LeaseOptions, wait time.Duration) (*client.Lease, error) {
	ctx, cancel := context.WithCancelCause(r.cmd.Context())
	defer cancel(nil)
	stopTimeout := context.AfterFunc(r.ctx, func() { cancel(context.Cause(r.ctx)) })
	if wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, wait, fmt.Errorf("waited %v", wait))
		defer cancel()
	}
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

func (r *run) runUnder(lease *client.Lease, child *exec.Cmd) error {
	credentials, err := filepath.Abs(r.chosen.Credentials)
	if err != nil {
		return err
	}
	child.Stdin, child.Stdout, child.Stderr = r.cmd.InOrStdin(), r.cmd.OutOrStdout(), r.cmd.ErrOrStderr()
	child.Env = append(os.Environ(),
		fmt.Sprint("TOLLGATE_TOKEN=", lease.Token),
		fmt.Sprint("TOLLGATE_SLOT=", lease.Slot),
		fmt.Sprint("TOLLGATE_RESOURCE=", lease.Resource),
		"TOLLGATE_SERVERS="+strings.Join(r.chosen.Servers, ","),
		"TOLLGATE_CREDENTIALS="+credentials)
	// In a group of its own, the command can be killed with all that it started.
	// But only the foreground group may read the keyboard.
	group := !isTerminal(child.Stdin)
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: group}
	dieWithParent(child.SysProcAttr)
	runtime.LockOSThread() // the parent, to the kernel, is this thread
	defer runtime.UnlockOSThread()

	if err := lease.Err(); err != nil {
		return exit{exitLost, err}
	}
	if err := child.Start(); err != nil {
		return err
	}
	signal := func(s syscall.Signal) {
		if group {
			syscall.Kill(-child.Process.Pid, s)
		} else {
			child.Process.Signal(s)
		}
	}
	// After an interrupt the lease is kept until the command has ended.
	defer context.AfterFunc(r.cmd.Context(), func() { signal(syscall.SIGTERM) })()
	defer context.AfterFunc(lease.Context(), func() { signal(syscall.SIGKILL) })()
	err = child.Wait()
	signal(syscall.SIGKILL) // what it left behind must not outlive the lease

	if lost := lease.Err(); lost != nil {
		return exit{exitLost, fmt.Errorf("%w; the command was stopped", lost)}
	}
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		code := failed.ExitCode()
		if status := failed.Sys().(syscall.WaitStatus); status.Signaled() {
			code = 128 + int(status.Signal())
		}
		return exit{code, fmt.Errorf("%s: %w", r.args[1], err)}
	}
	return err
}
