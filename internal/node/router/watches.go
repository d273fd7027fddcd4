package router

import (
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A voter may take minutes. If proposers asked again every second meanwhile, a few hundred thousand
// would be a flood. So the door waits for them: it tells the leader once, and each new leader again.

// A watch is one caller's wait for an outcome. The door bounds how many each caller has.
type watch struct {
	caller domain.TerminalID
	done   func(*domain.Payment)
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
	s := &r.shards[r.topology.ShardOfAccount(id.Anchor)]
	watches := s.watches[id]
	if i := slices.IndexFunc(watches, func(old watch) bool { return old.caller == w.caller }); i >= 0 {
		displaced = watches[i].done
		watches[i] = w
		return displaced
	}
	if s.watches == nil {
		s.watches = map[domain.PaymentID][]watch{}
	}
	s.watches[id] = append(watches, w)
	if s.leader.Server != 0 {
		r.mesh.Send(s.leader.Server, &peer.Watch{Term: s.leader.Term, Payments: []domain.PaymentID{id}})
	}
	return nil
}

func (r *Router) sendWatches(shard domain.ShardID) {
	if s := &r.shards[shard]; len(s.watches) > 0 {
		r.mesh.Send(s.leader.Server, &peer.Watch{Term: s.leader.Term, Payments: slices.SortedFunc(maps.Keys(s.watches), domain.PaymentID.Compare)})
	}
}

// takeStrandedWatches removes those of the shards whose leaders are out of reach. Their
// callers then ask again, are told so, and can move to a door that is not cut off.
func (r *Router) takeStrandedWatches() (stranded []watch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.shards {
		s := &r.shards[i]
		if len(s.watches) == 0 || r.clock.Now()-s.ledAt <= answerWithin || r.led(domain.ShardID(i)) {
			continue
		}
		for _, id := range slices.SortedFunc(maps.Keys(s.watches), domain.PaymentID.Compare) {
			stranded = append(stranded, s.watches[id]...)
		}
		s.watches = nil
	}
	return stranded
}

func (r *Router) outcome(p *domain.Payment) {
	r.mu.Lock()
	s := &r.shards[r.topology.ShardOfAccount(p.ID.Anchor)]
	watches := s.watches[p.ID]
	delete(s.watches, p.ID)
	r.mu.Unlock()
	if p.State != domain.Committed && p.State != domain.Aborted {
		p = nil
	}
	for _, w := range watches {
		w.done(p)
	}
}
