package clientcore

import (
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A need is a reason to open a stream. It has the pauses before each attempt, of which the last
// repeats. Each is made up to three times as long, at random, since thousands may have the same need.
type need struct{ pauses []time.Duration }

const ms, sec = time.Millisecond, time.Second

var (
	// No stream speaks, and a call waits. Or none does, so the client lets those go first.
	forCall  = &need{[]Time{0, 0, 0, 0, 10 * ms, 40 * ms, 170 * ms}}
	toListen = &need{[]Time{60 * ms, 0, 0, 0, 40 * ms, 170 * ms, 700 * ms}}
	forTime  = &need{[]Time{5 * sec}}
	// No stream reaches any shard, or none reaches some shard. That shard may be down, and then no attempt helps.
	// But it may come back at any moment, and soon drops a waiter that it does not hear.
	whileCutOff = &need{[]Time{0, 0, 0, 1 * sec, 2 * sec, 4 * sec}}
	forShard    = &need{[]Time{0, 3 * sec, 6 * sec, 12 * sec, 24 * sec}}
	forWaiter   = &need{[]Time{0, 1500 * ms}}
	// Behind a balancer, each attempt may come to any door. If one in four will do, thirty leave out one client in 5,000.
	forShardBlindly = &need{slices.Concat([]Time{0, 0, 0}, slices.Repeat([]Time{100 * ms}, 27), forShard.pauses[1:])}
	// Fewer if its door is cut off, since all may be, as after a blackout. If one in three will do, these leave out one in 3,000.
	whileCutOffBlindly = &need{slices.Concat([]Time{0, 0, 0}, slices.Repeat([]Time{150 * ms}, 16), whileCutOff.pauses[3:])}
	// A loss may have hit a third of all terminals together, so only the first standby is opened at once.
	forFirstStandby = &need{[]Time{0}}
	forStandby      = &need{[]Time{10 * sec}}
	whileDrained    = &need{[]Time{10 * sec}}
	// Faults drive clients from whole sites, and after a blackout they pile up at the doors that open first. So each returns, once the rush is over.
	toGoHome = &need{[]Time{90 * sec}}
	// A door has given the client another home. Doors send only so many at a time.
	whenSent = &need{[]Time{0}}
)

func (n *need) isForReach() bool { return n == forShard || n == forShardBlindly || n == forWaiter }
func (n *need) isForHome() bool  { return n == toGoHome || n == whenSent }

const (
	// DialLimit is the longest that a driver should wait for TCP to connect, unless Config.Silence is longer.
	// The kernel's pauses double, so in a long attempt a client would sleep through its server's return.
	DialLimit = 3 * time.Second
	// A handshake may take this many times Config.Silence. One that is given up half done costs as much as one that is finished.
	handshakeLimit = 16
	// A drained server still serves. It is used once all the others have been tried, or this many.
	drainedAfter = 8
	// A call pauses so long once every server has been tried. Otherwise: all are down; soon every client has a call; all come back in the same half second.
	allDownPause = 500 * ms
	// The pauses for a shard begin once each server that was named for it has had a try. Until then they are so long.
	untriedPause = 500 * ms
	// Attempts are counted afresh after a minute and a half without any.
	forgetAfter = 90 * time.Second
)

// A dialler is what a Client knows of its attempts to open streams.
type dialler struct {
	wants    *need
	attempts int
	tried    []string
	pausedAt Time    // when a stream was last lost, found or not found
	stretch  float64 // of the pause since then
	// leftCutOff keeps the count of attempts until a server is found that is not cut off.
	// Otherwise: all are; each says leave; the client tries three more at once, each time.
	leftCutOff bool

	address      string // in use, or tried last
	home         string // where it first settled, or was last sent
	sent         bool   // there, and has yet to try it
	proxy        string // an address that has served, and is no server's own
	asked        bool   // for a stream, with no call to send
	barred       bool   // it opens none until it is next used
	hadStandby   bool   // or has tried to
	refusedUntil Time   // a call that was refused for want of a shard will be back by then

	// refusedBy has the addresses that failed before any welcome, and whether each refused the client for good.
	refusedBy map[string]bool
	refusal   *pb.Problem // the last such
}

// Address returns the address in use, or tried last.
func (c *Client) Address() string { return c.address }

// Dialling reports whether a stream is being opened.
func (c *Client) Dialling() bool { return len(c.opening()) > 0 }

// Connect looks for a server now, if there is none, without waiting for a call to need one.
func (c *Client) Connect(now Time) {
	c.asked = c.first == nil
	c.barred = false
	c.settle(now)
}

// Adopt gives a new Client a stream that the driver has opened.
func (c *Client) Adopt(now Time, s *Stream, first Batch) {
	c.streams = append(c.streams, s)
	c.Opened(now, s, first)
}

// need returns the most pressing reason to open a stream, or nil.
func (c *Client) need(now Time) *need {
	first := c.first
	switch {
	case c.closed || c.barred || len(c.config.Servers) == 0:
		return nil
	case !first.speaks() && !c.second.speaks():
		return c.needOfAny()
	case c.lacksShard(now) && c.urgent > 0:
		return forWaiter
	case c.lacksShard(now) && first.reach.GetCutOff() && c.knowsOnly(first.Address):
		return whileCutOffBlindly
	case c.lacksShard(now) && first.reach.GetCutOff():
		return whileCutOff
	case c.lacksShard(now) && c.dialsBlindly():
		return forShardBlindly
	case c.lacksShard(now):
		return forShard
	case c.sent:
		return whenSent
	case first.welcome.Draining:
		return whileDrained
	case c.config.Standby && c.second == nil && slices.ContainsFunc(first.welcome.Standbys, c.mayUseServer):
		if !c.hadStandby {
			return forFirstStandby
		}
		return forStandby
	case first.Address != c.home && (c.config.Listens || len(first.following) == 0): // the outcomes would have to be asked for again
		return toGoHome
	}
	return nil
}

func (c *Client) needOfAny() *need {
	switch {
	case c.asked || c.holdsAny() || c.first != nil && (len(c.first.open)+len(c.first.following) > 0 || c.first.owesRecall):
		return forCall
	case c.config.Listens:
		return toListen
	case c.config.KeepsTime:
		return forTime
	}
	return nil
}

// lacksShard reports whether another server may reach a shard that the client has use for, and that neither stream reaches.
func (c *Client) lacksShard(now Time) bool {
	refused := now < c.refusedUntil
	switch {
	case !refused && !c.config.Listens, c.second != nil && c.second.looks > 0:
		return false
	case c.first.cutOff():
		return true
	case c.second != nil && !c.second.cutOff() && !slices.ContainsFunc(c.first.reach.GetMissing(), c.second.misses):
		return false
	}
	anyWillDo := refused || c.first.Address == c.proxy // a call is worth a try at an address that was not named, and a balancer may lead anywhere
	return slices.ContainsFunc(c.first.reach.GetInstead(), func(address string) bool {
		return c.isInstead(address) && (anyWillDo || c.mayUse(address))
	})
}

// dialsBlindly reports whether the client can get to the servers that its own has named only by chance.
func (c *Client) dialsBlindly() bool {
	instead := c.first.reach.GetInstead()
	return len(instead) > 0 && !slices.ContainsFunc(instead, func(address string) bool { return address != c.first.Address && c.mayUse(address) })
}

// knowsOnly reports whether an address stands for several servers, and is all that the client may use.
func (c *Client) knowsOnly(address string) bool {
	return len(c.welcome.Servers) > 1 && slices.Equal(c.allAddresses(), []string{address})
}

// isInstead reports whether both streams' servers would send the client to an address.
func (c *Client) isInstead(address string) bool {
	names := func(s *Stream) bool { return s == nil || s.cutOff() || slices.Contains(s.reach.GetInstead(), address) }
	return names(c.first) && names(c.second)
}

// seek opens a stream if one is needed and due, and returns when one next will be.
func (c *Client) seek(now Time) Time {
	c.wants = c.need(now)
	if c.wants == nil {
		if c.first.speaks() || c.barred { // or else a call may be pausing
			c.stopDialling(now)
		}
		return never
	}
	if now-c.pausedAt > forgetAfter {
		c.attempts = 0
		c.tried = nil
	}
	if at := c.dialAt(); now < at {
		return at
	}
	c.dial(now)
	return c.dialAt()
}

func (c *Client) nextDialPause() Time {
	pauses, attempts := c.wants.pauses, c.attempts
	switch {
	case c.wants == forCall && c.urgent == 0 && c.welcome != nil && attempts >= max(len(pauses), len(c.welcome.Servers)):
		return allDownPause
	case c.wants == forShard && attempts > 0:
		named := slices.Compact(slices.Sorted(slices.Values(c.first.reach.GetInstead())))
		attempts -= max(len(named)-1, 0)
		if attempts <= 0 {
			return untriedPause
		}
	}
	return pauses[min(attempts, len(pauses)-1)]
}

// dialAt starts a second attempt beside one that is slow, since its server may be frozen. But all may be as slow, so the oldest goes on, and the waits double up to DialLimit.
func (c *Client) dialAt() Time {
	pauses := c.wants.pauses
	pause := c.nextDialPause()
	if c.wants != forWaiter { // whose leader counts on that pace
		pause = Time(float64(pause) * c.stretch)
	}
	at := max(c.pausedAt+pause, c.clearAt())
	opening := c.opening()
	if len(opening) == 0 {
		return at
	}
	oldest, newest := opening[0].dialledAt, opening[len(opening)-1].dialledAt
	patience := min(newest-oldest, DialLimit)
	switch {
	case len(pauses) == 1:
		return never
	case c.urgent > 0:
		patience = 0
	case c.wants == toListen:
		patience = DialLimit
	}
	return max(at, newest+max(patience, c.config.Silence))
}

func (c *Client) dial(now Time) {
	c.hadStandby = c.hadStandby || c.wants == forFirstStandby
	c.pauseDialling(now)
	if c.wants.isForHome() && c.second != nil && c.second.Address == c.home {
		c.goHome(now)
		c.arrange(now)
		return
	}
	if opening := c.opening(); len(opening) > 1 {
		c.closeStream(now, opening[1])
	}
	s := &Stream{Address: c.nextAddress(), need: c.wants, dialledAt: now, dialledWall: c.instant(now).wall}
	if c.config.Listens && (c.wants == forFirstStandby || c.wants == forStandby || c.wants.isForReach()) {
		s.StandbyFor = c.first.welcome.Server // leaders hear of it only if it proves to be of use
	}
	c.ration(now, s)
	if len(c.wants.pauses) > 1 {
		c.attempts++
	}
	if c.first == nil {
		c.address = s.Address
	}
	c.tried = append(c.tried, s.Address)
	c.streams = append(c.streams, s)
	c.out.Connect(s, handshakeLimit*c.config.Silence)
}

func (c *Client) opening() (opening []*Stream) {
	for _, s := range c.streams {
		if s.welcome == nil {
			opening = append(opening, s)
		}
	}
	return opening
}

func (c *Client) stopDialling(now Time) {
	for _, s := range c.opening() {
		c.closeStream(now, s)
	}
}

func (c *Client) pauseDialling(now Time) {
	c.pausedAt = now
	c.stretch = 1 + 2*c.config.Random()
}

// Opened takes a stream's first batch, which has a welcome.
func (c *Client) Opened(now Time, s *Stream, first Batch) {
	if s.closed {
		return
	}
	c.refund(now, s, c.config.Silence, 1)
	s.welcome = first.Welcome
	s.distance = now - s.dialledAt
	s.idleAfter = c.between(idleFrom, idleUntil)
	s.doubtedAt = never
	c.note(now, s, first)
	isNew := c.welcome == nil
	if c.first == nil {
		c.welcome = s.welcome
	}
	switch {
	case first.Leave && !c.settlesFor(s):
		c.closeStream(now, s)
	case isNew && c.leavesLeader(s):
		c.closeStream(now, s)
		c.attempts = 0
	case c.first == nil || c.improves(s):
		c.admit(now, s)
	default:
		c.closeStream(now, s)
	}
	c.pauseDialling(now)
	c.settle(now)
}

// settlesFor reports whether to use a server that says leave.
func (c *Client) settlesFor(s *Stream) bool {
	return s.welcome.Draining && !c.first.speaks() && c.attempts > min(len(c.allAddresses())-1, drainedAfter)
}

// leavesLeader is for a listener's very first server. Leaders carry the log and the links, and followers have time to spare.
func (c *Client) leavesLeader(s *Stream) bool {
	return c.config.Listens && s.Address != c.config.First && slices.Contains(s.welcome.Leaders, s.welcome.Server) && len(c.followers()) > 0
}

// improves reports whether a new stream is better than the second, or than none.
func (c *Client) improves(s *Stream) bool {
	switch {
	case !c.first.speaks():
		return true
	case s.cutOff():
		return false
	case s.need.isForHome(), s.need == whileDrained:
		return !c.first.reachesBeyond(s)
	}
	return c.second == nil || s.reachesBeyond(c.second) && s.reachesBeyond(c.first)
}

func (c *Client) admit(now Time, s *Stream) {
	c.stopDialling(now)
	c.asked = false
	c.refusedBy = nil
	c.leftCutOff = c.leftCutOff && s.cutOff()
	if !c.leftCutOff && (!c.first.speaks() || c.first.reach.GetCutOff()) {
		c.attempts = 0
	}
	if !slices.Contains(s.welcome.Servers, s.Address) {
		c.proxy = s.Address
	}
	if c.home == "" && !s.welcome.Draining {
		c.home = s.Address
	}
	if c.first == nil {
		c.putFirst(now, s)
		return
	}
	if old := c.first; s.need.isForHome() && c.second != nil && c.second.standsByFor(s) && !old.standsByFor(s) { // it moves within a site, and keeps its standby
		c.putFirst(now, s)
		c.stopFollowing(now, old)
		return
	}
	if c.second != nil {
		c.retire(now, c.second)
	}
	c.second = s
	c.first.expect(now)
	c.hurryRefused(now)
	if s.need.isForHome() {
		c.goHome(now)
	}
}

// goHome costs no call a wait: the new stream is open before the old one stops taking calls, and the old one answers what it has.
func (c *Client) goHome(now Time) {
	c.sent = false
	if c.second.looks == 0 && !c.first.reachesBeyond(c.second) {
		c.swap(now, false)
	}
}

// Failed says that a stream could not be opened. The problem is the reason, if one is known.
func (c *Client) Failed(now Time, s *Stream, problem *pb.Problem) {
	if s.closed {
		return
	}
	c.noteFailure(now, s)
	c.closeStream(now, s)
	c.pauseDialling(now)
	if refusal := c.bar(s.Address, problem); refusal != nil {
		c.barred = true
		c.asked = false
		c.attempts = 0
		c.refusedBy = nil
		c.endHeld(refusal)
	}
	c.settle(now)
}

// bar notes a failure, and returns why trying on is pointless, or nil. One server's refusal proves nothing,
// since its own certificate may be at fault. So every address must have been tried, and half must have refused.
// Once one server has accepted the client's credentials, another's refusal of them is taken for that server's fault.
func (c *Client) bar(address string, problem *pb.Problem) *pb.Problem {
	switch {
	case c.first == nil && problem.GetCode() == pb.Code_CODE_REVOKED:
		return problem
	case c.welcome != nil:
		return nil
	case c.refusedBy == nil:
		c.refusedBy = map[string]bool{}
	}
	refused := problem != nil && !Passing(problem.Code)
	if refused && !c.refusedBy[address] {
		c.refusal = problem
		c.attempts = 0 // so that wrong credentials are soon reported
	}
	c.refusedBy[address] = refused
	all, refusals := c.allAddresses(), 0
	for _, address := range all {
		refused, tried := c.refusedBy[address]
		if !tried {
			return nil
		}
		if refused {
			refusals++
		}
	}
	if 2*refusals < len(all) {
		return nil
	}
	return c.refusal
}
