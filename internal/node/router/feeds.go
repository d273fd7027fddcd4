package router

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// Callers that follow a feed wait at their door. However many they are, it subscribes once
// to each shard's leader, which then says whose the new postings are. An idle feed sends nothing.

const (
	// subscribeFor is how long the subscriptions last after a caller last came.
	subscribeFor = 5 * time.Second
	// trustFor is how long a shard may be silent or leaderless. Then callers read it, and so learn what is wrong.
	trustFor = time.Second
)

// feedState is what a door knows of one shard's postings.
type feedState struct {
	// Invariant (no gap): of the postings after since, and up to through, no member has one with a
	// number above its entry in last. Member 0, the operators, is taken to have them all.
	since, through uint64
	last           map[domain.MemberID]uint64

	subscription subscription
	askedAt      time.Duration
	currentAt    time.Duration // when a live leader was last known to be reporting
}

type subscription uint8

const (
	unsubscribed subscription = iota
	asked
	reporting
)

type following struct {
	waiters  []*feedWaiter                     // in order of arrival. The door's windows bound how many there are.
	byMember map[domain.MemberID][]*feedWaiter // those that still wait, in order

	until time.Duration // the subscriptions are wanted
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
	r.follow()
	f.until = now + subscribeFor
	for i, cursor := range cursors {
		s := &r.shards[i]
		foreign := !domain.SameLife(cursor, s.feeds.through) // only the shard can judge it
		if foreign || r.mesh.Unlisted() > 0 || cursor < max(s.feeds.since, s.feeds.last[member]) || s.feeds.subscription == unsubscribed || now-s.feeds.currentAt > trustFor {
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
func (r *Router) noteReport(from domain.ReplicaID, m *peer.PostingsReport) (woken []*feedWaiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.follow()
	shard := &r.shards[r.topology.ShardOf(from)]
	s := &shard.feeds
	if s.subscription == asked && from == shard.leader.Replica {
		s.subscription = reporting
		s.currentAt = r.clock.Now()
	}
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

// tendFeeds begins and ends subscriptions, and returns the waiters that are out of time.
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
	for i := range r.shards {
		s := &r.shards[i]
		switch wanted := now < f.until; {
		case !wanted && s.feeds.subscription == unsubscribed, !r.led(domain.ShardID(i)):
		case !wanted:
			s.feeds.subscription = unsubscribed
			r.mesh.SendToReplica(s.leader.Replica, &peer.Subscribe{End: true})
		case s.feeds.subscription == reporting:
			s.feeds.currentAt = now
		case wanted && (s.feeds.subscription == unsubscribed || now-s.feeds.askedAt > trustFor/2):
			r.subscribe(s)
		}
	}
	return overdue
}

func (r *Router) subscribe(s *shardState) {
	s.feeds.subscription = asked
	s.feeds.askedAt = r.clock.Now()
	r.mesh.SendToReplica(s.leader.Replica, &peer.Subscribe{After: s.feeds.through})
}

// resubscribe is for a leader that may know nothing of this door.
func (r *Router) resubscribe(s *shardState) {
	if s.feeds.subscription != unsubscribed {
		r.subscribe(s)
	}
}
