package clientcore

import (
	"slices"
	"time"
)

// Thousands of terminals may share one line, and each finds every server slow when that is full.
//
// Invariant: what a client sends, beyond its calls, falls as its answers slow. Otherwise: the line is full for a moment; every client
// pings twice for each call, swaps and shakes hands; that keeps the line full for ever. journal/shared-uplink.md has the figures.
const (
	// mostLag bounds how much later a slow line lets a client notice a dark server.
	mostLag = 500 * ms
	// For so long after a lag, one late ping will do. Otherwise: the line clears; all forget; it fills again before they have pinged twice.
	waryFor = 60 * sec
	// A full line loses packets too, and a resend waits in it again. So a server counts as behind
	// by behindPerLag times the lag, and an idle client's pings are put off by idlePerLag times.
	behindPerLag, idlePerLag = 3, 8
	// A client saves up an attempt that may wait for a full line in each dialCost, up to savedDials.
	dialCost, savedDials = 60 * sec, 5
)

// A line is what a Client knows of the part of the way that all its streams share.
type line struct {
	// lag is how much later than at best its answers now come: the lesser of the last two measurements, so a stall that is over leaves none.
	lag, lastLag time.Duration
	waryUntil    Time
	farthest     time.Duration // the greater distance of the streams that it last had in use

	savedAt Time // when its budget of attempts will be full
	misses  int  // attempts in a row that did not connect within their short limits
	retryAt Time // after the last of those
}

// longestResend bounds TCP's pauses while a ping is unanswered. Otherwise: the line stalls for 5 s; they have doubled to 6 s;
// one more packet is lost in the backlog; the stream sleeps on a clear line. It follows the round trip, or a long queue would fill with copies.
func (s *Stream) longestResend() time.Duration { return max(sec, 2*s.roundTrip) }

// notePing takes a ping's answer. Only the first stream's can raise the lag, since the second may be the worse of the two.
func (c *Client) notePing(now Time, s *Stream) {
	c.out.ResendWithin(s, 0)
	s.distance = min(s.distance, s.roundTrip)
	if s == c.first {
		c.lag = c.lastLag
		c.lastLag = min(s.roundTrip-s.distance, mostLag)
		if now < c.waryUntil {
			c.lag = c.lastLag
		}
	}
	c.noteAnswer(s, s.roundTrip)
	if c.lags() {
		c.waryUntil = now + waryFor
	}
	c.misses = 0
	// After a stall, TCP may wait as long again before it resends. So the standby's silence counts from now.
	if s == c.first && s.silent() && c.second != nil && c.second.looks > 0 {
		c.second.looks = 1
	}
}

// noteAnswer can only lower the lag, since a server may have taken its time.
func (c *Client) noteAnswer(s *Stream, took time.Duration) {
	late := max(took-s.distance, 0)
	c.lag = min(c.lag, late)
	c.lastLag = min(c.lastLag, late)
}

// lags leaves out mere jitter.
func (c *Client) lags() bool { return c.lag > c.step() }

// behind returns how late a stream may be with no fault. With only one, a slow line cannot be told from a server that is failing.
func (c *Client) behind(s *Stream) time.Duration {
	if c.second == nil || !c.lags() {
		return s.behind
	}
	return max(s.behind, behindPerLag*c.lag)
}

// isClear reports whether the first stream's last ping was answered promptly.
func (c *Client) isClear() bool { return c.first.looks == 0 && c.lastLag <= c.step() }

// mayBeTheLine reports whether a stream's silence is no reason to close it: no other has proved better.
func (c *Client) mayBeTheLine(s *Stream) bool {
	return s == c.first || s == c.second && !c.isClear()
}

// isForSilence leaves out the needs that come from what a server has said.
func (n *need) isForSilence() bool { return n == forCall || n == toListen }

// clearAt returns when the line allows an attempt for the present need. Those that can wait do so until the first stream is prompt.
func (c *Client) clearAt() Time {
	switch {
	case (c.wants == forStandby || c.wants == toGoHome) && !c.isClear():
		return never
	case !c.wants.isForSilence() || c.urgent > 0: // a lease or a place in a queue cannot wait
		return 0
	case slices.ContainsFunc(c.opening(), func(s *Stream) bool { return s.ConnectWithin != 0 }):
		return max(c.retryAt, c.affordsAt())
	}
	return c.retryAt
}

func (c *Client) affordsAt() Time { return c.savedAt - (savedDials-1)*dialCost }

// ration makes an attempt's first packet a test of the line, at a fiftieth of a handshake's bytes: TCP must connect promptly, or it ends there.
// A client is spared that while it has nothing else to hope for, and within its budget. But two silent streams point to the line.
func (c *Client) ration(now Time, s *Stream) {
	if c.second != nil {
		c.farthest = max(c.first.distance, c.second.distance)
	} else if c.first != nil {
		c.farthest = c.first.distance
	}
	if !c.wants.isForSilence() || c.urgent > 0 {
		return
	}
	s.paid = now >= c.affordsAt() || c.first == nil && !c.Dialling()
	if s.paid { // the debt is bounded at random, or all who began together would go on together
		c.savedAt = min(max(c.savedAt, now)+dialCost, now+(savedDials-1)*dialCost+Time(float64(dialCost)*c.stretch))
	}
	if !s.paid || c.second != nil {
		s.ConnectWithin = min(c.step()+2*c.farthest, DialLimit)
	}
}

// noteFailure keeps attempts that time out early to the pace of those that wait.
func (c *Client) noteFailure(now Time, s *Stream) {
	c.refund(now, s, 2*DialLimit, 2)                                  // TCP did not connect, and nor will it have for the attempt beside this one
	if s.ConnectWithin != 0 && now-s.dialledAt >= s.ConnectWithin/2 { // a refusal comes sooner
		c.misses++
		c.retryAt = s.dialledAt + min(Time(c.misses)*c.config.Silence, DialLimit)
	}
}

// refund is for an attempt that has ended within a time, and so has met no full line.
func (c *Client) refund(now Time, s *Stream, within Time, attempts int) {
	if s.paid && now-s.dialledAt < within {
		c.savedAt -= Time(attempts) * dialCost
	}
}
