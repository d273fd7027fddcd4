package clientcore

import (
	"maps"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Stream is one connection to one server.
type Stream struct {
	Address string
	// StandbyFor and StandbyAt are the servers that its hello names, or 0. They change only once it is open.
	StandbyFor, StandbyAt uint32
	// Data is the driver's own.
	Data any

	welcome   *pb.Welcome // nil until it is open
	closed    bool
	aside     bool // it is, or was, the side stream
	dialledAt Time
	// roundTrip is the part of any wait that is put down to the path, and not to a slow door. Sites differ in it.
	roundTrip time.Duration

	// open[i] is the call whose attempt has the tag answeredTo+1+i, or nil once that is answered.
	// Invariant: open[0] is not nil.
	open       []*Call
	answeredTo uint64
	following  map[uint64]*Call // by tag; only the main stream has any
	// inWindow counts the open attempts that are not finishing. A window of 0 is no limit.
	inWindow, window int
	// Of those, so many ask for the outcomes of the terminal's own calls, and of its votes.
	awaitingOwn, awaitingVotes int
	// So many start work. While the door is slow, no fresh call takes them past the ceiling, which is otherwise zero.
	starting, ceiling int

	watch
	prompt bool // it answered its last ping within half a step, besides the round trip

	usefulAt  Time // of its last useful answer
	doubtedAt Time // since when it has said only its own "unavailable"
}

// Hello returns what to say of the stream's role, for a client that listens or not.
func (s *Stream) Hello(listens bool) *pb.Hello {
	return &pb.Hello{Listen: listens && s.StandbyFor == 0 && !s.aside, StandbyFor: s.StandbyFor, StandbyAt: s.StandbyAt}
}

// Call returns the call that a response is for, or nil, and whether this is the attempt's first response.
func (s *Stream) Call(tag uint64) (call *Call, first bool) {
	if i := tag - s.answeredTo - 1; i < uint64(len(s.open)) && s.open[i] != nil {
		return s.open[i], true
	}
	return s.following[tag], false
}

func (s *Stream) add(now Time, call *Call) (tag uint64) {
	s.expect(now)
	s.count(call, 1)
	s.open = append(s.open, call)
	return s.answeredTo + uint64(len(s.open))
}

func (s *Stream) follow(call *Call) {
	if s.following == nil {
		s.following = map[uint64]*Call{}
	}
	s.following[call.tag] = call
}

// take forgets a tag, and returns its call or nil.
func (s *Stream) take(tag uint64) *Call {
	call, first := s.Call(tag)
	if !first {
		delete(s.following, tag)
		return call
	}
	s.count(call, -1)
	s.open[tag-s.answeredTo-1] = nil
	oldest := slices.IndexFunc(s.open, func(call *Call) bool { return call != nil })
	if oldest < 0 {
		s.answeredTo += uint64(len(s.open))
		s.open = s.open[:0] // keeps the room for the next
	} else {
		s.answeredTo += uint64(oldest)
		s.open = s.open[oldest:]
	}
	return call
}

// A Batch is what a Client needs to know of a server's batch, apart from its responses.
type Batch struct {
	Window                 uint32
	Time                   uint64
	TimeIsGuess            bool
	Leave, TakeOver, Check bool
	Invited                bool // it has an invitation
	// Servers are the addresses in its welcome, if it has one.
	Servers []string
}

// Heard takes each batch after a stream's first, even an empty one.
func (c *Client) Heard(now Time, s *Stream, b Batch) {
	asked := s.steps > 0
	if asked && len(s.open) == 0 && len(s.following) == 0 && !b.Invited { // with nothing else to come, this is the ping's own answer
		s.roundTrip = min(s.roundTrip, now-s.pingedAt)
	}
	if asked {
		c.notePing(now, s, now-s.pingedAt-s.roundTrip)
	}
	if asked && s == c.standby && c.main.steps > 1 {
		c.planSwap(now)
	}
	s.heard(now)
	c.idClock.hear(now, b)
	if b.Window != 0 {
		s.window = int(b.Window)
	}
	if len(b.Servers) > 0 && s.welcome != nil { // it has none if its first batch sent it away
		c.learnAddresses(s, b.Servers)
	}
	switch {
	case s == c.standby && b.Leave:
		c.closeStream(now, s)
	case s == c.standby && (b.TakeOver || c.swapIsDue(now)):
		c.swap(now)
	case s == c.standby && b.Check && c.main.steps == 0:
		c.ping(now, c.main)
	case s == c.side.stream && b.Leave:
		c.retireSide(now)
	case s == c.main && b.Leave:
		c.retire(now)
		c.closeIfDrained(now, s)
	case s == c.main && b.Invited && c.hasStandby():
		s.unproven = true // so that it is pinged if the vote takes long, and knows that the invitation came
	}
	c.settle(now)
}

// Broken says that an open stream has ended.
func (c *Client) Broken(now Time, s *Stream) {
	c.closeStream(now, s)
	c.settle(now)
}

// A server that says only its own "unavailable" may be cut off from the others, so the
// client moves. If a shard is down, moving cures nothing, so each further move waits twice as long.
// That is not so while a call is urgent: the shard may come back at any moment, and soon drops a waiter that it does not hear.
const (
	firstDoubt   = 1500 * time.Millisecond
	maxDoublings = 4
)

func ownOutage(problem *pb.Problem) bool {
	return problem.GetCode() == pb.Code_CODE_UNAVAILABLE && !problem.FromShard
}

// useful reports whether an answer shows that its server is in touch with a shard.
func useful(problem *pb.Problem) bool { return !Passing(problem.GetCode()) || problem.FromShard }

// judge decides, from an answer, whether to stay with the server in use.
func (c *Client) judge(now Time, s *Stream, call *Call, problem *pb.Problem) {
	switch {
	case s == c.side.stream:
		c.judgeSide(now, s, call, problem)
	case s != c.main || call.once:
	case ownOutage(problem):
		since := now
		if call.rank() == finishing {
			// A place in a queue, a lease or a vote is running out, and has been since it was sent.
			since = max(call.since, s.usefulAt)
		}
		s.doubtedAt = min(s.doubtedAt, since)
		if !c.mustMove(now, call, problem) {
			c.stranded(now, s, call, problem)
			return
		}
		c.moves++
		c.retire(now)
		if now >= c.side.keptUntil { // the main stream does the searching now
			c.endSide(now)
		}
	case useful(problem):
		s.usefulAt, s.doubtedAt, c.moves = now, never, 0
		call.refusedBy = nil
	}
}

func (c *Client) mustMove(now Time, call *Call, problem *pb.Problem) bool {
	if problem.Fate == pb.Fate_FATE_REFUSED && c.servedAside(now, call) {
		return false
	}
	doubt := now - c.main.doubtedAt
	return doubt >= firstDoubt<<min(c.moves, maxDoublings) || doubt >= firstDoubt && c.urgent > 0
}

// retire stops using the main stream, which may still answer what it has taken.
func (c *Client) retire(now Time) {
	s := c.main
	c.main = nil
	c.dropReturn()
	c.retired = append(c.retired, s)
	c.stopFollowing(now, s)
	if c.hasStandby() {
		c.promoteStandby(now)
		return
	}
	c.dropStandby()
	switch {
	case c.closed:
	case c.config.Listens:
		c.searchIdly(now)
	case c.config.KeepsTime:
		c.searchForTime(now)
	}
}

func (c *Client) closeIfDrained(now Time, s *Stream) {
	if s != c.main && s != c.standby && s != c.side.stream && len(s.open) == 0 {
		c.closeStream(now, s)
	}
}

func (c *Client) closeStream(now Time, s *Stream) {
	if s.closed {
		return
	}
	s.closed = true
	c.out.Close(s)
	switch s {
	case c.standby:
		c.lostStandby(now)
	case c.home.stream:
		c.planReturn(now)
	case c.side.stream:
		c.forgetSideStream()
	case c.main:
		c.retire(now)
	}
	c.retired = slices.DeleteFunc(c.retired, func(other *Stream) bool { return other == s })
	c.loseAll(now, s)
}

func (c *Client) loseAll(now Time, s *Stream) {
	for len(s.open) > 0 {
		c.lose(now, s, s.take(s.answeredTo+1))
	}
}

func (c *Client) stopFollowing(now Time, s *Stream) {
	for _, tag := range slices.Sorted(maps.Keys(s.following)) {
		c.askAgain(now, s.take(tag))
	}
}
