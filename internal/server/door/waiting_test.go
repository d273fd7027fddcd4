package door

import (
	"encoding/base64"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// connectAlice returns once the stream of any connection that it evicted has ended.
func (r *rig) connectAlice() stream {
	s := r.connect(alice, false)
	r.eventually("each stream has a connection", func() bool {
		c := r.door.caller(alice.Terminal)
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.streams == len(c.conns)
	})
	return s
}

// connectWaiter adds a connection of alice's that has asked for its place in a queue, and returns the door's end of it.
// It dates that in the future, so that no delay of the test's own makes it a silent one.
func (r *rig) connectWaiter() *conn {
	r.connectAlice().do(&pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: &pb.Resource{Account: 1}, Ticket: 1}}})
	conns := r.connsOfAlice()
	newest := conns[len(conns)-1]
	if newest.claimsUntil.Load() != 0 {
		newest.claimsUntil.Add(int64(time.Hour))
	}
	return newest
}

func (r *rig) connsOfAlice() []*conn {
	c := r.door.caller(alice.Terminal)
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.conns)
}

func TestATerminalsWaitersDoNotEvictEachOther(t *testing.T) {
	const connections, claims = 2, 6 // which together are more than its streams
	overBoth(t, func(t *testing.T, r *rig) {
		var waiters []*conn
		for range claims {
			waiters = append(waiters, r.connectWaiter())
		}
		for range 3 * connections {
			r.connectAlice()
		}
		if open := r.connsOfAlice(); len(open) != claims+connections || !slices.Equal(open[:claims], waiters) {
			t.Fatalf("%d connections are open: want all %d waiters', and %d others", len(open), claims, connections)
		}

		waiters[3].claimsUntil.Store(1)
		r.connectAlice()
		if slices.Contains(r.connsOfAlice(), waiters[3]) {
			t.Error("a waiter that has fallen silent is still spared")
		}

		for range 2 * claims {
			r.connectWaiter()
		}
		if open := len(r.connsOfAlice()); open != claims+connections {
			t.Errorf("a terminal that waits on every connection has %d, and not %d", open, claims+connections)
		}
	}, func(c *Config) {
		c.Limits.Terminal.Connections = connections
		c.Limits.Shard.ClaimsPerTerminal = claims
	})
}

// Otherwise a new holder would need another handshake before its first renewal, and a short lease could run out.
func TestAConnectionIsSparedFromWhenItAsksForALease(t *testing.T) {
	r := newRig(t)
	r.connectAlice().do(&pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Resource: &pb.Resource{Account: 1}, Ticket: 1}}})
	if r.connsOfAlice()[0].claimsUntil.Load() == 0 {
		t.Error("its terminal's later connections would evict it")
	}
}

// A follower asks again at once, so it would spin if an empty page came at once.
func TestAFollowerAtTheEndOfAPeriodIsKeptWaiting(t *testing.T) {
	r := newRig(t)
	// Period 1, with every shard's place and end at zero.
	shards := r.door.Topology.Shards()
	cursor := make([]byte, 2*shards+3)
	cursor[0] = 2
	cursor[shards+2] = 1

	began := time.Now()
	page := must(r.clearing(alice).Feed(t.Context(), &pb.FeedRequest{Cursor: base64.RawURLEncoding.EncodeToString(cursor), Wait: true}))
	if took := time.Since(began); took < time.Second || page.More || len(page.Postings) > 0 {
		t.Errorf("after %v, the page is %v", took, page)
	}
}

func TestOneMembersPaymentsLeaveWatchesForAnothers(t *testing.T) {
	const stranger, own = 1, 2
	c, taken := new(caller), 0
	c.setLimits(domain.CallerLimits{})
	for c.addWatch(stranger) {
		taken++
	}
	if taken != c.backlog() || !c.addWatch(own) {
		t.Errorf("a stranger's payments took %d watches, and must leave some beyond %d", taken, c.backlog())
	}
}

func TestConnectionsThatTheDoorKeepsWaitingDoNotEvictEachOther(t *testing.T) {
	const now = time.Minute
	c := new(caller)
	c.setLimits(domain.CallerLimits{Connections: 2})
	for _, until := range []time.Duration{now - 2*time.Second, now - time.Millisecond, time.Hour, time.Hour, 0, 0, 0} {
		one := &conn{under: new(metered)}
		one.under.pausedUntil.Store(int64(until))
		c.conns = append(c.conns, one)
	}
	c.conns[4].claimsUntil.Store(int64(2 * now))
	if closed := c.surplus(now, 4); len(closed) != 1 || closed[0] != c.conns[0] {
		t.Errorf("%d are closed, and not just the one that has had time to ask", len(closed))
	}
	if closed := c.surplus(now, 3); len(closed) != 2 || closed[1] != c.conns[3] {
		t.Errorf("%d are closed, when only three may be spared and one has a claim", len(closed))
	}
}
