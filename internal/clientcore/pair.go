package clientcore

import (
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A client has up to two streams in use, and either can do all that the other does. Calls go to the first. The second
// takes those that the first refuses, if it reaches a shard that the first does not, and then listens too. Otherwise it stands by.

const (
	// A swap for slowness sends every open call again. Otherwise: two doors are overloaded; their clients
	// swap to and fro as fast as they can ping; so the doors are overloaded.
	swapEvery = 3 * time.Second
	// A second stream that is slow too must be this many times less so.
	swapMargin = 4
	// A server that has said only its own "unavailable" for doubtFor, and given no reason, is taken to be cut off.
	doubtFor = 1500 * time.Millisecond
)

func (c *Client) inUse(s *Stream) bool { return s == c.first || s == c.second }

func (s *Stream) cutOff() bool { return s.reach.GetCutOff() || s.failing }

func (s *Stream) misses(shard uint32) bool { return slices.Contains(s.reach.GetMissing(), shard) }

// reachesBeyond reports whether a stream's server reaches a shard that another's does not.
func (s *Stream) reachesBeyond(other *Stream) bool {
	reaches := func(shard uint32) bool { return !s.misses(shard) }
	return !s.cutOff() && (other.cutOff() || slices.ContainsFunc(other.reach.GetMissing(), reaches))
}

// standsByFor reports whether a stream's server will tell it if another's falls silent.
func (s *Stream) standsByFor(other *Stream) bool {
	return slices.Contains(s.welcome.Standbys, other.welcome.Server)
}

// arrange puts the better stream first, lets go of those that are no use, and tells the servers.
func (c *Client) arrange(now Time) {
	if c.second != nil && c.second.looks == 0 {
		c.compare(now)
	}
	if c.second != nil && !c.keepsSecond() {
		c.retire(now, c.second)
	}
	for i := len(c.streams) - 1; i >= 0; i-- {
		if s := c.streams[i]; !c.inUse(s) && s.welcome != nil && len(s.open) == 0 {
			c.closeStream(now, s)
		}
	}
	if c.first != nil && c.config.Listens {
		c.announce()
	}
}

// keepsSecond takes no stream for a standby that was opened to reach a shard, or all would stay at that shard's few servers.
func (c *Client) keepsSecond() bool {
	s := c.second
	return c.first.silent() || s.reachesBeyond(c.first) || c.config.Standby && s.standsByFor(c.first) && !s.need.isForReach()
}

// compare is for a second stream that has answered all its pings.
func (c *Client) compare(now Time) {
	first, second := c.first, c.second
	lateness := max(second.roundTrip-c.step(), c.behind(second))
	outrun := first.looks >= 2 && now >= first.pingedAt+swapMargin*lateness
	switch {
	case outrun && (first.silent() || now >= c.maySwapAt && !second.cutOff()):
		c.swap(now, true)
	case second.cutOff():
	case first.cutOff(), first.welcome.Draining && !second.welcome.Draining:
		if first.reach.GetCutOff() {
			c.attempts = 0 // they were for any shard, and the second may still miss one
		}
		c.swap(now, first.strands()) // which may have been sent there again
	}
}

// swap has the two streams change places. If the first is suspect, its calls are made again. But it stays, since most faults last a second.
func (c *Client) swap(now Time, suspect bool) {
	old := c.first
	c.putFirst(now, c.second)
	c.second = old
	if suspect {
		c.maySwapAt = now + swapEvery
		c.stopFollowing(now, old)
		c.loseAll(now, old)
		old.watch = watch{quietSince: old.quietSince}
		c.ping(now, old)
	}
}

func (c *Client) putFirst(now Time, s *Stream) {
	c.first = s
	c.welcome = s.welcome
	c.address = s.Address
	c.sent = false
	s.need = nil
	s.trust()
	c.hurryRefused(now)
}

// retire takes a stream out of use. It may still answer what it has taken.
func (c *Client) retire(now Time, s *Stream) {
	switch {
	case s == c.second:
		c.second = nil
		c.first.expect(now) // or all who lost their standbys together would ping together
	case s != c.first:
		return
	case c.second != nil:
		c.putFirst(now, c.second)
		c.second = nil
		c.first.expect(now)
		c.first.unproven = true // its server may have died unnoticed
	case s.silent(): // the search has begun
		c.first = nil
	case s.reach.GetCutOff(): // likewise
		c.first = nil
		c.leftCutOff = true
		c.tried = append(c.tried, s.Address)
	default:
		c.first = nil
		c.stopDialling(now)
		c.attempts = 0
		c.tried = []string{s.Address}
	}
	c.pauseDialling(now)
	c.stopFollowing(now, s)
	c.stopAwaitingRecall(now, s)
}

// announce has the second stream stand by, unless it hears invitations that the first does not, or is at the same server.
func (c *Client) announce() {
	first, second := c.first, c.second
	switch {
	case second == nil:
		c.say(first, 0, 0, 1)
	case second.welcome.Server == first.welcome.Server, second.reachesBeyond(first) && (second.looks == 0 || second.StandbyFor == 0):
		c.say(first, 0, 0, calmFirst)
		c.say(second, 0, 0, calmFirst)
	default:
		c.say(first, 0, second.welcome.Server, calmFirst)
		c.say(second, first.welcome.Server, 0, calmStandby)
	}
}

func (c *Client) say(s *Stream, standbyFor, standbyAt uint32, calm int) {
	if s.StandbyFor != standbyFor || s.StandbyAt != standbyAt {
		s.StandbyFor, s.StandbyAt = standbyFor, standbyAt
		c.out.Hello(s)
	}
	if c.lags() { // or they would take the place of the pings that are put off
		calm *= 2
	}
	if calm != max(s.calm, 1) {
		s.calm = calm
		c.out.KeepAlive(s, calm)
	}
}

// judge notes what an answer shows of its server.
func (c *Client) judge(now Time, s *Stream, call *Call, problem *pb.Problem) {
	switch {
	case call.once:
	case !Passing(problem.GetCode()) || problem.FromShard:
		if call == s.stranded || !s.strands() {
			s.trust()
		}
	case problem.Code == pb.Code_CODE_UNAVAILABLE:
		call.refusedBy = s
		c.refusedUntil = now + AnswerLimit
		if s.reach != nil {
			return
		}
		s.doubtedAt = min(s.doubtedAt, now)
		// A lease or a place in a queue has been running out since its call was sent.
		if call.Urgent && now-call.since >= doubtFor {
			s.stranded = call
		}
		s.failing = now-s.doubtedAt >= doubtFor || s.strands()
	}
}

// strands reports whether an urgent call has timed out at the stream's server, and still waits. Other answers do not make up for that.
// Otherwise: a door hears a leader that does not hear it; so it gives no hint; it serves other shards; a busy client's lease runs out there.
func (s *Stream) strands() bool { return s.stranded != nil && !s.stranded.Ended() }

func (s *Stream) trust() {
	s.failing = false
	s.doubtedAt = never
	s.stranded = nil
}
