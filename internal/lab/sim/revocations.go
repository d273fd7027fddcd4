package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// revokeSoon has an operator revoke the thief while faults last, on each shard at another time.
func (l *load) revokeSoon() {
	l.soon(faultsFor, func() {
		for shard := range domain.ShardID(l.shards) {
			l.soon(time.Second, func() {
				l.operator.insist(&call.Revoke{OnShard: call.OnShard{To: shard}, Terminal: thief}, 6, ignore)
			})
		}
	})
}

// awaitDoors checks that every door comes to admit terminals, but not one that every shard has revoked.
func (w *world) awaitDoors() {
	revoked := !slices.ContainsFunc(w.oracle.truths, func(t *truth) bool { return !t.IsRevoked(thief) })
	lags := func(s *server) bool { return s.door() == nil || revoked && !s.door().core.Revoked(thief) }
	if !w.poll(answerWithin, func() bool { return !slices.ContainsFunc(w.hosts, lags) }) && w.failure == nil {
		w.fail("revocation", "the faults are over, and %v admits nobody, or admits %v", w.hosts[slices.IndexFunc(w.hosts, lags)], thief)
	}
}

// revocationRules check that a shard that has revoked the thief does nothing more for it.
type revocationRules struct {
	*oracle
	revoked map[domain.ShardID]bool // as of the last entry
}

func (r *revocationRules) sent(a *attempt) (judge func(call.Answer)) {
	barred := a.Caller == thief && r.revoked[a.Request.Shard(r.world.topology)]
	return func(answer call.Answer) {
		if _, refused := answer.(*domain.Problem); barred && !refused {
			r.world.fail("revocation", "%v had been revoked when it sent %s, and was told %s", thief, describe(a.Request), describe(answer))
		}
	}
}

// applied comes after the rules of payments, and before those of controls.
func (r *revocationRules) applied(t *truth, entry *shard.Entry, results []shard.Result) {
	before := r.revoked[t.Self]
	for i, c := range entry.Calls {
		_, refused := results[i].Answer.(*domain.Problem)
		if c.Caller == thief && r.revoked[t.Self] && !refused {
			r.world.fail("revocation", "%v is revoked, and shard %d has carried out %s", thief, t.Self, describe(c.Request))
		}
		if revokesThief(c) && !refused && !r.revoked[t.Self] {
			r.revoked[t.Self] = true
			r.world.counts["revocations"]++
		}
	}
	if !before {
		return
	}
	for _, p := range t.Coordinator.Decided {
		if p.State == domain.Committed && slices.Contains(p.Terms.Parties(), thief) && !r.payments.payment(p.ID).authorised {
			r.world.fail("revocation", "%v committed after %v, a party to it, was revoked", p.ID, thief)
		}
	}
	for _, res := range r.leases.all {
		for _, g := range res.current {
			if g.Holder == thief && !r.controls.judged[g] {
				r.world.fail("revocation", "%v was granted %v after it was revoked", thief, res.name)
			}
		}
	}
}

// revokedDuring reports whether the thief was revoked at some point of an entry, which these rules have yet to see.
func (r *revocationRules) revokedDuring(t *truth) bool {
	return r.revoked[t.Self] || slices.Contains(t.NewlyRevoked, thief)
}

func revokesThief(c call.Call) bool {
	switch request := c.Request.(type) {
	case *call.Revoke:
		return request.Terminal == thief
	case *call.Activate:
		return slices.Contains(request.Revoked, thief)
	}
	return false
}
