package router

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// Callers that follow a feed wait at their door. However many they are, it asks each shard one question:
// whose are the new postings? Replicas keep nothing for it, so nothing is lost when one fails.

const (
	// queryEvery is how often each shard is asked. Its replicas take turns.
	queryEvery = 50 * time.Millisecond
	// queryFor is how long the asking goes on after a caller last came.
	queryFor = 5 * time.Second
	// trustFor is how long a shard may be silent or leaderless. Then callers read it, and so learn what is wrong.
	trustFor = time.Second
)

// feedState is what a door knows of one shard's postings.
type feedState struct {
	// Invariant (no gap): of the postings after since, and up to through, no member has one with a
	// number above its entry in last. Member 0, the operators, is taken to have them all.
	since, through uint64
	last           map[domain.MemberID]uint64
	heardAt        time.Duration
}

type following struct {
	waiters  []*feedWaiter                     // in order of arrival. The door's windows bound how many there are.
	byMember map[domain.MemberID][]*feedWaiter // those that still wait, in order

	queryAt, queryUntil time.Duration
	queries             int
}

// Invariant (no gap): while it waits, its member has no posting after its cursor and up to that shard's through.
type feedWaiter struct {
	member   domain.MemberID
	cursors  []uint64
	deadline time.Duration
	done     func(more bool)
	released bool
}

// AwaitPostings takes a member's cursor on each shard, and returns the shards that may have postings for it. If
// there are none, done is called once: when there may be some, or else in time for the deadline of a call that has waited so long. It must not block.
// Until then the cursors are the router's, which moves them past other members' postings.
func (r *Router) AwaitPostings(member domain.MemberID, cursors []uint64, waited time.Duration, done func(more bool)) (unread []domain.ShardID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, now := &r.following, r.clock.Now()
	f.queryUntil = now + queryFor
	for i, cursor := range cursors {
		s := &r.shards[i]
		foreign := !domain.SameLife(cursor, s.feeds.through) // only the shard can judge it
		if foreign || cursor < max(s.feeds.since, s.feeds.last[member]) || now-min(s.feeds.heardAt, s.ledAt) > trustFor {
			unread = append(unread, domain.ShardID(i))
		} else {
			cursors[i] = max(cursor, s.feeds.through)
		}
	}
	if len(unread) > 0 {
		return unread
	}
	if f.byMember == nil {
		f.byMember = map[domain.MemberID][]*feedWaiter{}
	}
	w := &feedWaiter{member: member, cursors: cursors, deadline: now + call.HoldFor(waited), done: done}
	f.waiters = append(f.waiters, w)
	f.byMember[member] = append(f.byMember[member], w)
	return nil
}

// noteReport returns the waiters that may now have postings to read.
func (r *Router) noteReport(shard domain.ShardID, m *peer.PostingsReport) (woken []*feedWaiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.shards[shard].feeds
	s.heardAt = r.clock.Now()
	if m.Through <= s.through {
		return nil
	}
	if m.After > s.through { // nobody knows whose those between are
		s.since = m.After
		for _, w := range r.following.waiters {
			woken = r.release(woken, w)
		}
		clear(r.following.byMember)
	}
	if s.last == nil {
		s.last = map[domain.MemberID]uint64{}
	}
	for _, member := range append(slices.Clip(m.Owners), 0) {
		s.last[member] = m.Through
		for _, w := range r.following.byMember[member] {
			woken = r.release(woken, w)
		}
		delete(r.following.byMember, member)
	}
	s.through = m.Through
	return woken
}

// release ends a wait, unless it has ended, and adds it to a list.
func (r *Router) release(list []*feedWaiter, w *feedWaiter) []*feedWaiter {
	if w.released {
		return list
	}
	w.released = true
	for i := range w.cursors {
		w.cursors[i] = max(w.cursors[i], r.shards[i].feeds.through)
	}
	return append(list, w)
}

func wake(waiters []*feedWaiter, more bool) {
	for _, w := range waiters {
		w.done(more)
	}
}

// tendFeeds sends the queries that are due, and returns the waiters that are out of time.
func (r *Router) tendFeeds() (overdue []*feedWaiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, now := &r.following, r.clock.Now()
	f.waiters = slices.DeleteFunc(f.waiters, func(w *feedWaiter) bool {
		if !w.released && w.deadline <= now {
			f.byMember[w.member] = slices.DeleteFunc(f.byMember[w.member], func(other *feedWaiter) bool { return other == w })
			overdue = r.release(overdue, w)
		}
		return w.released
	})
	if f.queryAt <= now && now < f.queryUntil {
		f.queryAt = max(f.queryAt+queryEvery, now+queryEvery/2) // a tick that is a little early does not skip a turn
		f.queries++
		for shard := range r.shards {
			r.queryPostings(domain.ShardID(shard))
		}
	}
	return overdue
}

func (r *Router) queryPostings(shard domain.ShardID) {
	replicas := r.topology.Replicas(shard)
	for i := range replicas {
		if next := replicas[(r.following.queries+i)%len(replicas)]; r.mesh.ReplicaAlive(next) {
			r.mesh.SendToReplica(next, &peer.PostingsQuery{After: r.shards[shard].feeds.through})
			r.mesh.HurryToReplica(next)
			return
		}
	}
}
