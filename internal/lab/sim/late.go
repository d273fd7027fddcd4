package sim

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

// A frozen door or a slow network can hold an attempt back until long after its
// terminal has given it up and moved on. This file does that, and checks that it does no harm.

// holding is how attempts are held back.
type holding struct {
	chance float64
	held   []func() // until deliverHeld
}

// holdBack delivers an attempt to a door some seconds late, or keeps it for deliverHeld.
func (w *world) holdBack(door *server, a *attempt) {
	deliver := func() {
		if p := door.door(); p != nil {
			w.counts["attempts delivered late"]++
			p.connect(a)
			p.whenAwake(func() { p.submit(a, ignore) })
		}
	}
	if w.chance(0.7) {
		w.after(w.between(0, 4*time.Second), deliver)
	} else {
		w.holding.held = append(w.holding.held, deliver)
	}
}

// deliverHeld waits, and then delivers the attempts that were kept.
func (w *world) deliverHeld(after time.Duration) {
	w.runFor(after)
	for _, deliver := range w.holding.held {
		deliver()
	}
	w.runFor(answerWithin)
}

// changeSettings has an owner change an account's delegates and a pool's sharing, or delete the pool, one call after
// another, as a client does. Each change names a higher member, so that their order can be checked.
func (l *load) changeSettings() {
	account, pool := call.OnAccount{Account: l.account(0, accountsPerShard)}, on(domain.Resource{Owner: l.prober.id.Member(), Name: "changing"})
	l.oracle.late.account = account.Account
	l.oracle.late.pool = pool.Resource
	next := func(call.Answer) { l.soon(300*time.Millisecond, l.changeSettings) }
	if l.stopped {
		return
	}
	if l.quiet {
		next(nil)
		return
	}
	members := []domain.MemberID{domain.MemberID(100 + l.number())}
	l.prober.insist(pick[call.Request](l.world, &call.GetAccount{OnAccount: account}, &call.Inspect{OnResource: pool}), 3, func(answer call.Answer) {
		switch present := answer.(type) {
		case *domain.Account:
			l.prober.insist(&call.SetDelegates{OnAccount: account, Delegates: members, Replaces: present.DelegatesVersion}, 3, next)
		case *domain.ResourceState:
			if l.chance(0.4) {
				l.deleteChanging(&call.DeletePool{OnResource: pool, Replaces: present.Version}, members[0], next)
				return
			}
			l.prober.insist(&call.DeclarePool{OnResource: pool, Slots: 1, SharedWith: members, Replaces: present.Version}, 3, next)
		default:
			next(answer)
		}
	})
}

// deleteChanging takes the place of a change that would have named a member.
func (l *load) deleteChanging(request *call.DeletePool, place domain.MemberID, next func(call.Answer)) {
	rules := &l.oracle.late
	rules.deletion = place
	l.prober.insist(request, 3, func(answer call.Answer) {
		if _, done := answer.(*domain.ResourceState); done {
			rules.sharer = max(rules.sharer, place)
			l.counts["pools deleted"]++
		}
		next(answer)
	})
}

// lateRules check that no attempt undoes what a later call did.
type lateRules struct {
	*oracle
	account          domain.AccountID
	pool             domain.Resource
	delegate, sharer domain.MemberID // the last that each was seen to have
	shared           bool            // the pool was declared when last seen
	deletion         domain.MemberID // the place of the last deletion that was sent

	// Each acquisition's latest attempt that has had effect: while it lasts, and once it is over.
	live, over map[lease.Key]domain.Serial
}

func newLateRules(o *oracle) lateRules {
	return lateRules{oracle: o, live: map[lease.Key]domain.Serial{}, over: map[lease.Key]domain.Serial{}}
}

func (r *lateRules) applied(t *truth, entry *shard.Entry, results []shard.Result) {
	if account := t.Ledger.Account(r.account); account != nil && t.Owns(r.account) {
		r.checkOrder(&r.delegate, account.Delegates)
	}
	if r.pool.Name != "" && r.ofResource(r.pool) == t {
		members := t.Leases.Inspect(r.pool).SharedWith
		if r.shared && len(members) == 0 && r.deletion < r.sharer {
			r.world.fail("late calls", "a deletion has undone the later change that named member %d", r.sharer)
		}
		r.shared = len(members) > 0
		r.checkOrder(&r.sharer, members)
	}
	for i, c := range entry.Calls {
		if _, refused := results[i].Answer.(*domain.Problem); !refused {
			r.accepted(c)
		}
	}
	for k, serial := range r.live {
		if r.ofResource(k.Resource) != t {
			continue
		}
		if _, problem := t.Leases.Standing(k, t.Now.Lease); problem != nil {
			r.over[k] = max(r.over[k], serial)
			delete(r.live, k)
		}
	}
}

func (r *lateRules) checkOrder(last *domain.MemberID, members []domain.MemberID) {
	if len(members) != 1 {
		return
	}
	if members[0] < *last {
		r.world.fail("late calls", "the change that named member %d has undone the later one that named %d", members[0], *last)
	}
	*last = members[0]
}

func (r *lateRules) accepted(c call.Call) {
	switch request := c.Request.(type) {
	case *call.Acquire:
		k := lease.Key{Resource: request.Resource, Terminal: c.Caller, Ticket: request.Ticket}
		if _, lasts := r.live[k]; !lasts && request.Serial <= r.over[k] {
			r.world.fail("late calls", "%+v is over, and an attempt from before has started it again", k)
		}
		r.live[k] = max(r.live[k], request.Serial)
	case *call.Release:
		k := lease.Key{Resource: request.Resource, Terminal: c.Caller, Ticket: request.Ticket}
		r.over[k] = max(r.over[k], request.Serial)
	}
}
