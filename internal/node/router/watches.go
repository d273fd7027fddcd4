package router

import (
	"container/list"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A voter may take minutes. If proposers asked again every second meanwhile, a few hundred thousand
// would be a flood. So the door waits for them: it tells the leader once, and each new leader again.

// retoldEachTick is how many watches all doors together tell a leader of again in a tick. Otherwise: a member
// waits at every door for payments that it leaves open; a new leader hears of millions at once, and is deposed.
const retoldEachTick = 8192

// A watch is one caller's wait for an outcome. The door bounds how many each caller has.
type watch struct {
	caller domain.TerminalID
	done   func(*domain.Payment)
}

// watches are those of one shard.
type watches struct {
	// Invariant: each payment is in the list of its proposer's member, and no list is empty.
	byPayment map[domain.PaymentID]*watchedPayment
	byMember  map[domain.MemberID]*watchList
	retelling bool // some list may have untold payments
}

type watchedPayment struct {
	id      domain.PaymentID
	watches []watch
	place   *list.Element
}

type watchList struct {
	list.List     // of *watchedPayment
	untold    int // the leader knows of all but so many at the front
}

// Watch calls done with the outcome of a payment that a leader has said is pending. If
// the same caller watches it again first, or must ask for itself, done is called with nil.
// It must not block.
func (r *Router) Watch(caller domain.TerminalID, id domain.PaymentID, done func(*domain.Payment)) {
	if displaced := r.watch(id, watch{caller, done}); displaced != nil {
		displaced(nil)
	}
}

func (r *Router) watch(id domain.PaymentID, w watch) (displaced func(*domain.Payment)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.shards[r.routes.ShardOfAccount(id.Anchor)]
	p := s.watches.findOrAdd(id)
	if i := slices.IndexFunc(p.watches, func(old watch) bool { return old.caller == w.caller }); i >= 0 {
		displaced = p.watches[i].done
		p.watches[i] = w
		return displaced
	}
	p.watches = append(p.watches, w)
	if s.leader.Replica != 0 {
		r.mesh.SendToReplica(s.leader.Replica, &peer.Watch{Term: s.leader.Term, Payments: []domain.PaymentID{id}})
	}
	return nil
}

func (ws *watches) findOrAdd(id domain.PaymentID) *watchedPayment {
	if p := ws.byPayment[id]; p != nil {
		return p
	}
	if ws.byPayment == nil {
		ws.byPayment = map[domain.PaymentID]*watchedPayment{}
		ws.byMember = map[domain.MemberID]*watchList{}
	}
	member := id.Member()
	if ws.byMember[member] == nil {
		ws.byMember[member] = new(watchList)
	}
	p := &watchedPayment{id: id}
	p.place = ws.byMember[member].PushBack(p)
	ws.byPayment[id] = p
	return p
}

func (ws *watches) remove(id domain.PaymentID) []watch {
	p, member := ws.byPayment[id], id.Member()
	if p == nil {
		return nil
	}
	delete(ws.byPayment, id)
	ws.byMember[member].Remove(p.place)
	if ws.byMember[member].Len() == 0 {
		delete(ws.byMember, member)
	}
	return p.watches
}

// all returns the payments in a fixed order.
func (ws *watches) all() (payments []*watchedPayment) {
	for _, member := range slices.Sorted(maps.Keys(ws.byMember)) {
		for e := ws.byMember[member].Front(); e != nil; e = e.Next() {
			payments = append(payments, e.Value.(*watchedPayment))
		}
	}
	return payments
}

// retell notes that the leader may know of none.
func (ws *watches) retell() {
	for _, l := range ws.byMember {
		l.untold = l.Len()
	}
	ws.retelling = true
}

// takeUntold returns about so many payments, shared out by member.
func (ws *watches) takeUntold(most int) (ids []domain.PaymentID) {
	if !ws.retelling {
		return nil
	}
	members := slices.DeleteFunc(slices.Sorted(maps.Keys(ws.byMember)), func(m domain.MemberID) bool { return ws.byMember[m].untold == 0 })
	for _, member := range members {
		l := ws.byMember[member]
		n := min(l.untold, l.Len(), max(most/len(members), 1))
		l.untold = min(l.untold, l.Len()) - n
		for range n {
			ids = append(ids, l.Front().Value.(*watchedPayment).id)
			l.MoveToBack(l.Front())
		}
	}
	ws.retelling = len(ids) > 0
	return ids
}

func (r *Router) sendSomeWatches(s *shardState) {
	ids := s.watches.takeUntold(retoldEachTick / len(r.topology.Machines()))
	if len(ids) > 0 {
		r.mesh.SendToReplica(s.leader.Replica, &peer.Watch{Term: s.leader.Term, Payments: ids})
	}
}

// takeStrandedWatches removes those of the shards whose leaders are out of reach. Their
// callers then ask again, are told so, and can move to a door that is not cut off.
func (r *Router) takeStrandedWatches() (stranded []watch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.shards {
		s := &r.shards[i]
		if r.clock.Now()-s.ledAt <= outageAfter || r.led(domain.ShardID(i)) {
			continue
		}
		for _, p := range s.watches.all() {
			stranded = append(stranded, p.watches...)
		}
		s.watches = watches{}
	}
	return stranded
}

func (r *Router) outcome(p *domain.Payment) {
	r.mu.Lock()
	ended := r.shards[r.routes.ShardOfAccount(p.ID.Anchor)].watches.remove(p.ID)
	r.mu.Unlock()
	if !p.State.Final() && p.State != domain.Authorised {
		p = nil
	}
	for _, w := range ended {
		w.done(p)
	}
}
