// Package loadclient is a client made for generating load. It speaks the same
// stream as the Go client, and retries, pings and changes server by the same
// rules, but it has one goroutine a connection and none for a request. It records
// all that it sends and gets in a history. journal/load-generator.md has the
// figures that called for it.
package loadclient

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore/throttle"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	firstPause, maxPause = 10 * time.Millisecond, 500 * time.Millisecond
	// idleJitter spreads out the idle lines that lose a server together.
	idleJitter = 200 * time.Millisecond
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
	// Invited, if set, makes the line listen. It must neither block nor keep the invitation.
	Invited func(Invitation)

	History *recording.Writer
	Agenda  *Agenda
}

// A Line is one terminal's way into a cluster. It is safe for concurrent use.
type Line struct {
	config   Config
	throttle throttle.Throttle

	mu      sync.Mutex // guards its sessions too
	session *session   // nil between servers
	standby standby
	retired []*session // these still owe answers
	waiting []*call    // for a session; the caller bounds them
	door    int        // in use, or tried last
	moves   int        // since the last useful answer
	// cancelSearch is set while a server is being looked for.
	cancelSearch context.CancelFunc
	hurry        context.CancelFunc // tells that search that a call is waiting
	used, closed bool
}

// A call is a request that has yet to get a lasting answer.
type call struct {
	line    *Line
	request Request
	done    func(Answer)
	pause   time.Duration // the ceiling of the last pause
	until   time.Duration // no retry starts later; zero for no limit
	unknown bool          // an attempt may have had effect, so it is no longer new work
	// These are about the present attempt.
	passage throttle.Passage // with no Call, unless it went through the throttle
	sent    time.Duration
	mark    uint64
}

// New returns a line that connects when it is first used.
func New(config Config) *Line {
	return &Line{config: config, door: config.First, throttle: throttle.Throttle{After: config.Agenda.After}}
}

// Dial returns a line that is connected. It tries every door until the context ends.
func Dial(ctx context.Context, config Config) (*Line, error) {
	l := New(config)
	return l, l.search(ctx, nil, true)
}

// Door returns the index of the door in use, or tried last.
func (l *Line) Door() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.door
}

// Call sends a request until it has a result or a lasting problem, or the line
// is closed. Then it calls done, which must neither block nor keep the answer.
func (l *Line) Call(request Request, done func(Answer)) {
	l.attempt(&call{line: l, request: request, done: done})
}

// CallWithin is Call for a caller that retries only for so long, and then is done
// with no answer. Zero is for ever.
func (l *Line) CallWithin(patience time.Duration, request Request, done func(Answer)) {
	c := &call{line: l, request: request, done: done}
	if patience > 0 {
		c.until = l.config.Agenda.now() + patience
	}
	l.attempt(c)
}

// Do is Call for those who can wait. It returns nil if the line was closed.
func (l *Line) Do(request Request) *pb.Response {
	answered := make(chan *pb.Response, 1)
	l.Call(request, func(a Answer) { answered <- a.Decode() })
	return <-answered
}

func (l *Line) attempt(c *call) {
	if c.passage.Call = nil; !c.unknown && c.request.newWork() {
		c.passage.Call, c.passage.Poll = c, find(c.request, requestStatus).bytes != nil
		if !l.throttle.Admit(&c.passage) {
			return
		}
	}
	l.send(c)
}

func (l *Line) send(c *call) {
	l.mu.Lock()
	closed := l.closed
	if l.session != nil {
		l.session.post(c)
	} else if !closed {
		l.waiting = append(l.waiting, c)
		l.startSearch()
		l.hurry()
	}
	l.mu.Unlock()
	if closed {
		c.done(nil)
	}
}

// retry makes another attempt after a pause.
func (l *Line) retry(c *call, atLeast time.Duration) {
	agenda, pause := l.config.Agenda, atLeast+nextPause(&c.pause)
	if c.until != 0 && agenda.now()+pause > c.until {
		agenda.After(0, func() { c.done(nil) }) // the caller may hold the lock
		return
	}
	agenda.After(pause, func() { l.attempt(c) })
}

func nextPause(ceiling *time.Duration) time.Duration {
	*ceiling = min(max(2**ceiling, firstPause), maxPause)
	return *ceiling/2 + rand.N(*ceiling/2)
}

// Drop breaks the connection, and the standby's. The line finds a server again and carries on.
func (l *Line) Drop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropStandby()
	if l.session != nil {
		l.session.end()
	}
}

// Close drops the connection for good. Every call is done soon after.
func (l *Line) Close() {
	l.mu.Lock()
	l.closed = true
	l.dropStandby()
	if l.session != nil {
		l.session.end()
	}
	for len(l.retired) > 0 {
		l.retired[0].end()
	}
	if l.cancelSearch != nil {
		l.cancelSearch()
	}
	waiting := l.waiting
	l.waiting = nil
	l.mu.Unlock()
	l.throttle.Close()
	for _, c := range waiting {
		c.done(nil)
	}
}

// lost stops using a session. Without a standby, a line that listens looks for
// another even if it has nothing to send. The caller holds l.mu.
func (l *Line) lost(s *session) {
	if l.session != s {
		return
	}
	l.session = nil
	if l.standby.session != nil {
		l.promote()
	} else if l.config.Invited != nil {
		l.config.Agenda.After(rand.N(idleJitter), func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.startSearch()
		})
	}
}

// startSearch does nothing if no search is needed. The caller holds l.mu.
func (l *Line) startSearch() {
	if l.session != nil || l.cancelSearch != nil || l.closed {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	idle, hurry := context.WithCancel(ctx)
	l.cancelSearch, l.hurry = cancel, hurry
	go func(stay bool) {
		defer cancel()
		_ = l.search(ctx, idle, stay) // fails only if the line is closed
	}(!l.used)
}

// search tries doors until one welcomes it: first the present one if told to, and then others at random.
// idle lasts until a call is waiting, and is nil if one is.
func (l *Line) search(ctx, idle context.Context, stay bool) error {
	door, pace := l.Door(), throttle.Search{Limit: silence}
	for ; ; stay = false {
		if doors := len(l.config.Doors); doors > 1 && !stay {
			door = (door + 1 + rand.N(doors-1)) % doors
		}
		done := func() {}
		if l.config.Crowded {
			done = awaitRoom(ctx)
		}
		attempt, cancel := context.WithTimeout(ctx, pace.Limit)
		err := l.connect(attempt, door)
		done()
		timedOut := attempt.Err() != nil
		cancel()
		if err == nil {
			return nil
		}
		pause, isIdle := ctx, idle != nil && idle.Err() == nil
		if isIdle {
			pause = idle
		}
		select {
		case <-time.After(pace.Failed(timedOut, isIdle)):
		case <-pause.Done():
		}
		if ctx.Err() != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

func (l *Line) connect(ctx context.Context, door int) error {
	s, first, err := openSession(ctx, l, l.config.Doors[door], &pb.Hello{Listen: l.config.Invited != nil})
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		s.stream.close()
		return nil
	}
	l.planStandby(!l.used)
	l.session, l.door, l.cancelSearch, l.used = s, door, nil, true
	for _, c := range l.waiting {
		s.post(c)
	}
	l.waiting = nil
	go s.read(first) // a new goroutine, without the stack that the handshake needed
	return nil
}
