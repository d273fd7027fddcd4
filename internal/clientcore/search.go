package clientcore

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// idleSpread spreads out the idle listeners that lose a server together.
	idleSpread = 200 * time.Millisecond
	// A few dead servers are no reason to slow down. But a client that finds more is not alone, and
	// all will be back in the same second. So those with nothing to send pause for up to maxIdlePause,
	// and all allow queuedLimit for a handshake: one given up half done costs as much as one finished.
	freeFailures = 3
	maxIdlePause = 2 * time.Second
	queuedLimit  = 3 * time.Second
	// Each timeout adds half to the time allowed, up to maxLimit.
	maxLimit = 16 * time.Second
	// A drained server still serves. It is used once all the others have failed, or this many.
	drainedAfter = 8
	// A client that wants a server only for its time pauses between these times before each attempt.
	timeFrom, timeUntil = 5 * time.Second, 15 * time.Second
)

// DialLimit is the longest that a driver should wait for TCP to connect, unless Config.Silence is longer.
// The kernel's pauses double, so in a long attempt a client would sleep through its server's return.
const DialLimit = 3 * time.Second

// A search tries one server at a time until one welcomes the client.
type search struct {
	stream   *Stream // nil during a pause
	at       Time    // when the pause ends
	idle     bool    // no call has needed it yet
	forTime  bool    // nor does the client listen: it is only for Config.KeepsTime
	failures int
	limit    time.Duration // for the next attempt

	// While a call is urgent, other servers are tried beside a handshake that is slow, each for a short time.
	// The slow one goes on, since all may be as slow. Otherwise a frozen server would hold a waiter for maxLimit.
	second   *Stream
	secondAt Time // never, until that is needed

	// refusedBy has the addresses that were tried before any welcome, and whether each refused the client for good.
	refusedBy map[string]bool
	refusal   *pb.Problem // the last such
}

func (c *Client) newSearch() *search {
	return &search{limit: max(c.config.Silence, min(c.silence(), queuedLimit)), secondAt: never}
}

// endSearch gives up every attempt but the one that has succeeded, if any.
func (c *Client) endSearch(now Time, found *Stream) {
	if c.search == nil {
		return
	}
	for _, s := range []*Stream{c.search.stream, c.search.second} {
		if s != nil && s != found {
			c.closeStream(now, s)
		}
	}
	c.search = nil
}

func (c *Client) secondLimit() time.Duration { return c.config.Silence * 3 / 2 }

func (c *Client) nextSecondTry() Time {
	if s := c.search; s != nil && c.urgent > 0 && s.stream != nil && s.second == nil && s.limit > c.secondLimit() {
		return s.secondAt
	}
	return never
}

func (c *Client) trySecondServer(now Time) {
	c.tried = c.nextAddress()
	if c.tried == c.search.stream.Address {
		c.tried = c.nextAddress()
	}
	c.search.second = &Stream{Address: c.tried, dialledAt: now}
	c.out.Connect(c.search.second, c.secondLimit())
}

// Connect looks for a server now, if there is none, without waiting for a call to need one.
func (c *Client) Connect(now Time) {
	if c.main == nil && !c.closed {
		c.needServer(now)
	}
}

// Adopt makes a stream that the driver has opened the main stream of a new Client.
func (c *Client) Adopt(now Time, s *Stream, welcome *pb.Welcome, first Batch) {
	s.welcome = welcome
	c.idClock.hear(now, first)
	c.use(now, s)
	c.planStandby(now, true)
}

func (c *Client) searchIdly(now Time) {
	c.search = c.newSearch()
	c.search.at = now + c.between(0, idleSpread)
	c.search.idle = true
}

func (c *Client) searchForTime(now Time) {
	c.search = &search{at: now + c.between(timeFrom, timeUntil), idle: true, forTime: true, limit: max(c.config.Silence, queuedLimit), secondAt: never}
}

// needServer starts a search, or hurries one that was idle. One that was for the time is too slow for a call.
func (c *Client) needServer(now Time) {
	if c.search != nil && c.search.forTime {
		if s := c.search.stream; s != nil {
			s.closed = true
			c.out.Close(s)
		}
		c.search = nil
	}
	if c.search != nil && !c.search.idle {
		return
	}
	if c.search == nil {
		c.search = c.newSearch()
	}
	c.search.idle = false
	if c.search.stream == nil {
		c.tryServer(now, c.nextAddress())
	}
}

func (c *Client) tryServer(now Time, address string) {
	c.tried = address
	c.search.stream, c.search.at = &Stream{Address: address, dialledAt: now}, never
	c.out.Connect(c.search.stream, c.search.limit)
}

// nextAddress starts at a random server, and then takes them in turn. It starts in
// another site if it can, since whatever was wrong may be wrong with the whole site.
func (c *Client) nextAddress() string {
	if c.search.failures == 0 {
		if c.tried == "" && c.config.First != "" {
			return c.config.First
		}
		if elsewhere := c.otherSites(); len(elsewhere) > 0 {
			return c.pick(elsewhere)
		}
	}
	all := scattered(c.allAddresses())
	last := slices.Index(all, c.tried)
	if c.search.failures > 0 || len(all) == 1 {
		return all[(last+1)%len(all)]
	}
	if last >= 0 {
		all = slices.Delete(all, last, last+1)
	}
	return c.pick(all)
}

// scattered takes addresses from each half of a list by turns. Servers are listed by shard, so
// neighbours fail together, and a search that took them in order would wait for each of a silent shard's.
// Fewer than six are not two shards, and keep their order.
func scattered(all []string) (order []string) {
	if len(all) < 6 {
		return all
	}
	half := (len(all) + 1) / 2
	front, back := all[:half], all[half:]
	if len(back) == half { // the halves may repeat the same run of sites, so one is shifted
		back = slices.Concat(back[half-1:], back[:half-1])
	}
	for i, address := range front {
		order = append(order, address)
		if i < len(back) {
			order = append(order, back[i])
		}
	}
	return order
}

// allAddresses returns those that were given, and then those that were learnt, each once.
func (c *Client) allAddresses() (all []string) {
	for i, address := range slices.Concat(c.config.Servers, c.welcome.GetServers()) {
		if (i < len(c.config.Servers) || !c.config.OnlyThese) && !slices.Contains(all, address) {
			all = append(all, address)
		}
	}
	return all
}

// learnAddresses takes the addresses from a stream's later welcome. The driver may be reading the first, so that is copied.
func (c *Client) learnAddresses(s *Stream, servers []string) {
	updated := proto.CloneOf(s.welcome)
	updated.Servers = servers
	if c.welcome == s.welcome {
		c.welcome = updated
	}
	s.welcome = updated
}

// addresses returns those of the last welcome's servers that are wanted, and may be used.
func (c *Client) addresses(wanted func(server uint32) bool) (addresses []string) {
	for i, address := range c.welcome.GetServers() {
		if wanted(uint32(i+1)) && (!c.config.OnlyThese || slices.Contains(c.config.Servers, address)) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (c *Client) otherSites() []string {
	return c.addresses(func(server uint32) bool { return slices.Contains(c.welcome.Standbys, server) })
}

// Opened takes a stream's first batch, which has a welcome. If it says leave, the driver must not report that again.
func (c *Client) Opened(now Time, s *Stream, welcome *pb.Welcome, first Batch) {
	if s.closed {
		return
	}
	if first.Leave && !c.settlesFor(s, welcome) {
		c.Failed(now, s, nil, false)
		return
	}
	s.welcome, s.window = welcome, int(first.Window)
	s.roundTrip = min((now-s.dialledAt)/2, maxRoundTrip)
	if c.spare(s) { // until it shows otherwise, it is no nearer than the server in use
		s.roundTrip = max(s.roundTrip, c.main.roundTrip)
	}
	c.idClock.hear(now, first)
	switch {
	case s == c.standby:
		c.openedStandby(now)
	case s == c.home.stream:
		c.openedHome(now, s)
	case s.aside:
		c.openedSide(now)
	case c.welcome == nil && c.leaveLeader(now, s):
	default:
		c.endSearch(now, s)
		first := !c.used
		c.use(now, s)
		c.planStandby(now, first)
	}
	c.settle(now)
}

// settlesFor learns the addresses in a welcome that says leave, and reports whether to stay all the same.
func (c *Client) settlesFor(s *Stream, welcome *pb.Welcome) bool {
	if c.spare(s) || s.aside {
		return false
	}
	if !c.used {
		c.welcome = welcome
	}
	return welcome.Draining && c.search.failures >= min(len(c.allAddresses())-1, drainedAfter)
}

func (c *Client) spare(s *Stream) bool { return s == c.standby || s == c.home.stream }

// leaveLeader tries a follower if a listener's first server leads. Leaders carry the log and the
// links, and followers have time to spare. Later on, any server that answers is good enough.
func (c *Client) leaveLeader(now Time, s *Stream) bool {
	leads := func(server uint32) bool { return slices.Contains(s.welcome.Leaders, server) }
	if !c.config.Listens || s != c.search.stream || s.Address == c.config.First || !leads(s.welcome.Server) {
		return false
	}
	c.welcome = s.welcome
	followers := c.addresses(func(server uint32) bool { return !leads(server) })
	if len(followers) == 0 {
		return false
	}
	c.closeStream(now, s)
	c.tryServer(now, c.pick(followers))
	return true
}

// use makes s the main stream.
func (c *Client) use(now Time, s *Stream) {
	c.main, c.welcome, c.tried, c.used = s, s.welcome, s.Address, true
	s.quietSince, s.idleAfter, s.doubtedAt = now, c.between(idleFrom, idleUntil), never
	c.planReturn(now)
}

// Failed says that a stream could not be opened. The problem is the reason, if one is known.
func (c *Client) Failed(now Time, s *Stream, problem *pb.Problem, timedOut bool) {
	if s.closed {
		return
	}
	spare := c.spare(s)
	c.closeStream(now, s)
	switch {
	case spare, s.aside:
	case problem.GetCode() == pb.Code_CODE_REVOKED:
		c.endSearch(now, nil)
		c.endHeld(problem)
	case c.barred(s.Address, problem):
		refusal := c.search.refusal
		c.endSearch(now, nil)
		c.endHeld(refusal)
	case s == c.search.second:
		c.search.second = nil
		c.search.failures++
		c.search.secondAt = now + c.backoff(c.search.failures, maxPause)
	case c.search.refusedBy[s.Address] && c.search.failures < len(c.config.Servers):
		c.search.failures++ // with no pause, so that wrong credentials are soon reported
		c.tryServer(now, c.nextAddress())
	default:
		c.searchOn(now, timedOut)
	}
	c.settle(now)
}

// barred notes a failure, and reports whether trying on is pointless. One server's refusal proves nothing,
// since its own certificate may be at fault. So every address must have been tried, and half must have refused.
// Once one server has accepted the client's credentials, another's refusal of them is taken for that server's fault.
func (c *Client) barred(address string, problem *pb.Problem) bool {
	if c.welcome != nil {
		return false
	}
	search := c.search
	if search.refusedBy == nil {
		search.refusedBy = map[string]bool{}
	}
	search.refusedBy[address] = problem != nil && !Passing(problem.Code)
	if search.refusedBy[address] {
		search.refusal = problem
	}
	all, refusals := c.allAddresses(), 0
	for _, address := range all {
		refused, tried := search.refusedBy[address]
		if !tried {
			return false
		}
		if refused {
			refusals++
		}
	}
	return 2*refusals >= len(all)
}

func (c *Client) searchOn(now Time, timedOut bool) {
	search := c.search
	search.stream, search.at = nil, now
	search.failures++
	if search.forTime {
		search.at += c.between(timeFrom, timeUntil)
		return
	}
	if timedOut {
		search.limit = max(search.limit, min(search.limit*3/2, maxLimit))
	}
	if search.failures <= freeFailures {
		return
	}
	longest := maxPause
	if search.idle {
		longest = maxIdlePause
	}
	search.at += c.backoff(search.failures-freeFailures-1, longest)
	search.limit = max(search.limit, queuedLimit)
}
