package router

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// follow takes in the shards that have been born since it was last called. The caller has locked r.
//
// What was about a key that has moved goes to its new shard, as it would go to a new leader. A call that
// is addressed to a shard stays with it, and is refused there if its sender counted on the old shards.
func (r *Router) follow() {
	routes := r.topology.Fixed()
	if routes == r.routes {
		return
	}
	r.routes = routes
	for len(r.shards) < routes.Shards() {
		child := domain.ShardID(len(r.shards))
		r.shards = append(r.shards, shardState{leader: r.mesh.Leader(child), ledAt: r.clock.Now(), lapsed: true})
	}
	for _, p := range r.calls {
		if p != nil && p.call.Request.Shard(routes) != p.shard {
			r.shards[p.shard].waiting = nil // its other calls are still due
			r.shards[p.shard].lapsed = true
			p.shard = p.call.Request.Shard(routes)
			p.due = true
		}
	}
	for shard := range domain.ShardID(len(r.shards)) {
		r.moveWatches(shard)
	}
	for _, w := range r.following.waiters { // their cursors lack the new shards
		w.deadline = r.clock.Now()
	}
}

func (r *Router) moveWatches(from domain.ShardID) {
	old := &r.shards[from].watches
	for _, p := range old.all() {
		if to := r.routes.ShardOfAccount(p.id.Anchor); to != from {
			r.shards[to].watches.findOrAdd(p.id).watches = old.remove(p.id)
			r.shards[to].watches.byMember[p.id.Member()].untold++
			r.shards[to].watches.retelling = true
		}
	}
}
