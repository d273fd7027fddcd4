package door

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

const (
	// A caller may send this many bytes for each request of its rate, and in
	// any case a full batch a second.
	bytesPerRequest = 256
	// revokedRate is the bytes a second of a revoked caller, whatever its role.
	revokedRate = 64 << 10
	// readCost is the least that one read is charged, since dribbled bytes cost a system call each.
	readCost = 256
	// Decoding a request is free up to freeDecoding. Beyond that a caller may take a
	// thread's time over decodingShare. No byte takes dearestByte, unless the server stood still.
	freeDecoding  = 10 * time.Microsecond
	decodingShare = 10
	dearestByte   = 250 * time.Nanosecond
	// A caller may be refused at its rate over refusalCost, and in any case a full batch a second.
	refusalCost = 32
	// Each refusal of a defiant caller counts as this many.
	defianceCost = 4
	// A vote or release for an invented id has cost a shard, and counts as this many refusals.
	inventionCost    = 100
	maxInventionDebt = 2 * time.Second
	// A gateway that is told to stay away is read after pauses of that time over
	// gatherShare, but at most maxGather, until it has not been refused for gatherUntil.
	gatherShare = 10
	maxGather   = 100 * time.Millisecond
	gatherUntil = time.Second
	// maxReceiving is how many plain calls of one caller are read at once. The
	// others hold no more than their flow-control windows.
	maxReceiving = 8
)

// A caller is one identity, over all its connections to this door. It outlives
// them while it has calls in flight, passes or debts, so reconnecting resets nothing.
type caller struct {
	id        domain.TerminalID
	gateway   bool
	limits    domain.CallerLimits
	receiving chan struct{}
	aside     sync.Mutex // held while a long batch of frames is taken, so that they keep one thread at most

	mu        sync.Mutex
	revoked   bool       // as far as its connections have found
	conns     []*conn    // oldest first; beyond the limit, the oldest is closed
	sessions  []*session // oldest first
	listeners []*session // those that listen, oldest first
	streams   int
	calls     int // plain calls that are open
	inFlight  int // by weight
	requests  bucket
	bytes     bucket
	refusals  bucket
	refusedAt time.Duration
	gather    time.Duration // the pause between reads since then
	passes    passes
}

// A bucket lets a second's worth through at once. It holds the time at which it will be full again.
type bucket time.Duration

// take charges for n and returns the debt: how long until that would have been allowed.
func (b *bucket) take(n, perSecond int, now time.Duration) time.Duration {
	full := max(time.Duration(*b), now) + time.Duration(n)*time.Second/time.Duration(perSecond)
	*b = bucket(full)
	return max(full-now-time.Second, 0)
}

// try is take, but charges nothing if there would be a debt.
func (b *bucket) try(n, perSecond int, now time.Duration) time.Duration {
	after := *b
	debt := after.take(n, perSecond, now)
	if debt == 0 {
		*b = after
	}
	return debt
}

// chargeBytes returns how long a connection must wait before it moves more.
func (c *caller) chargeBytes(bytes int, now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	rate := max(c.limits.RequestsPerSecond*bytesPerRequest, maxMessage)
	if c.revoked {
		rate = revokedRate
	}
	return c.bytes.take(max(bytes, readCost), rate, now)
}

// restrict slows a revoked caller, and makes its connection expire. No call of its is served in
// any case. This bounds what is answered without being a call, such as HTTP/2's pings.
func (c *caller) restrict(conn *conn, expires time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revoked = true
	conn.expires = expires
}

// chargeDecoding adds to the debt that the next read meets, since some bytes cost a hundred times what others do.
func (c *caller) chargeDecoding(bytes, requests int, began, now time.Duration) {
	if took := min(now-began, time.Duration(bytes)*dearestByte) - time.Duration(requests)*freeDecoding; took > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.bytes = bucket(max(time.Duration(c.bytes), now) + took*decodingShare)
	}
}

// chargeRefusals returns how long a stream must go unread. Refusing costs the
// door too, so a caller that ignores refusals is made to wait for them.
func (c *caller) chargeRefusals(n int, retryAfter, now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gateway { // a terminal has too little to gather to pay for the pause
		c.refusedAt, c.gather = now, min(retryAfter/gatherShare, maxGather)
	}
	if c.defiant(now) {
		n *= defianceCost
	}
	return c.refusals.take(n, c.refusalRate(), now)
}

// chargeInvention adds to the debt that a caller meets when it is next refused,
// so it costs nothing while there is room for all. The caller's lock is held.
func (c *caller) chargeInvention(now time.Duration) {
	if time.Duration(c.refusals) < now+maxInventionDebt {
		c.refusals.take(inventionCost, c.refusalRate(), now)
	}
}

// chargePing is chargeRefusals for an empty batch, which does no work either.
func (c *caller) chargePing(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.refusals.take(1, c.refusalRate(), now)
}

// defiant reports whether a caller has used half of its allowance of refusals,
// as one that holds back when it is shed does not. The caller's lock is held.
func (c *caller) defiant(now time.Duration) bool {
	return time.Duration(c.refusals)-now > time.Second/2
}

func (c *caller) refusalRate() int { return max(c.limits.RequestsPerSecond/refusalCost, wire.MaxBatch) }

// readPause returns how long a connection rests between reads. While its requests
// are being refused they gather, so that one read and one write serve many.
func (c *caller) readPause(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now-c.refusedAt > gatherUntil {
		return 0
	}
	return c.gather
}

// connect files a connection under its caller.
func (d *Door) connect(who identity.Identity, newest *conn) {
	d.counts.connections.Add(1)
	d.mu.Lock()
	c := d.callers[who.Terminal]
	if c == nil {
		c = &caller{id: who.Terminal, gateway: who.Role == identity.RoleGateway, limits: d.Limits.Gateway}
		if who.Role == identity.RoleTerminal {
			c.limits = d.Limits.Terminal
		}
		c.receiving = make(chan struct{}, maxReceiving)
		d.callers[c.id] = c
	}
	newest.under.caller = c
	c.mu.Lock()
	c.conns = append(c.conns, newest)
	// The oldest goes, not the newest: it may be dead, and would lock its terminal out for minutes.
	surplus := slices.Clone(c.conns[:max(len(c.conns)-c.limits.Connections, 0)])
	c.mu.Unlock()
	d.mu.Unlock()

	for _, old := range surplus {
		d.counts.connectionsDropped.Add(1)
		old.drop()
	}
}

// disconnect reports whether the connection was still filed.
func (c *caller) disconnect(gone *conn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return remove(&c.conns, gone)
}

func remove[T comparable](from *[]T, item T) bool {
	i := slices.Index(*from, item)
	if i >= 0 {
		*from = slices.Delete(*from, i, i+1)
	}
	return i >= 0
}

func (c *caller) hangUp() {
	c.mu.Lock()
	conns := slices.Clone(c.conns)
	c.mu.Unlock()
	for _, conn := range conns {
		conn.drop()
	}
}

// open counts a stream or a plain call, until the returned function is called.
func (c *caller) open(stream bool) (func(), *domain.Problem) {
	count, most, what := &c.calls, min(c.limits.InFlight, maxOpenCalls), "plain calls"
	if stream {
		count, most, what = &c.streams, 2*c.limits.Connections, "streams"
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if *count >= most {
		return nil, domain.Refuse(domain.Quota, "%s has %d %s open at this server: let one end first", c.id, most, what).After(retrySoon)
	}
	*count++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		*count--
	}, nil
}

func (c *caller) allSessions() []*session {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.sessions)
}

// sweep drops expired passes, and returns the connections that must be cut.
func (c *caller) sweep(now time.Duration) (doomed []*conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.passes.expire(now)
	for _, s := range c.sessions {
		if s.out.stuck(now) {
			doomed = append(doomed, s.conn)
		}
	}
	for _, conn := range c.conns {
		if now > conn.expires {
			doomed = append(doomed, conn)
		}
	}
	return doomed
}

func (d *Door) forgetIdle(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.callers, func(_ domain.TerminalID, c *caller) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.conns)+c.streams+c.calls+c.inFlight+len(c.passes.held) == 0 &&
			time.Duration(max(c.requests, c.bytes, c.refusals)) <= now
	})
}

func (d *Door) caller(id domain.TerminalID) *caller {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.callers[id]
}

func (d *Door) allCallers() []*caller {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.AppendSeq(make([]*caller, 0, len(d.callers)), maps.Values(d.callers))
}

// listener returns a terminal's newest listening session, or nil.
func (d *Door) listener(id domain.TerminalID) (*caller, *session) {
	c := d.caller(id)
	if c == nil {
		return nil, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.listeners) == 0 {
		return c, nil
	}
	return c, c.listeners[len(c.listeners)-1]
}

func (d *Door) join(s *session, listen bool) {
	c := s.conn.caller()
	d.counts.sessions.Add(1)
	c.mu.Lock()
	c.sessions = append(c.sessions, s)
	c.mu.Unlock()
	if listen {
		d.listen(s)
	}
}

// listen makes s its terminal's newest listener.
func (d *Door) listen(s *session) {
	c := s.conn.caller()
	d.presence.Lock()
	defer d.presence.Unlock()
	c.mu.Lock()
	c.listeners = append(c.listeners, s)
	c.mu.Unlock()
	d.Backend.Arrive(c.id)
}

// stopListening lets the newest listener that remains take over. Invitations
// may have been lost with s, so the terminal arrives again.
func (d *Door) stopListening(s *session) {
	c := s.conn.caller()
	d.presence.Lock()
	defer d.presence.Unlock()
	c.mu.Lock()
	wasNewest := len(c.listeners) > 0 && c.listeners[len(c.listeners)-1] == s
	remove(&c.listeners, s)
	others := len(c.listeners) > 0
	c.mu.Unlock()
	switch {
	case wasNewest && others:
		d.Backend.Arrive(c.id)
	case wasNewest:
		d.Backend.Depart(c.id)
	}
}

func (d *Door) part(s *session) {
	c := s.conn.caller()
	d.counts.sessions.Add(-1)
	c.mu.Lock()
	defer c.mu.Unlock()
	remove(&c.sessions, s)
}
