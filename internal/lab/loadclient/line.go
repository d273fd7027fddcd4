// Package loadclient drives the Go client's core in a way that suits a load generator. Its decisions
// are the Go client's, but one goroutine reads all connections and keeps all
// timers, and it decodes only what it needs. It records all that it sends and gets in a history.
// journal/load-generator.md has the figures that called for it.
package loadclient

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Config says how to reach a cluster, and as whom.
type Config struct {
	Self  recording.Terminal
	TLS   *tls.Config
	Doors []string
	// First is the index of the door to try first.
	First int
	// Pace is the least time between two batches.
	Pace time.Duration
	// KeepAlive is the time between an idle connection's TCP keepalives.
	KeepAlive time.Duration
	// Standby makes a line that listens keep a second connection in reserve.
	Standby bool
	// Crowded makes the process's lines take turns to connect.
	Crowded bool
	// GRPC keeps to gRPC, even if the server offers frames.
	GRPC bool
	// Impolite makes the line ignore the server's window and its retry hints.
	Impolite bool
	// Invited, if set, makes the line listen. It must neither block nor keep the invitation.
	Invited func(Invitation)
	// Previewed, if set, makes it ask for previews. The same goes for it.
	Previewed func(Invitation)

	History *recording.Writer // nil to record nothing
	Agenda  *Agenda
}

// A Line is one terminal's way into a cluster. It is safe for concurrent use.
type Line struct {
	config Config
	onWake func() // l.wake, made once
	ticket clientcore.Ticket

	mu          sync.Mutex // guards its sessions and calls too
	core        *clientcore.Client
	now, wakeAt clientcore.Time // of the present event, and of the Tick that the core last asked for
	// firstEnded and lastEnded list the calls whose callers are told once the lock is released.
	firstEnded, lastEnded *call
	changed               chan struct{} // if anyone waits, it is closed after the next event
	failure               error         // of the last attempt to connect
}

// A call is a request that has yet to get a lasting answer.
type call struct {
	clientcore.Call
	request []byte
	done    func(Answer)
	mark    uint64 // of its latest attempt, in the history
	answer  Answer // that ended it, if one did
	next    *call  // that has ended
}

// New returns a line that connects when it is first used.
func New(config Config) *Line {
	l := &Line{config: config}
	l.onWake = l.wake
	listens := config.Invited != nil
	l.core = clientcore.New(clientcore.Config{
		Servers: config.Doors, First: config.Doors[config.First], Listens: listens, Standby: listens && config.Standby,
		Epoch: uint64(config.Agenda.epoch.UnixMicro()), Random: rand.Float64,
	}, effects{l})
	return l
}

// Dial returns a line that is connected. It tries every door until the context ends, and then returns a closed line.
func Dial(ctx context.Context, config Config) (*Line, error) {
	l := New(config)
	l.core.Connect(l.lock())
	l.unlock()
	l.await(ctx, func() bool { return l.core.First() != nil })
	if ctx.Err() == nil {
		return l, nil
	}
	l.Close()
	l.lock()
	defer l.unlock()
	return l, errors.Join(ctx.Err(), l.failure)
}

// AwaitStandby returns once a line from Dial has tried to get its standby, if it wants one.
func (l *Line) AwaitStandby(ctx context.Context) {
	l.await(ctx, func() bool { return !l.core.Dialling() })
}

// await returns once a condition, which it checks under the lock, holds or the context ends.
func (l *Line) await(ctx context.Context, condition func() bool) {
	for ctx.Err() == nil {
		l.mu.Lock()
		if condition() {
			l.mu.Unlock()
			return
		}
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// lock begins an event, and returns its time.
func (l *Line) lock() clientcore.Time {
	l.mu.Lock()
	l.now = l.config.Agenda.now()
	return l.now
}

// unlock ends an event, and tells the callers whose calls it has ended.
func (l *Line) unlock() {
	ended := l.firstEnded
	l.firstEnded, l.lastEnded = nil, nil
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
	l.mu.Unlock()
	for c := ended; c != nil; c = c.next {
		c.done(c.answer)
	}
}

func (l *Line) wake() {
	now := l.lock()
	defer l.unlock()
	if now < l.wakeAt { // the core has replaced this request
		return
	}
	if !l.core.Suspicious() {
		l.core.Tick(now)
		return
	}
	// Where each connection has a goroutine, the agenda may be on time while thousands of those wait to run.
	go func() {
		runtime.Gosched()
		l.core.Tick(l.lock())
		l.unlock()
	}()
}

// Door returns the index of the door in use, or tried last, or -1 if that is not one of Config.Doors.
func (l *Line) Door() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Index(l.config.Doors, l.core.Address())
}

// Time returns the cluster's time, for the id of a new payment.
func (l *Line) Time() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.core.IDTime(l.config.Agenda.now())
}

// Call sends a request until it has a result or a lasting problem, or the line
// is closed. Then it calls done, which must neither block nor keep the answer.
func (l *Line) Call(request Request, done func(Answer)) { l.start(0, false, request, done) }

// CallWithin is Call for a caller that retries only for so long, and then is done
// with no answer. Zero is for ever.
func (l *Line) CallWithin(patience time.Duration, request Request, done func(Answer)) {
	l.start(patience, false, request, done)
}

// Decide is CallWithin for a request about a payment, which goes on while that is pending.
func (l *Line) Decide(patience time.Duration, request Request, done func(Answer)) {
	l.start(patience, true, request, done)
}

func (l *Line) start(patience time.Duration, follows bool, request Request, done func(Answer)) {
	c := &call{request: request.bytes, done: done}
	c.Kind, c.Patience, c.Follows, c.Data = request.kind, patience, follows, c
	l.core.Start(l.lock(), &c.Call)
	l.unlock()
}

// Do is Call for those who can wait. It returns nil if the line was closed.
func (l *Line) Do(request Request) *pb.Response {
	answered := make(chan *pb.Response, 1)
	l.Call(request, func(a Answer) { answered <- a.Decode() })
	return <-answered
}

// Drop breaks every connection in use. The line finds a server again and carries on.
func (l *Line) Drop() {
	now := l.lock()
	defer l.unlock()
	for _, s := range []*clientcore.Stream{l.core.Second(), l.core.First()} {
		if s != nil {
			l.core.Broken(now, s)
		}
	}
}

// Close drops the connection for good, and ends every call.
func (l *Line) Close() {
	l.core.Close(l.lock())
	l.unlock()
}
