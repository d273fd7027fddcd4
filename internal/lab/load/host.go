// Package load simulates terminals and gateways. A Host runs one part of a
// workload's plan. Each of its terminals has its own certificate and connection,
// and can be told to lie.
package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// spareFiles are for the records, and for liars' second connections.
const spareFiles = 100

// A Part is one of Count processes that share a workload, numbered from 1. The
// parties are dealt to the parts in turn. It is written "2/16".
type Part struct{ Index, Count int }

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Index, p.Count) }

// Set reads what String writes.
func (p *Part) Set(s string) error {
	if _, err := fmt.Sscanf(s, "%d/%d", &p.Index, &p.Count); err != nil || p.Index < 1 || p.Index > p.Count {
		return fmt.Errorf("%q is not a part: write the second of 16 as 2/16", s)
	}
	return nil
}

// Type names a Part in a command's help.
func (p *Part) Type() string { return "I/N" }

// has reports whether the nth of something that is dealt out falls to this part.
func (p Part) has(n int) bool { return n%p.Count == p.Index-1 }

// Options say which terminals to host.
type Options struct {
	Workload *workload.Workload
	Target   *Target
	Part     Part
	// Records is the folder for the history and the records.
	Records string
	// Followers keeps terminals off the servers that lead now. On 48 machines that gained about 2 ms of the p50. It is off so that a
	// run uses every door unless it is told otherwise. Turn it on to measure listening Go clients,
	// which move off a leader when they first connect. journal/wake-ups.md has the runs.
	Followers bool
}

// A Host is the terminals of one process.
type Host struct {
	plan      *workload.Plan
	part      Part
	doors     []string
	terminals []*terminal
	history   *recording.Writer
	records   *Recorder
	agenda    *loadclient.Agenda

	life context.Context // ends at Close
	end  context.CancelFunc

	origin   time.Time    // the end of the warm-up; set before anything runs
	stopAt   atomic.Int64 // the end of the schedule, from origin
	finished chan struct{}

	mu      sync.Mutex // keeps spawn from adding to working once Close waits for it
	working sync.WaitGroup
	open    atomic.Int64 // scheduled operations under way, at most maxOpen
}

// Connect issues a certificate to each of the part's terminals, connects it, and
// declares the pools. The caller must Close the host.
func Connect(ctx context.Context, options Options) (_ *Host, err error) {
	h := &Host{plan: workload.NewPlan(options.Workload), part: options.Part, doors: options.Target.Config.ForTerminals(), finished: make(chan struct{})}
	if h.part.Count > h.plan.Size.Parties() {
		return nil, fmt.Errorf("%d parts are too many for %d terminals and gateways", h.part.Count, h.plan.Size.Parties())
	}
	if need := h.plan.Connections() / h.part.Count; need > netpoll.MaxFiles()-spareFiles {
		return nil, fmt.Errorf("this part needs %d connections, and may open %d files: use more parts, or raise ulimit -n", need, netpoll.MaxFiles())
	}
	if options.Followers {
		h.doors, err = options.Target.followers(ctx)
		if err != nil {
			return nil, err
		}
	}
	h.history, err = recording.Create(options.Records, "part")
	if err != nil {
		return nil, err
	}
	h.records, err = NewRecorder(options.Records)
	if err != nil {
		return nil, errors.Join(err, h.history.Close())
	}
	h.agenda, err = loadclient.NewAgenda()
	if err != nil {
		return nil, errors.Join(err, h.history.Close(), h.records.Close())
	}
	h.stopAt.Store(int64(h.plan.Duration))
	h.life, h.end = context.WithCancel(context.Background())
	for party := h.part.Index - 1; party < h.plan.Size.Parties(); party += h.part.Count {
		h.terminals = append(h.terminals, newTerminal(h, workload.Party(party)))
	}
	if err := h.connect(ctx, options.Target); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Host) connect(ctx context.Context, target *Target) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16) // enough to keep this process busy, and too few to swamp a server
	for _, t := range h.terminals {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			if err := t.enrol(ctx, target.Authority); err != nil {
				return fmt.Errorf("terminal %s: %w", t.id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// terminal returns a party's terminal, or nil if it is another part's.
func (h *Host) terminal(party workload.Party) *terminal {
	if !h.part.has(int(party)) {
		return nil
	}
	return h.terminals[int(party)/h.part.Count]
}

func (h *Host) now() time.Duration { return time.Since(h.origin) }

// spawn runs work on a goroutine of its own, unless the host is closed.
func (h *Host) spawn(work func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.life.Err() == nil {
		h.working.Go(work)
	}
}

// sleep returns early if the host closes.
func (h *Host) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-h.life.Done():
	}
}

// Tell makes a party tell a lie from now on, or be honest. If it crashed, it comes back.
func (h *Host) Tell(party workload.Party, lie workload.Lie) { h.terminal(party).tell(lie) }

// Crash drops a party's connection. It stays away until Tell.
func (h *Host) Crash(party workload.Party) { h.terminal(party).crash() }

// Reconnect makes a party drop its connection. It dials again and carries on.
func (h *Host) Reconnect(party workload.Party) {
	if l := h.terminal(party).line.Load(); l != nil {
		l.Drop()
	}
}

// Close gives up on every open operation, disconnects, and closes the files.
func (h *Host) Close() error {
	h.mu.Lock()
	h.end()
	h.mu.Unlock()
	for _, t := range h.terminals {
		t.hangUp()
	}
	h.working.Wait()
	h.agenda.Close()
	return errors.Join(h.history.Close(), h.records.Close())
}
