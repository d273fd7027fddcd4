package bench

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/load"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// What one part can carry. A process may be limited to 20,000 open files, and a party with a standby takes two.
const (
	partiesPerPart  = 8_000
	paymentsPerPart = 25_000
)

// A part is the near end of the conversation with one `tollgate terminal`.
type part struct {
	load.Part
	orders  io.WriteCloser
	reports *bufio.Reader
	process *localcluster.Process // nil if it is on another machine
	log     string                // the process's file
}

func partsNeeded(w *workload.Workload) int {
	need := max(float64(w.Size.Parties())/partiesPerPart, w.Payments.Rate.Peak()/paymentsPerPart)
	return min(int(math.Ceil(need)), w.Size.Parties())
}

func (l *Load) connectParts(ctx context.Context) error {
	l.log("connecting %d terminals and %d gateways", l.plan.Size.Terminals, l.plan.Size.Gateways)
	if l.options.Listen != "" {
		return l.acceptParts(ctx)
	}
	return l.spawnParts(ctx)
}

// spawnParts starts the parts on this machine, and waits until all are connected.
func (l *Load) spawnParts(ctx context.Context) error {
	text, err := l.plan.Text()
	if err != nil {
		return err
	}
	file := filepath.Join(l.options.Dir, "workload.yaml")
	if err := os.WriteFile(file, text, 0o644); err != nil {
		return err
	}
	count := cmp.Or(l.options.Parts, partsNeeded(l.plan.Workload))
	for index := 1; index <= count; index++ {
		if err := l.spawn(file, load.Part{Index: index, Count: count}); err != nil {
			return fmt.Errorf("start part %d: %w", index, err)
		}
	}
	return l.eachPart(ctx, func(p *part) error { return p.awaitReady(l.plan.Workload) })
}

func (l *Load) spawn(file string, which load.Part) (err error) {
	binary := l.options.Binary
	if binary == "" {
		binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	name := fmt.Sprint("part-", which.Index)
	cmd := exec.Command(binary, "terminal", file, "--wait", "--cluster", l.options.Cluster, "--records", l.History(),
		"--part", which.String(), fmt.Sprint("--followers=", l.options.Followers))
	cmd.Env = append(os.Environ(), l.options.Env...)
	if l.options.Profiles != "" {
		cmd.Args = append(cmd.Args, "--profile", filepath.Join(l.options.Profiles, name+".pprof"))
	}
	p := &part{Part: which, log: filepath.Join(l.options.Dir, name+".log")}
	log, err := os.Create(p.log)
	if err != nil {
		return err
	}
	defer log.Close()
	p.orders, err = cmd.StdinPipe()
	if err != nil {
		return err
	}
	reports, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = log
	p.reports = bufio.NewReader(reports)
	p.process, err = localcluster.Spawn(cmd)
	if err != nil {
		return err
	}
	l.parts = append(l.parts, p)
	return nil
}

// acceptParts waits until every part on other machines has connected its terminals and called.
func (l *Load) acceptParts(ctx context.Context) error {
	listener, err := net.Listen("tcp", l.options.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	l.log("waiting for parts at %s", listener.Addr())
	for len(l.parts) == 0 || len(l.parts) < l.parts[0].Count {
		conn, err := listener.Accept()
		if err != nil {
			return cmp.Or(ctx.Err(), err)
		}
		p := &part{orders: conn, reports: bufio.NewReader(conn)}
		conn.SetReadDeadline(time.Now().Add(5 * time.Second))
		err = p.awaitReady(l.plan.Workload)
		conn.SetReadDeadline(time.Time{})
		clash := slices.ContainsFunc(l.parts, func(q *part) bool { return q.Index == p.Index || q.Count != p.Count })
		l.parts = append(l.parts, p)
		if err != nil {
			return fmt.Errorf("caller %s: %w", conn.RemoteAddr(), err)
		} else if clash {
			return fmt.Errorf("part %s from %s does not fit with the others: run each of 1/N to N/N once", p.Part, conn.RemoteAddr())
		}
		l.log("part %s is ready", p.Part)
	}
	slices.SortFunc(l.parts, func(a, b *part) int { return a.Index - b.Index })
	return nil
}

// eachPart does something for all parts at once. The first failure, or the end of ctx, abandons them all.
func (l *Load) eachPart(ctx context.Context, do func(*part) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var group sync.WaitGroup
	for _, p := range l.parts {
		defer context.AfterFunc(ctx, p.abandon)()
		group.Go(func() {
			if err := do(p); err != nil {
				fail(fmt.Errorf("part %s: %w", p.Part, err))
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}

func (l *Load) sayToAll(order string) (err error) {
	for _, p := range l.parts {
		err = errors.Join(err, p.say(order))
	}
	return err
}

func (p *part) say(order string) error {
	_, err := fmt.Fprintln(p.orders, order)
	return err
}

func (p *part) hear() (string, error) {
	line, err := p.reports.ReadString('\n')
	if err != nil {
		return "", p.explain(fmt.Errorf("ended early: %w", err))
	}
	return strings.TrimSpace(line), nil
}

// explain adds the start of a local part's log, where an error or a panic would be.
func (p *part) explain(err error) error {
	log, _ := os.ReadFile(p.log)
	return fmt.Errorf("%w\n%s", err, log[:min(len(log), 4000)])
}

func (p *part) awaitReady(w *workload.Workload) error {
	line, err := p.hear()
	if err == nil {
		p.Part, err = load.ParseReady(line, w)
	}
	return err
}

func (p *part) awaitFinished() error {
	line, err := p.hear()
	if err == nil && line != load.Finished {
		return fmt.Errorf("said %q, not %q", line, load.Finished)
	}
	return err
}

// dismiss ends a part, and sees that its records are in dir.
func (p *part) dismiss(dir string) error {
	if err := p.say(load.ExitOrder); err != nil {
		return err
	}
	if p.process == nil {
		defer p.orders.Close()
		return load.Receive(p.reports, dir, fmt.Sprintf("part%d-", p.Index))
	}
	if err := p.process.Wait(); err != nil {
		return p.explain(err)
	}
	return nil
}

func (p *part) abandon() {
	p.orders.Close()
	if p.process != nil {
		p.process.Kill()
	}
}
