package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A run is one use of a command that calls a cluster.
type run struct {
	*printer
	cmd  *cobra.Command
	args []string
	// ctx ends at --timeout. Commands that go on for long use cmd.Context() and step.
	ctx     context.Context
	timeout time.Duration
	target  target
	chosen  Context
	config  client.Config
	*client.Client
}

// configured gives a command the flags that choose a cluster, and runs it with them read.
func configured(cmd *cobra.Command, do func(*run) error) *cobra.Command {
	return targeted(cmd, func(r *run) error {
		if err := r.configure(); err != nil {
			return err
		}
		return do(r)
	})
}

// targeted is like configured, for a command that may need no cluster. It calls configure itself if it does.
func targeted(cmd *cobra.Command, do func(*run) error) *cobra.Command {
	var t target
	t.addFlags(cmd)
	p := addPrinter(cmd)
	timeout := cmd.Flags().Duration("timeout", 20*time.Second, "how long to keep trying")
	if cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		defer func() { p.printError(err) }()
		r := &run{printer: p, cmd: cmd, args: args, timeout: *timeout, target: t}
		var cancel context.CancelFunc
		r.ctx, cancel = r.step()
		defer cancel()
		defer func() {
			if r.Client != nil {
				r.Close()
			}
		}()
		return do(r)
	}
	return cmd
}

// connected is like configured, and also dials the cluster before the command runs.
func connected(cmd *cobra.Command, do func(*run) error) *cobra.Command {
	return configured(cmd, func(r *run) error {
		if err := r.connect(r.ctx); err != nil {
			return err
		}
		return do(r)
	})
}

// answering is like connected, for a command whose exit code of 1 is an answer, such as "it had committed".
// An outage leaves that answer unknown, even if every attempt was refused.
func answering(cmd *cobra.Command, do func(*run) error) *cobra.Command {
	return configured(cmd, func(r *run) error {
		err := r.connect(r.ctx)
		if err == nil {
			err = do(r)
		}
		if e, ok := errors.AsType[*client.Error](err); ok && clientcore.Passing(pb.Code(e.Code)) {
			unknown := *e
			unknown.Unknown = true
			return &unknown
		}
		return err
	})
}

func (r *run) configure() (err error) {
	r.chosen, err = r.target.choose()
	if err != nil {
		return err
	}
	r.config, err = r.chosen.clientConfig()
	return err
}

func (r *run) connect(ctx context.Context) (err error) {
	r.Client, err = client.Dial(ctx, r.config)
	return err
}

// lookUp looks a server's name up ahead of a call, so that slow DNS does not use up the time that the server has to answer.
func (r *run) lookUp(address string) {
	ctx, cancel := context.WithTimeout(r.ctx, r.timeout/3)
	defer cancel()
	_, _ = tcp.LookUp(ctx, address) // if it fails, the call says so
}

func (r *run) openServer(address string) (*client.Server, error) {
	r.lookUp(address)
	return client.OpenServer(address, r.config)
}

// step returns a context with a fresh --timeout.
func (r *run) step() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(r.cmd.Context(), r.timeout, fmt.Errorf("gave up after %v", r.timeout))
}

// paged returns a context for a read of any length, in which each page has a fresh --timeout.
func (r *run) paged() context.Context { return client.WithPageTimeout(r.cmd.Context(), r.timeout) }

// note tells a person something on the error stream, which scripts do not parse.
func (r *run) note(format string, args ...any) {
	fmt.Fprintf(r.cmd.ErrOrStderr(), format+"\n", args...)
}
