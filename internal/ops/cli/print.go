package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/exactjson"
)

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

// print writes a command's result.
func (p *printer) print(value any, text func(io.Writer)) error {
	return unprinted(p.write(value, text))
}

// write writes value as JSON, or else calls text, whose tabs become columns.
func (p *printer) write(value any, text func(io.Writer)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.json {
		return exactjson.Encode(p.cmd.OutOrStdout(), value)
	}
	out := bufio.NewWriter(p.cmd.OutOrStdout())
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	text(w)
	return cmp.Or(w.Flush(), out.Flush())
}

// unprinted gives a failure to print the exit code for "unknown". The call may have had its effect,
// so a script must not take it for a refusal, and pay again.
func unprinted(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.EPIPE):
		return ErrReaderGone
	}
	return exit{exitUnknown, fmt.Errorf("the result could not be printed, but what was done stands: %w", err)}
}

// ErrReaderGone is a failure to print that needs no message, since a reader such as head leaves on purpose.
var ErrReaderGone error = exit{exitUnknown, errors.New("the reader of the result has gone")}

// say is print for a result of one line.
func (p *printer) say(value any, format string, args ...any) error {
	return p.print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// printError gives a script that asked for JSON an error that it can parse.
func (p *printer) printError(err error) {
	PastMistakes(p.cmd)
	if _, reported := errors.AsType[exit](err); err == nil || reported || !p.json {
		return
	}
	problem := client.Error{Code: client.Malformed, Message: err.Error()}
	if e, ok := errors.AsType[*client.Error](err); ok {
		problem = *e
	}
	_ = p.print(object{"error": problem}, nil) // the exit code still says that it failed
}

// errorPrinted is the annotation of a command that has dealt with its own error.
const errorPrinted = "error-printed"

// PastMistakes notes that a command has accepted its flags and arguments, so that PrintMistake does not call a later failure malformed.
func PastMistakes(cmd *cobra.Command) {
	if cmd.Annotations == nil {
		cmd.Annotations = map[string]string{}
	}
	cmd.Annotations[errorPrinted] = "yes"
}

// PrintMistake is printError for a command that never ran, because of its flags or
// arguments. It looks for --json itself, since parsing may have stopped before that.
func PrintMistake(cmd *cobra.Command, args []string, err error) {
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	if cmd.Flags().Lookup("json") != nil && cmd.Annotations[errorPrinted] == "" {
		p := printer{cmd: cmd, json: slices.Contains(args, "--json") || slices.Contains(args, "--json=true")}
		p.printError(err)
	}
}

type object = map[string]any

// printRows prints a table, or one JSON object for each row.
func printRows[T any](r *run, rows []T, heading string, format func(T) string) error {
	if r.json {
		for _, row := range rows {
			if err := r.print(row, nil); err != nil {
				return err
			}
		}
		return nil
	}
	return r.print(nil, func(w io.Writer) {
		fmt.Fprintln(w, heading)
		for _, row := range rows {
			fmt.Fprintln(w, format(row))
		}
	})
}

// orEmpty makes JSON show an empty list, and not null.
func orEmpty[T any](items []T) []T { return append([]T{}, items...) }

func list[T any](items []T) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = fmt.Sprint(item)
	}
	return strings.Join(texts, ", ")
}

func timestamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
