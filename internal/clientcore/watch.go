package clientcore

import "time"

const (
	// Silence is counted in steps of a tenth of Config.Silence. A server that owes an answer is
	// pinged after stepsToPing, and left after stepsToLeave more.
	stepsToPing, stepsToLeave = 3, 7
	steps                     = stepsToPing + stepsToLeave
	// With a standby, a wrong guess costs little. So the first two steps are half as long, and the second pings the standby.
	// A server that owes nothing, but may have something to push, is pinged after a random time between
	// these. Its steps are idleStep times as long, since after an outage it may well be slow.
	idleFrom, idleUntil = 3 * time.Second, 5 * time.Second
	idleStep            = 5
	// One that has a standby, or can have none, is pinged calmMore later. A standby is pinged calmStandby times as seldom.
	calmMore = 3 * time.Second
	// AnswerLimit is how long one attempt may wait. Servers promise an answer in 2 s.
	AnswerLimit = 4 * time.Second
)

// A client that leaves a slow server makes work for the others: a handshake, an arrival at every leader, and every call
// again. If they are slow too, that keeps them so. So for slowFor after a sign of slowness it bears more silence, in longer steps after the ping:
// twice what it last left a server for, up to guessStretch times Config.Silence. A late answer to a ping proves that a server is slow and
// not dead, so then it bears lateMargin times what that took, up to maxStretch times. While a call is urgent, it bears at most urgentStretch times.
const (
	slowFor       = 10 * time.Second
	lateMargin    = 8
	unreadMargin  = 2
	urgentStretch = 2
	guessStretch  = 8
	maxStretch    = 16
)

// silence returns how long a server that owes an answer may now say nothing.
func (c *Client) silence() time.Duration {
	return min(max(c.config.Silence, c.slowness), c.stretched(maxStretch))
}

func (c *Client) stretched(times time.Duration) time.Duration {
	if c.urgent > 0 {
		times = urgentStretch
	}
	return times * c.config.Silence
}

// answerLimit allows for the time that an attempt lies unread at a slow door. Otherwise: each is given up just
// before its answer comes, and made again; the door serves only attempts that nobody awaits; so it stays slow.
func (c *Client) answerLimit() time.Duration {
	return max(AnswerLimit, c.config.Silence) + unreadMargin*(c.silence()-c.config.Silence)
}

// pingDelay stretches the wait before a ping. Otherwise: thousands of clients wait for answers; each pings
// as soon as its last ping is answered; so their doors have time for little else. One slow stream beside a prompt one is no sign of that.
func (c *Client) pingDelay(usual time.Duration) time.Duration {
	if c.urgent > 0 || c.hasStandby() && (c.main.prompt || c.standby.prompt) {
		return usual
	}
	return max(usual, stepsToPing*c.silence()/steps/2)
}

// noteSlowness heeds only a stream with a window. Without a window, nothing bounds what piles up unread on a slow stream, and only closing it discards that.
// A much milder sign does not prolong a worse one, or that might never lapse.
func (c *Client) noteSlowness(now Time, s *Stream, silence time.Duration) {
	silence = min(silence, maxStretch*c.config.Silence)
	if silence > c.config.Silence && 2*silence >= c.slowness && s.window != 0 {
		c.slowness = max(c.slowness, silence)
		c.slowUntil = now + slowFor
	}
}

// A handshake takes at least two round trips, and a call at least one. But a handshake may have been slow at the door, so no more than this is put down to the path.
const maxRoundTrip = 400 * time.Millisecond

// notePing takes how much longer than the round trip a ping has taken.
func (c *Client) notePing(now Time, s *Stream, late time.Duration) {
	c.noteSlowness(now, s, lateMargin*late)
	s.prompt = late <= c.config.Silence/steps/2 && (s.prompt || len(s.open) == 0) // a call's answer may come just after a ping by chance
	if lateMargin*late <= c.config.Silence {
		s.ceiling = 0
	}
}

// A watch notices a server that is frozen, or dead without having said so.
type watch struct {
	quietSince Time          // when it last spoke, or came to owe an answer if that is later
	idleAfter  time.Duration // fixed for the stream
	unproven   bool          // it must speak, though it has no call to answer

	// steps counts the looks at a ping that is unanswered, with the one that sent it. Each look
	// is one step, however late it comes. So a client that is frozen or short of processor time
	// has several chances to read its socket before it blames its server.
	steps              int
	pingedAt, lookedAt Time
	// swapAt, unless it is zero, is when the standby will have proved faster than this stream.
	swapAt Time
}

func (w *watch) heard(now Time) { *w = watch{quietSince: now, idleAfter: w.idleAfter} }

func (s *Stream) owes() bool { return len(s.open) > 0 || s.unproven }

// expect is called just before there is a new reason to hear from the server.
func (s *Stream) expect(now Time) {
	if !s.owes() {
		s.heard(now)
	}
}

// Suspicious reports whether a ping is unanswered. If so, the driver should let
// its readers run before the next Tick.
func (c *Client) Suspicious() bool { return c.main != nil && c.main.steps > 0 }

// nextLook returns when a stream next needs watching.
func (c *Client) nextLook(s *Stream) Time {
	step := c.config.Silence / steps
	paired := s == c.main && c.hasStandby()
	switch {
	case s == c.standby && s.steps > 0:
		return s.lookedAt + max(c.main.idleAfter/idleStep, c.silence()/steps) // at random, since a third of all standbys may be lost together
	case s == c.standby && c.hasStandby():
		return s.quietSince + calmStandby*c.main.idleAfter
	case s == c.standby:
		return never
	case !s.owes():
	case paired && s.steps < 2:
		step /= 2
	case paired && c.standby.steps > 0: // two servers are more often slow together than dead together
		step = max(c.silence(), c.stretched(guessStretch)) / steps
	case paired && s.swapAt != 0 && c.standby.prompt: // the swap will soon be due
	case s.steps > 0:
		step = c.silence() / steps
	}
	switch {
	case s.owes() && s.steps > 0:
		return s.lookedAt + step
	case s.owes():
		return s.quietSince + c.pingDelay(stepsToPing*step)
	case s.aside, !c.config.Listens && len(s.following) == 0:
		return never
	case s.steps > 0:
		return s.lookedAt + idleStep*step
	case paired, c.standby == nil && c.standbyAt == never && len(s.following) == 0:
		return s.quietSince + s.idleAfter + calmMore // the standby's server should tell of a fault, but may be lost itself
	}
	return s.quietSince + s.idleAfter
}

func (c *Client) watch(now Time, s *Stream) {
	// An attempt is overdue by what has been read since, and not by the clock, for its answer may be unread.
	for len(s.open) > 0 && s.quietSince-s.open[0].since > c.answerLimit() {
		c.lose(now, s, s.take(s.answeredTo+1))
	}
	c.closeIfDrained(now, s)
	if s.closed || now < c.nextLook(s) {
		return
	}
	if s == c.main && c.swapIsDue(now) {
		c.swap(now)
		return
	}
	if s.steps == stepsToLeave {
		if s == c.main {
			c.noteSlowness(now, s, min(2*c.silence(), guessStretch*c.config.Silence))
		}
		c.closeStream(now, s)
		return
	}
	if s.steps == 0 {
		c.out.Ping(s)
		s.pingedAt = now
	}
	if due := s.pingedAt + s.roundTrip; s.lookedAt <= due && due < now { // the first look at a ping that is late
		s.ceiling = max(s.starting, 1)
	}
	s.steps++
	s.lookedAt = now
	if s == c.main && s.steps == 2 && c.hasStandby() && c.standby.steps == 0 {
		c.ping(now, c.standby)
	}
}

// ping starts to watch a stream that was not suspected.
func (c *Client) ping(now Time, s *Stream) {
	c.out.Ping(s)
	s.unproven, s.steps, s.lookedAt = true, 1, now
	s.pingedAt = now
}
