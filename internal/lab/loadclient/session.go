package loadclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/clientcore/throttle"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// These are the Go client's.
const (
	maxBatch = 1024
	// A server that owes an answer is pinged after pingAfter, and taken for dead after silence.
	pingAfter, silence = 300 * time.Millisecond, time.Second
	// answerLimit is how long one attempt may wait. Servers promise an answer in 2 s.
	answerLimit = 4 * time.Second
	// doubtLimit is how long a server may answer only "unavailable" before the line first moves.
	doubtLimit = 1500 * time.Millisecond
)

// A session with busyFrom calls open leaves its writing to the agenda, as the Go
// client leaves it to a goroutine. So its batches grow when the process is busy.
const busyFrom = 4

// A session is a line's time with one server. The line's lock guards it.
type session struct {
	line   *Line
	stream stream
	ended  bool
	server uint32
	// standbys are the servers at which this session may have one.
	standbys *doors

	lastTag uint64
	open    map[uint64]*call

	batch     []byte
	batched   int
	flushed   time.Duration // when the last batch left
	flushDue  bool          // the agenda will flush
	gathering bool          // but not for a while

	unproven bool          // it was a standby or was challenged, and has said nothing since
	nudged   bool          // by the vigil, since it last spoke
	watched  bool          // the agenda will check on the server
	heard    time.Duration // or when an answer came to be owed, if later
	pinged   time.Duration // zero unless a ping is unanswered
	doubted  time.Duration // the first "unavailable" since the last useful answer, or zero
}

// openSession also returns the server's first batch.
func openSession(ctx context.Context, l *Line, address string, greeting *pb.Hello) (*session, []byte, error) {
	stream, err := dialStream(ctx, address, &l.config)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, stream.close)
	hello, _ := proto.Marshal(&pb.ClientBatch{Hello: greeting})
	stream.send(hello)
	first, err := stream.receive()
	if !stop() {
		err = ctx.Err()
	} else if err == nil && (find(first, serverWelcome).bytes == nil || find(first, serverLeave).number != 0) {
		err = errors.New("it is stopping or draining")
	}
	if err != nil {
		stream.close()
		return nil, nil, fmt.Errorf("%s: %w", address, err)
	}
	s := &session{line: l, stream: stream}
	s.server, s.standbys = readWelcome(find(first, serverWelcome).bytes)
	return s, first, nil
}

// post records an attempt and adds it to the batch. The caller holds the lock.
func (s *session) post(c *call) {
	config := &s.line.config
	now := config.Agenda.now()
	s.watch(now)
	if s.open == nil {
		s.open = map[uint64]*call{}
	}
	s.lastTag++
	s.open[s.lastTag] = c

	size := protowire.SizeTag(requestTag) + protowire.SizeVarint(s.lastTag) + len(c.request)
	s.batch = protowire.AppendVarint(protowire.AppendTag(s.batch, clientRequests, protowire.BytesType), uint64(size))
	s.batch = append(appendNumber(s.batch, requestTag, s.lastTag), c.request...)
	c.sent, c.mark = now, config.History.Encoded(recording.KindAttempt, config.Self, s.batch[len(s.batch)-size:])
	s.batched++

	gathers := s.line.throttle.Active() && c.request.mayGather() && s.batched < throttle.GatherUpTo
	switch wait := s.flushed + config.Pace - now; {
	case gathers && !s.flushDue && now < s.flushed+throttle.GatherFor:
		s.flushDue, s.gathering = true, true
		config.Agenda.After(s.flushed+throttle.GatherFor-now, s.flushPaced)
	case wait <= 0 && !s.flushDue && len(s.open) < busyFrom, s.batched == maxBatch, s.gathering && !gathers:
		s.flush(now)
	case !s.flushDue:
		s.flushDue = true
		config.Agenda.After(max(wait, 0), s.flushPaced)
	}
}

// owes reports whether the server must say something soon.
func (s *session) owes() bool { return len(s.open) > 0 || s.unproven }

// watch is called just before the server comes to owe something.
func (s *session) watch(now time.Duration) {
	if !s.owes() {
		s.heard, s.pinged = now, 0
	}
	if !s.watched {
		s.watched = true
		s.line.config.Agenda.After(pingAfter, s.check)
	}
}

func (s *session) flush(now time.Duration) {
	s.stream.send(s.batch)
	s.batch, s.batched, s.flushed = s.batch[:0], 0, now
}

func (s *session) flushPaced() {
	s.line.mu.Lock()
	defer s.line.mu.Unlock()
	if s.flushDue, s.gathering = false, false; s.batched > 0 && !s.ended {
		s.flush(s.line.config.Agenda.now())
	}
}

// read is a connection's only goroutine.
func (s *session) read(batch []byte) {
	for err := error(nil); err == nil; batch, err = s.stream.receive() {
		s.receive(batch)
	}
	s.line.mu.Lock()
	defer s.line.mu.Unlock()
	s.end()
}

func (s *session) receive(batch []byte) {
	l, config := s.line, &s.line.config
	l.mu.Lock()
	if l.standby.session == s {
		l.hearStandby(batch)
	} else if find(batch, serverLeave).number != 0 {
		s.retire()
	}
	s.heard, s.pinged, s.unproven, s.nudged = config.Agenda.now(), 0, false, false
	l.mu.Unlock()
	for field, v := range fields(batch) {
		switch field {
		case serverResponses:
			s.answer(v.bytes)
		case serverInvitations:
			config.History.Encoded(recording.KindInvitation, config.Self, v.bytes)
			if config.Invited != nil {
				config.Invited(v.bytes)
			}
		case serverOutcomes:
			config.History.Encoded(recording.KindOutcome, config.Self, v.bytes)
		}
	}
}

func (s *session) answer(a Answer) {
	l, tag, problem := s.line, find(a, responseTag).number, a.Problem()
	l.mu.Lock()
	c := s.open[tag]
	delete(s.open, tag)
	moved := s.judge(problem)
	l.mu.Unlock()
	if c == nil {
		return
	}
	l.config.History.AnsweredEncoded(c.mark, a)
	c.settle(problem)
	if passing(problem) {
		c.unknown = c.unknown || problem.Fate != pb.Fate_FATE_REFUSED
		if moved {
			problem.RetryAfterMs = 0 // the outage may be that server's alone
		}
		l.retry(c, time.Duration(problem.RetryAfterMs)*time.Millisecond)
	} else {
		c.done(a)
	}
}

// judge leaves a server that may be cut off from the others. If a shard is down,
// moving cures nothing, so each further move waits twice as long.
func (s *session) judge(problem *pb.Problem) (moved bool) {
	l := s.line
	if !passing(problem) || problem.FromShard {
		s.doubted, l.moves = 0, 0
	} else if problem.Code != pb.Code_CODE_UNAVAILABLE {
		return false
	} else if now := l.config.Agenda.now(); s.doubted == 0 {
		s.doubted = now
	} else if l.session == s && now-s.doubted >= doubtLimit<<min(l.moves, 4) {
		l.moves++
		s.retire()
		return true
	}
	return false
}

// retire sends new requests elsewhere. The check ends the session after its last answer.
func (s *session) retire() {
	if l := s.line; l.session == s {
		l.lost(s)
		l.retired = append(l.retired, s)
		if !s.watched {
			s.end()
		}
	}
}

// check notices a silent server and overdue answers. The verdict counts from the
// ping, so a process that was itself held up does not blame its server.
func (s *session) check() {
	l := s.line
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.config.Agenda.now()
	for tag, c := range s.open {
		if now-c.sent > answerLimit {
			s.giveUp(tag)
		}
	}
	next := s.heard + pingAfter
	if s.owes() && now >= next {
		if s.pinged == 0 {
			s.pinged = now
			s.stream.send(nil) // an empty batch is a ping
		}
		next = s.pinged + silence - pingAfter
	}
	switch {
	case !s.owes() && l.session == s:
		s.watched = false
	case !s.owes() || s.ended || now >= next:
		s.end()
	default:
		l.config.Agenda.After(min(next-now, pingAfter), s.check)
	}
}

func (s *session) giveUp(tag uint64) {
	c := s.open[tag]
	delete(s.open, tag)
	s.line.config.History.Answered(c.mark, nil)
	c.unknown = true
	s.line.config.Agenda.After(0, func() { // without the lock
		c.settle(&pb.Problem{Code: pb.Code_CODE_UNAVAILABLE})
		s.line.retry(c, 0)
	})
}

// end closes the connection and retries every open call. The caller holds the lock.
func (s *session) end() {
	if s.ended {
		return
	}
	s.ended = true
	s.stream.close()
	s.line.lostStandby(s)
	s.line.lost(s)
	s.line.retired = slices.DeleteFunc(s.line.retired, func(other *session) bool { return other == s })
	for tag := range s.open {
		s.giveUp(tag)
	}
}
