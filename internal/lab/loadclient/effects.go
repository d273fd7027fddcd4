package loadclient

import (
	"context"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
)

// effects does what the core asks. The line's lock is held.
type effects struct{ *Line }

func sessionOf(s *clientcore.Stream) *session { return s.Data.(*session) }

func (l effects) Connect(state *clientcore.Stream, limit time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &session{line: l.Line, state: state, cancel: cancel}
	state.Data = s
	go s.connect(ctx, limit)
}

func (l effects) Send(s *clientcore.Stream, tag uint64, state *clientcore.Call) {
	c := state.Data.(*call)
	request := c.request
	switch {
	case c.Pending:
		request = statusAfter(request)
	case c.Numbered:
		request = withSerial(request, c.Serial)
	}
	c.mark = sessionOf(s).post(tag, request)
}

func (l effects) Lost(s *clientcore.Stream, state *clientcore.Call) {
	sessionOf(s).unanswered--
	l.config.History.Answered(state.Data.(*call).mark, nil)
}

func (l effects) Done(state *clientcore.Call) {
	c := state.Data.(*call)
	if l.lastEnded == nil {
		l.firstEnded = c
	} else {
		l.lastEnded.next = c
	}
	l.lastEnded = c
}

func (l effects) Ping(s *clientcore.Stream)  { sessionOf(s).stream.send(nil) }
func (l effects) Hello(s *clientcore.Stream) { sessionOf(s).stream.send(sessionOf(s).hello()) }

func (l effects) KeepAlive(s *clientcore.Stream, times int) {
	sessionOf(s).stream.keepAlive(time.Duration(times) * l.config.KeepAlive)
}

func (l effects) ResendWithin(s *clientcore.Stream, longest time.Duration) {
	sessionOf(s).stream.resendWithin(longest)
}

func (l effects) Close(state *clientcore.Stream) {
	s := sessionOf(state)
	s.closed = true
	if s.stream != nil {
		s.stream.close()
	} else {
		s.cancel()
	}
}

// A wake-up that is over farOff away is rounded up to a multiple of slack, as operating systems round timers.
// So the pings of a process's idle lines leave together, and only the first finds the kernel's code out of the cache.
const farOff, slack = 2 * time.Second, 16 * time.Millisecond

func (l effects) Wake(at clientcore.Time) {
	if at-l.now > farOff {
		at += slack - at%slack
	}
	l.wakeAt = at
	l.config.Agenda.at(at, l.onWake)
}
