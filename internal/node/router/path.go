package router

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

const (
	// maxInTransit bounds the cost of the calls that one door has sent, and their leader has yet to take in.
	maxInTransit = 2048
	receiptEvery = maxInTransit / 4
)

// A path is the way from this door to one leader. On the way, calls are first come, first served. So few
// are let onto it at a time, and the rest wait here, where members take turns as they do at the leader.
// Otherwise a member with many callers could put seconds of work ahead of everyone's, and of Raft's.
type path struct {
	// These are costs, since this door started.
	sent, wanted, received uint64
	readAhead              uint64                     // sent, as it was after the last read of an operator's that did not wait for room
	waiting                *admission.Queue[*pending] // nil unless any call waits
}

func (p *path) room() int { return maxInTransit - int(p.sent-p.received) }

// offer sends a call to its leader, now or in its member's turn.
func (r *Router) offer(p *pending, now time.Duration) {
	s, class := &r.shards[p.shard], p.call.Class()
	if class == call.Control && !call.Reads(p.call.Request) || s.waiting == nil && s.room() > 0 {
		r.send(p, now)
		return
	}
	if class == call.Control && s.readAhead <= s.received { // one at a time, or bulk reads would keep the path full
		r.send(p, now)
		s.readAhead = s.sent
		return
	}
	if s.waiting == nil {
		s.waiting = admission.NewQueue[*pending](admission.Unlimited{})
	}
	var queued bool
	if cost := admission.Cost(p.call.Request); class == call.Control {
		queued = s.waiting.AddRead(p, p.call.Caller, cost, now)
	} else {
		queued = s.waiting.Add(p, admission.Work{Member: p.call.Caller.Member(), Class: class, Cost: cost}, now)
	}
	if !queued {
		p.giveUp()
	}
}

// giveUp leaves a call to be answered at its deadline.
func (p *pending) giveUp() {
	p.due = false
	p.marked = true
}

func (r *Router) send(p *pending, now time.Duration) {
	s := &r.shards[p.shard]
	p.due = false
	p.sends++
	r.ask = peer.Ask{Term: s.leader.Term, Tag: p.tag, Hold: p.holdUntil - now, Expires: p.expires, Call: p.call}
	r.mesh.SendToReplica(s.leader.Replica, &r.ask)
	s.sent += uint64(admission.Cost(p.call.Request))
	if s.sent-s.wanted >= receiptEvery {
		s.wanted = s.sent
		r.mesh.SendToReplica(s.leader.Replica, &peer.ReceiptWanted{Sent: s.sent})
	}
}

// sendCalls offers a shard's calls afresh: all that are unanswered, or only those that are due.
func (r *Router) sendCalls(shard domain.ShardID, all bool) {
	now := r.clock.Now()
	r.shards[shard].waiting = nil
	for _, p := range r.calls {
		if p != nil && p.shard == shard && (all || p.due) {
			p.due = true
			r.offer(p, now)
		}
	}
}

func (r *Router) receipt(from domain.ReplicaID, m *peer.Receipt) {
	r.mu.Lock()
	r.follow()
	s, now := &r.shards[r.topology.ShardOf(from)], r.clock.Now()
	s.received = max(s.received, min(m.Sent, s.sent))
	waited := s.waiting != nil
	for s.waiting != nil && s.room() > 0 {
		s.waiting.Take(now, s.room(), func(p *pending, verdict admission.Verdict) { r.take(p, verdict, now) })
		if s.waiting.Len() == 0 {
			s.waiting = nil
		}
	}
	r.mu.Unlock()
	if waited {
		r.mesh.HurryToReplica(from)
	}
}

func (r *Router) take(p *pending, verdict admission.Verdict, now time.Duration) {
	switch {
	case !r.unanswered(p):
	case verdict == admission.Dropped:
		p.giveUp()
	default:
		p.marked = p.marked || verdict == admission.Marked
		r.send(p, now)
	}
}
