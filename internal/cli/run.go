package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

// A run is one use of a command that calls a cluster.
type run struct {
	*printer
	cmd  *cobra.Command
	args []string
	// ctx ends at --timeout. Commands that go on for long use cmd.Context() and step.
	ctx     context.Context
	timeout time.Duration
	chosen  Context
	config  client.Config
	*client.Client
}

// configured gives a command the flags that choose a cluster, and runs it with them read.
func configured(cmd *cobra.Command, do func(*run) error) *cobra.Command {
	var t target
	t.addFlags(cmd)
	p := addPrinter(cmd)
	timeout := cmd.Flags().Duration("timeout", 20*time.Second, "how long to keep trying")
	if cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		defer func() { p.printError(err) }()
		r := &run{printer: p, cmd: cmd, args: args, timeout: *timeout}
		if r.chosen, err = t.choose(); err != nil {
			return err
		}
		if r.config, err = r.chosen.clientConfig(); err != nil {
			return err
		}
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

// connected is configured for a command that needs a client from the start.
func connected(cmd *cobra.Command, do func(*run) error) *cobra.Command {
	return configured(cmd, func(r *run) error {
		if err := r.connect(r.ctx); err != nil {
			return err
		}
		return do(r)
	})
}

func (r *run) connect(ctx context.Context) (err error) {
	r.Client, err = client.Dial(ctx, r.config)
	return err
}

// step returns a context with a fresh --timeout.
func (r *run) step() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(r.cmd.Context(), r.timeout, fmt.Errorf("gave up after %v", r.timeout))
}

// note tells a person something on the error stream, which scripts do not parse.
func (r *run) note(format string, args ...any) {
	fmt.Fprintf(r.cmd.ErrOrStderr(), format+"\n", args...)
}

// A printer writes results, for people or as one JSON object a line.
type printer struct {
	cmd  *cobra.Command
	json bool
	mu   sync.Mutex
}

func addPrinter(cmd *cobra.Command) *printer {
	p := &printer{cmd: cmd}
	cmd.Flags().BoolVar(&p.json, "json", false, "print JSON")
	return p
}

// print writes value as JSON, or else calls text, whose tabs become columns.
func (p *printer) print(value any, text func(io.Writer)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.json {
		return json.NewEncoder(p.cmd.OutOrStdout()).Encode(value)
	}
	w := tabwriter.NewWriter(p.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	text(w)
	return w.Flush()
}

// say is print for a result of one line.
func (p *printer) say(value any, format string, args ...any) error {
	return p.print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// printError gives a script that asked for JSON an error that it can parse.
func (p *printer) printError(err error) {
	if _, reported := errors.AsType[exit](err); err == nil || reported || !p.json {
		return
	}
	problem := client.Error{Code: client.Malformed, Message: err.Error()}
	if e, ok := errors.AsType[*client.Error](err); ok {
		problem = *e
	}
	p.print(object{"error": problem}, nil)
}

type object = map[string]any

func parseNumber[N uint32 | uint64](what, s string) (N, error) {
	n, err := strconv.ParseUint(s, 10, 64)
	if err != nil || uint64(N(n)) != n {
		return 0, fmt.Errorf("%q is not %s", s, what)
	}
	return N(n), nil
}

func parseAll[T any](texts []string, parse func(string) (T, error)) ([]T, error) {
	var all []T
	for _, text := range texts {
		v, err := parse(text)
		if err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	return all, nil
}

func parseAccount(s string) (uint64, error) { return parseNumber[uint64]("an account's number", s) }
func parseMember(s string) (uint32, error)  { return parseNumber[uint32]("a member's number", s) }
func parseToken(s string) (uint64, error)   { return parseNumber[uint64]("a token", s) }

func list[T any](items []T) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = fmt.Sprint(item)
	}
	return strings.Join(texts, ", ")
}

func clock(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
