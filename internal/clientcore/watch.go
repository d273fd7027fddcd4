package clientcore

import "time"

const (
	// Silence is counted in steps of a tenth of Config.Silence. A server that owes an answer is
	// pinged after stepsToPing, and left after stepsToLeave more.
	stepsToPing, stepsToLeave = 3, 7
	// With a standby, a wrong guess costs little. So the first two steps are half as long, and the second pings the standby.
	// A server that owes nothing, but may have something to push, is pinged after a random time between
	// these. Its steps are idleStep times as long, since after an outage it may well be slow.
	idleFrom, idleUntil = 3 * time.Second, 5 * time.Second
	idleStep            = 5
	// AnswerLimit is how long one attempt may wait. Servers promise an answer in 2 s.
	AnswerLimit = 4 * time.Second
)

// A watch notices a server that is frozen, or dead without having said so.
type watch struct {
	quietSince Time          // when it last spoke, or came to owe an answer if that is later
	idleAfter  time.Duration // fixed for the stream
	unproven   bool          // it must speak, though it has no call to answer

	// steps counts the looks at a ping that is unanswered, with the one that sent it. Each look
	// is one step, however late it comes. So a client that is frozen or short of processor time
	// has several chances to read its socket before it blames its server.
	steps    int
	lookedAt Time
}

func (w *watch) heard(now Time) { w.quietSince, w.unproven, w.steps = now, false, 0 }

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
	step := c.config.Silence / (stepsToPing + stepsToLeave)
	switch {
	case s == c.standby && s.steps > 0:
		return s.lookedAt + c.main.idleAfter/idleStep // at random, since a third of all standbys may be lost together
	case s == c.standby:
		return never
	case s == c.main && c.hasStandby() && s.steps < 2:
		step /= 2
	}
	switch {
	case s.owes() && s.steps > 0:
		return s.lookedAt + step
	case s.owes():
		return s.quietSince + stepsToPing*step
	case c.hasStandby(): // its server will say if this one falls silent
		return never
	case c.standby == nil && c.standbyAt == never && len(s.following) == 0:
		return never
	case s.steps > 0:
		return s.lookedAt + idleStep*step
	}
	return s.quietSince + s.idleAfter
}

func (c *Client) watch(now Time, s *Stream) {
	// An attempt is overdue by what has been read since, and not by the clock, for its answer may be unread.
	for len(s.open) > 0 && s.quietSince-s.open[0].since > max(AnswerLimit, c.config.Silence) {
		c.lose(now, s, s.take(s.answeredTo+1))
	}
	c.closeIfDrained(now, s)
	if s.closed || now < c.nextLook(s) {
		return
	}
	if s.steps == stepsToLeave {
		c.closeStream(now, s)
		return
	}
	if s.steps == 0 {
		c.out.Ping(s)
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
}
