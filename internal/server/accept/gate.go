// Package accept takes connections on all of a server's ports, and bounds what a
// stranger can cost: a caller that has not yet shown a good certificate.
//
// One stranger gets a few kilobytes, a few reads and a few seconds. All the strangers
// at a port get a fixed number of places, and those who stall give way to newcomers.
// All ports together get half of the threads, and under half of the spare files.
// journal/strangers.md has the figures.
package accept

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// Limits are one port's. When its places are full, a stranger that has kept it waiting for
// Patience is closed to make room. Until one has, newcomers wait in the kernel's backlog.
//
// A TLS client speaks first and at once, and nothing has been spent on it until it is answered.
// So until then the port's patience is Haste times shorter.
//
// So a port gets through Places/Patience stallers a second. That must empty a full
// backlog, which is 4,096 on Linux, before an honest caller gives up.
type Limits struct {
	Name     string
	Places   int
	Patience time.Duration
	Haste    int
}

// Terminals may be far away and slow. Servers and scrapers are neither.
var (
	Door    = Limits{"door", 2048, time.Second, 4}
	Peer    = Limits{"peer", 1024, 250 * time.Millisecond, 1}
	Monitor = Limits{"monitor", 512, 125 * time.Millisecond, 1}
)

const (
	// With fewer than ampleFiles to spare, Places and Patience shrink in proportion, down to scarceFiles.
	ampleFiles  = 8192
	scarceFiles = 128
	// LeastFiles is how many the strangers of all ports may hold even when none is spare.
	LeastFiles = scarceFiles / 2
)

// A Gate is what one process's ports share.
type Gate struct {
	spareFiles func() int
	turns      *netpoll.Turns
	log        *slog.Logger
	started    time.Time
	failures   *prometheus.CounterVec // nil until DeclareMetrics
	strangers  atomic.Int64           // at all ports
}

// NewGate returns a gate. spareFiles says how many of the process's files are not taken by admitted callers.
func NewGate(spareFiles func() int, log *slog.Logger) *Gate {
	return &Gate{spareFiles: spareFiles, turns: netpoll.NewTurns(Threads()), log: log, started: time.Now()}
}

// Threads returns how many strangers may compute at once.
func Threads() int { return max(1, netpoll.Threads()/2) }

// Strangers returns how many files strangers hold, at all ports.
func (g *Gate) Strangers() int { return int(g.strangers.Load()) }

func (g *Gate) now() time.Duration { return time.Since(g.started) }

// A Port holds the strangers of one listener.
type Port struct {
	gate    *Gate
	limits  Limits
	turns   *netpoll.Turns
	refused atomic.Int64
	pace    pace
	isProxy func(netip.Addr) bool // or nil

	mu sync.Mutex
	// Invariant: every accepted connection is here until it is admitted or closed,
	// except for the one that is waiting for a place.
	strangers list.List // of *Stranger, oldest first
	tallies   map[identity.Reason]tally
}

// Port returns a port with places of its own, so that a flood at another cannot take them.
func (g *Gate) Port(limits Limits) *Port {
	free := pace{lag: func() time.Duration { return 0 }, threads: Threads(), line: make(chan struct{}, 1)}
	return &Port{gate: g, limits: limits, turns: g.turns.NewEntrance(), pace: free, tallies: map[identity.Reason]tally{}}
}

// YieldTo puts the port's strangers after the calls of those who are connected. lag says how long those wait. Call it before Serve.
func (p *Port) YieldTo(lag func() time.Duration) { p.pace.lag = lag }

// Strangers returns how many the port holds.
func (p *Port) Strangers() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.strangers.Len()
}

// Refused returns how many strangers have been refused.
func (p *Port) Refused() int64 { return p.refused.Load() }

// Serve calls greet for each connection to a TCP listener, in a goroutine of its own. When ctx ends
// it closes the listener and the strangers, and returns nil. It does not wait for greet.
func (p *Port) Serve(ctx context.Context, l net.Listener, greet func(*Stranger)) error {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	defer p.closeAll()
	for {
		raw, err := l.Accept()
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept at the %s port: %w", p.limits.Name, err)
		default: // out of files, most likely
			p.gate.log.Warn("cannot accept", "port", p.limits.Name, "error", err)
			time.Sleep(time.Second)
			continue
		}
		s := &Stranger{Conn: netpoll.Wrap(raw.(*net.TCPConn)), port: p, turn: netpoll.Turn{Of: p.turns}}
		s.unanswered.Store(true)
		for !p.enter(s, p.gate.now()) {
			if ctx.Err() != nil {
				raw.Close()
				return nil
			}
			time.Sleep(5 * time.Millisecond)
		}
		s.SetDeadline(time.Now().Add(Timeout))
		go func() {
			if s.introduce() {
				greet(s)
			}
		}()
	}
}

// enter gives s a place, or reports that there is none yet.
func (p *Port) enter(s *Stranger, now time.Duration) bool {
	files := min(max(p.gate.spareFiles(), scarceFiles), ampleFiles)
	places := p.limits.Places * files / ampleFiles
	patience := p.limits.Patience * time.Duration(files) / ampleFiles

	p.mu.Lock()
	defer p.mu.Unlock()
	for next := p.strangers.Front(); p.strangers.Len() >= places; {
		// While newcomers are queueing for turns, one more would only join them.
		if next == nil || p.turns.Busy() || p.pace.busy() {
			return false
		}
		old := next.Value.(*Stranger)
		next = next.Next()
		if old.stalled(now, patience) {
			old.Conn.Close()
			p.remove(old)
		}
	}
	s.place = p.strangers.PushBack(s)
	p.gate.strangers.Add(1)
	return true
}

func (p *Port) leave(s *Stranger) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.remove(s)
}

// remove does nothing the second time. The lock is held.
func (p *Port) remove(s *Stranger) {
	if s.place != nil {
		p.strangers.Remove(s.place)
		s.place = nil
		p.gate.strangers.Add(-1)
	}
}

func (p *Port) closeAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for e := p.strangers.Front(); e != nil; e = e.Next() {
		e.Value.(*Stranger).Conn.Close()
	}
}
