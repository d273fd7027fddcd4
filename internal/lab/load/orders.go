package load

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// A host and whoever runs it talk in lines:
//
//	< ready 2/16 FINGERPRINT    every terminal is connected
//	> start TIME                the warm-up ends at TIME
//	> stall 3.7 4.1             a lie, "honest", "crash" or "reconnect"; then terminals, or "all"
//	> stop 12s                  send nothing that is due from then on
//	< finished                  its own operations are done; it still votes
//	> clock                     at any point; the answer is the time there
//	> exit
const (
	Finished       = "finished"
	ExitOrder      = "exit"
	ClockOrder     = "clock"
	CrashOrder     = "crash"
	ReconnectOrder = "reconnect"
)

// StartOrder returns the order to run, with the warm-up ending at origin.
func StartOrder(origin time.Time) string { return "start " + origin.UTC().Format(time.RFC3339Nano) }

// StopOrder returns the order to end the schedule early, counting from the end of the warm-up.
func StopOrder(end time.Duration) string { return "stop " + end.String() }

// ParseReady reads a host's first line, and checks that it has the same workload.
func ParseReady(line string, w *workload.Workload) (part Part, err error) {
	var which, theirs string
	if _, err := fmt.Sscanf(line, "ready %s %s", &which, &theirs); err != nil {
		return part, fmt.Errorf("said %.80q, which no part says first", line)
	}
	if theirs != fingerprint(w) {
		return part, errors.New("it has another workload: give every part and the collector the same file and flags")
	}
	err = part.Set(which)
	return part, err
}

func fingerprint(w *workload.Workload) string {
	text, _ := w.Text() // a valid workload always has a text
	return fmt.Sprintf("%.8x", sha256.Sum256(text))
}

// Converse runs the host under orders. If wait is set, it starts and ends when
// told to. Otherwise it starts at once, and ends with its schedule. An order
// that it cannot follow is explained on complaints.
func (h *Host) Converse(ctx context.Context, orders io.Reader, reports, complaints io.Writer, wait bool) error {
	fmt.Fprintln(reports, "ready", h.part, fingerprint(h.plan.Workload))
	lines := make(chan string)
	go func() {
		defer close(lines)
		for in := bufio.NewScanner(orders); in.Scan(); {
			select {
			case lines <- strings.TrimSpace(in.Text()):
			case <-h.life.Done():
				return
			}
		}
	}()
	if !wait {
		h.Start(time.Now().Add(h.plan.Warmup))
	}
	for lines, finished := lines, h.Finished(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-finished:
			finished = nil
			if _, err := fmt.Fprintln(reports, Finished); err != nil || !wait {
				return err
			}
		case line, open := <-lines:
			switch {
			case line == ExitOrder:
				return nil
			case line == ClockOrder:
				fmt.Fprintln(reports, time.Now().UTC().Format(time.RFC3339Nano))
			case !open && wait:
				return errors.New("whoever gave the orders has gone")
			case !open:
				lines = nil
			default:
				if err := h.obey(line); err != nil {
					fmt.Fprintf(complaints, "%s: %v\n", line, err)
				}
			}
		}
	}
}

func (h *Host) obey(line string) error {
	verb, rest, _ := strings.Cut(line, " ")
	if started := !h.origin.IsZero(); started == (verb == "start") {
		return errors.New("start comes first, and once")
	}
	var act func(workload.Party)
	switch verb {
	case "start":
		origin, err := time.Parse(time.RFC3339Nano, rest)
		if err == nil {
			h.Start(origin)
		}
		return err
	case "stop":
		end, err := time.ParseDuration(rest)
		if err == nil {
			h.Stop(end)
		}
		return err
	case CrashOrder:
		act = h.Crash
	case ReconnectOrder:
		act = h.Reconnect
	default:
		var lie workload.Lie
		if err := lie.UnmarshalText([]byte(verb)); err != nil {
			return fmt.Errorf("%w; or %s, %s or %s", err, CrashOrder, ReconnectOrder, ExitOrder)
		}
		act = func(p workload.Party) { h.Tell(p, lie) }
	}
	parties, err := h.named(rest)
	for _, party := range parties {
		act(party)
	}
	return err
}

// named returns the parties that an order names.
func (h *Host) named(names string) (parties []workload.Party, err error) {
	if names == "all" {
		for _, t := range h.terminals {
			parties = append(parties, t.party)
		}
		return parties, nil
	}
	for name := range strings.SplitSeq(names, " ") {
		var member domain.MemberID
		var number uint32
		_, err := fmt.Sscanf(name, "%d.%d", &member, &number)
		party, exists := h.plan.Size.Party(domain.Terminal(member, number))
		if err != nil || !exists || h.terminal(party) == nil {
			return nil, fmt.Errorf("%q is not a terminal of this process: name one such as %s, or all", name, h.terminals[0].id)
		}
		parties = append(parties, party)
	}
	return parties, nil
}
