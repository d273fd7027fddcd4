package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

// leaseRules check exclusion and fairness.
type leaseRules struct {
	*oracle
	byName map[domain.Resource]*resource
	all    []*resource
	// awaited is a lock whose waiters all keep asking.
	awaited domain.Resource
}

type resource struct {
	name    domain.Resource
	grants  map[domain.Token]*grant
	current []*grant
	newest  domain.Token
	queue   []waiter // in the order of the log
	// left are the waiters that were granted or found silent, for as long as their claims last. They may be set aside.
	left      []waiter
	cells     [3]cell               // its own, and those of two slots
	settings  *domain.ResourceState // as of the last entry
	available domain.Sum            // if it is an account
	appliedAt domain.LeaseTime      // the last entry of its shard
}

type waiter struct {
	lease.Key
	until domain.LeaseTime
	// arrival tells its claim from a later one with the same ticket. It is 0 during the entry in which it joins.
	arrival uint64
	// retry marks the place that a waiter takes if this entry passed it over and then queued it afresh.
	retry bool
	// aside says that the last entry left it set aside.
	aside bool
}

// A grant is the life of one token.
type grant struct {
	domain.Lease
	since, expiry domain.LeaseTime
	ifAccepted    time.Duration // what it will last from then, if its time has yet to begin
	ended         bool
	endedAt       time.Duration // in true time
	trustedTo     time.Duration // by its holder, in true time
	givenUp       bool          // by its holder, or by an operator
	fenced        bool          // a payment has been sent with it
	succeeded     bool          // its slot has been granted again
}

func newLeaseRules(o *oracle) leaseRules {
	return leaseRules{oracle: o, byName: map[domain.Resource]*resource{}}
}

func (r *leaseRules) resource(name domain.Resource) *resource {
	if r.byName[name] == nil {
		r.byName[name] = &resource{name: name, grants: map[domain.Token]*grant{}}
		r.all = append(r.all, r.byName[name])
	}
	return r.byName[name]
}

func (r *leaseRules) sent(a *attempt) (judge func(call.Answer)) {
	var held []*grant // when a watcher asked
	switch request := a.Request.(type) {
	case *call.Pay:
		for _, f := range request.Terms.Fences {
			if g := r.resource(f.Resource).grants[f.Token]; g != nil {
				g.fenced = true
			}
		}
	case *call.Get:
		return r.judgeRead(request)
	case *call.Watch:
		held = r.resource(request.Resource).current
	}
	return func(answer call.Answer) {
		switch told := answer.(type) {
		case *domain.Standing:
			r.promised(a, told.Lease)
		case *domain.Lease:
			r.promised(a, told)
		case *domain.ResourceState:
			for _, l := range told.Holders {
				r.promised(a, &l)
			}
			for _, g := range held {
				if !g.ended && !slices.ContainsFunc(told.Holders, func(l domain.Lease) bool { return l.Token == g.Token }) {
					r.world.fail("fresh reads", "a watcher was told %+v, while token %d was held throughout", *told, g.Token)
				}
			}
		}
	}
}

// promised notes until when a caller may rely on a lease.
func (r *leaseRules) promised(a *attempt, l *domain.Lease) {
	if l == nil {
		return
	}
	g := r.resource(l.Resource).grants[l.Token]
	if g == nil {
		return // it was granted and released within one entry
	}
	g.trustedTo = max(g.trustedTo, a.sentAt+l.ValidFor)
	if g.ended && g.endedAt < a.sentAt {
		r.world.fail("exclusion", "%+v was said to be valid, to a call sent %v after it ended", *l, a.sentAt-g.endedAt)
	}
	r.checkTrust(g)
}

func (r *leaseRules) checkTrust(g *grant) {
	if g.ended && !g.givenUp && g.trustedTo > g.endedAt {
		r.world.fail("exclusion", "token %d on %v ended at %v, and was promised until %v", g.Token, g.Resource, g.endedAt, g.trustedTo)
	}
}

// landed checks the fences of a payment that has just moved money.
func (r *leaseRules) landed(p *payment) {
	for _, f := range p.terms.Fences {
		r.world.counts["fenced postings"]++
		switch g := r.resource(f.Resource).grants[f.Token]; {
		case g == nil || g.Holder != f.Holder || g.ended && g.endedAt < p.firstSentAt:
			r.world.fail("exclusion", "%v committed with %+v, which was never valid while it was open: %+v", p.id, f, g)
		case g.succeeded:
			r.world.fail("exclusion", "%v landed with token %d after a newer grant on %v", p.id, f.Token, f.Resource)
		}
	}
}

// applied looks at what an entry has done.
func (r *leaseRules) applied(t *truth, entry *shard.Entry, results []shard.Result) {
	for _, k := range entry.Silent {
		if k.Resource == r.awaited {
			r.world.fail("fairness", "%+v kept asking, and was dropped as silent", k)
		}
		res := r.resource(k.Resource)
		if i := slices.IndexFunc(res.queue, func(w waiter) bool { return w.Key == k }); i >= 0 && entry.CutOff {
			res.left = append(res.left, res.queue[i])
		}
		res.leave(k)
		r.world.counts["silent waiters dropped"]++
	}
	for _, res := range r.all {
		if r.ofResource(res.name) == t {
			if entry.AfterPause && entry.Version >= version.Second || entry.Stalled > 0 {
				r.paused(res, entry)
			}
			res.queue = slices.DeleteFunc(res.queue, func(w waiter) bool { return w.until <= t.Now.Lease })
		}
	}
	reconfined := false
	for i, c := range entry.Calls {
		switch results[i].Answer.(type) {
		case *domain.Problem:
			continue
		case *domain.Confinement:
			reconfined = true
		}
		if acquire, ok := c.Request.(*call.Acquire); ok && reconfined {
			r.resource(acquire.Resource).noteRetry(c.Caller, acquire, t.Now.Lease)
		}
		r.accepted(c, results[i].Answer, t.Now.Lease)
	}
	for _, res := range r.all {
		if r.ofResource(res.name) == t {
			state := t.Leases.Inspect(res.name)
			r.checkMaxHold(t, res, state, entry, results)
			back, anyReturned := r.followLeavers(t, res, entry)
			if anyReturned { // holders are listed by arrival, and a later one may have been granted just before it returned
				slices.SortFunc(state.Holders, func(a, b domain.Lease) int { return cmp.Compare(a.Token, b.Token) })
			}
			r.checkQueue(t, res, state, results)
			res.queue = append(res.queue, back...)
			slices.SortStableFunc(res.queue, func(a, b waiter) int { return cmp.Compare(a.arrival, b.arrival) })
			r.checkHolders(t, res, state)
			r.checkValues(t, res, state)
			res.settings = state
			res.appliedAt = t.Now.Lease
		}
	}
}

// paused moves a resource's times on by all but half a second of a gap between two entries, or by the part of it for which the log was stuck.
func (r *leaseRules) paused(res *resource, entry *shard.Entry) {
	if len(res.current)+len(res.queue)+len(res.left) == 0 {
		return
	}
	gap := entry.Lease.Sub(res.appliedAt)
	if entry.AfterPause && gap <= 1500*time.Millisecond || entry.Stalled > gap {
		r.world.fail("fairness", "leases on %v were stopped for a gap of only %v", res.name, gap)
	}
	r.world.counts["leases stopped by a pause"]++
	if entry.AfterPause {
		gap = max(gap-500*time.Millisecond, entry.Stalled)
	} else {
		gap = entry.Stalled
	}
	for i := range res.queue {
		res.queue[i].until = res.queue[i].until.Add(gap)
	}
	for i := range res.left {
		res.left[i].until = res.left[i].until.Add(gap)
	}
	for _, g := range res.current {
		g.since = g.since.Add(gap)
		g.expiry = g.expiry.Add(gap)
	}
}

func (res *resource) leave(k lease.Key) {
	res.queue = slices.DeleteFunc(res.queue, func(w waiter) bool { return w.Key == k })
}

// noteRetry takes the call of a waiter whose confinement may just have been lifted.
func (res *resource) noteRetry(caller domain.TerminalID, request *call.Acquire, now domain.LeaseTime) {
	k := lease.Key{Resource: res.name, Terminal: caller, Ticket: request.Ticket}
	i := slices.IndexFunc(res.queue, func(w waiter) bool { return w.Key == k })
	if i >= 0 && res.queue[i].arrival != 0 && !slices.ContainsFunc(res.queue, func(w waiter) bool { return w.Key == k && w.retry }) {
		res.queue = append(res.queue, waiter{Key: k, until: now.Add(request.WaitLimit), arrival: res.queue[i].arrival, retry: true})
	}
}

func (r *leaseRules) accepted(c call.Call, answer call.Answer, now domain.LeaseTime) {
	switch request := c.Request.(type) {
	case *call.Acquire:
		res, k := r.resource(request.Resource), lease.Key{Resource: request.Resource, Terminal: c.Caller, Ticket: request.Ticket}
		if answer.(*domain.Standing).Lease == nil && !slices.ContainsFunc(res.queue, func(w waiter) bool { return w.Key == k }) {
			res.queue = append(res.queue, waiter{Key: k, until: now.Add(request.WaitLimit)})
		}
	case *call.Release:
		res := r.resource(request.Resource)
		res.leave(lease.Key{Resource: res.name, Terminal: c.Caller, Ticket: request.Ticket})
		for _, g := range res.current {
			g.givenUp = g.givenUp || g.Holder == c.Caller && (g.Token == request.Token || request.Ticket != 0 && answer.(*domain.Released).Ended)
		}
	case *call.EndLease:
		if g := r.resource(request.Resource).grants[request.Token]; g != nil {
			g.givenUp = true
		}
	case *call.Renew:
		r.checkToken(c.Caller, request.Resource, request.Token, now)
	case *call.Put:
		r.checkToken(c.Caller, request.Resource, request.Token, now)
		r.written(request)
	case *call.DeletePool:
		r.deleted(r.resource(request.Resource))
	}
}

// checkMaxHold checks the renewals of a lock for which somebody waited throughout an entry that left its settings alone.
func (r *leaseRules) checkMaxHold(t *truth, res *resource, state *domain.ResourceState, entry *shard.Entry, results []shard.Result) {
	before := res.settings
	joins := func(c call.Call) bool {
		acquire, ok := c.Request.(*call.Acquire)
		return ok && acquire.Resource == res.name
	}
	if before == nil || before.Version != state.Version || state.Slots != 1 || len(before.Waiters) == 0 ||
		!slices.Equal(before.Waiters, state.Waiters) || slices.ContainsFunc(entry.Calls, joins) {
		return
	}
	for i, c := range entry.Calls {
		renew, ok := c.Request.(*call.Renew)
		renewed, accepted := results[i].Answer.(*domain.Lease)
		if !ok || !accepted || renew.Resource != res.name || res.grants[renew.Token] == nil {
			continue
		}
		g, want := res.grants[renew.Token], t.Now.Lease.Add(min(renew.TTL, t.Limits.MaxLease))
		if state.MaxHold != domain.NoMaxHold {
			want = min(want, g.since.Add(cmp.Or(state.MaxHold, t.Limits.MaxHold)))
		}
		if g.ifAccepted != 0 {
			g.expiry = t.Now.Lease.Add(g.ifAccepted)
			g.ifAccepted = 0
		}
		g.expiry = max(g.expiry, want)
		if got := t.Now.Lease.Add(renewed.ValidFor); got != g.expiry {
			r.world.fail("maximum hold", "token %d on %v, which has a hold of %v, was renewed until %d and not %d", g.Token, res.name, state.MaxHold, got, g.expiry)
		}
		r.world.counts["renewals while others wait"]++
	}
}

func (r *leaseRules) checkToken(caller domain.TerminalID, name domain.Resource, token domain.Token, now domain.LeaseTime) {
	if g := r.resource(name).grants[token]; g == nil || g.ended || g.expiry <= now || g.Holder != caller {
		r.world.fail("exclusion", "token %d on %v was accepted from %v at lease time %d: %+v", token, name, caller, now, g)
	}
}

// followLeavers returns those that an entry has put back in the queue, where they take their old places. One that returned may have a lease instead.
func (r *leaseRules) followLeavers(t *truth, res *resource, entry *shard.Entry) (back []waiter, anyReturned bool) {
	var left []waiter
	for _, w := range res.left {
		if w.arrival == 0 || t.Leases.Arrival(w.Key) != w.arrival {
			continue
		}
		res.leave(w.Key) // its own Acquire did not queue it afresh
		wasAside := w.aside
		w.aside = t.Leases.Aside(w.Key)
		if wasAside && !w.aside {
			r.world.counts["waiters that came back to their places"]++
			anyReturned = true
		}
		switch {
		case t.Leases.Waits(w.Key):
			back = append(back, w)
			continue
		case w.aside && !wasAside:
			r.world.counts["waiters set aside"]++
		case w.aside && !entry.CutOff && slices.Contains(entry.Silent, w.Key):
			r.world.fail("fairness", "%+v was silent while it could be heard, and is still aside", w.Key)
		}
		left = append(left, w)
	}
	res.left = left
	return back, anyReturned
}

func (r *leaseRules) checkQueue(t *truth, res *resource, state *domain.ResourceState, results []shard.Result) {
	var waiting []waiter
	var lastToken domain.Token
	for _, w := range res.queue {
		standing, _ := t.Leases.Standing(w.Key, t.Now.Lease)
		arrival := t.Leases.Arrival(w.Key)
		afresh := w.arrival != 0 && arrival != 0 && arrival != w.arrival
		if afresh && !w.retry {
			standing = nil // the claim that had this place is gone
		}
		switch {
		case w.retry && !afresh:
		case standing == nil && len(waiting) == 0 && w.Terminal == thief && r.controls.barredDuring(t, results, res.name):
			r.world.counts["confined waiters passed over"]++
		case standing == nil && len(waiting) == 0 && w.Terminal == thief && r.revocations.revokedDuring(t):
			r.world.counts["revoked waiters passed over"]++
		case standing == nil:
			r.world.fail("fairness", "%+v has lost its place for no reason", w.Key)
		case standing.Lease == nil:
			waiting = append(waiting, waiter{Key: w.Key, until: w.until, arrival: arrival})
		case len(waiting) > 0 || standing.Lease.Token < lastToken:
			r.world.fail("fairness", "%+v was granted out of turn: the queue was %+v", w.Key, res.queue)
		default:
			lastToken = standing.Lease.Token
			r.world.counts["waiters granted"]++
			res.left = append(res.left, waiter{Key: w.Key, until: w.until, arrival: arrival})
		}
	}
	res.queue = waiting
	if len(waiting) > 0 && state.HolderCount+state.Draining < state.Slots {
		r.world.fail("fairness", "%+v waits while a slot is free: %+v", waiting[0].Key, state)
	}
}

func (r *leaseRules) checkHolders(t *truth, res *resource, state *domain.ResourceState) {
	before := res.current
	res.current = nil
	for _, l := range state.Holders {
		g := res.grants[l.Token]
		if g == nil {
			g = r.granted(res, l)
			g.since = t.Now.Lease
		}
		if g.ended || l.Slot >= state.Slots || slices.ContainsFunc(res.current, func(o *grant) bool { return o.Slot == l.Slot }) {
			r.world.fail("exclusion", "%+v has come back, or has no slot of its own: %+v", l, state)
		}
		g.expiry, g.ifAccepted = t.Leases.Expiry(l.Token)
		res.current = append(res.current, g)
	}
	for _, g := range before {
		if !slices.Contains(res.current, g) {
			g.ended = true
			g.endedAt = r.world.now
			r.checkTrust(g)
		}
	}
	if account := t.Ledger.Account(res.name.Account); account != nil {
		if len(before) > 0 && !before[0].ended && !before[0].fenced && account.Available().Less(res.available) {
			r.world.fail("exclusion", "account %d fell from %v to %v under token %d, whose holder wrote nothing",
				account.ID, res.available, account.Available(), before[0].Token)
		}
		res.available = account.Available()
	}
}

func (r *leaseRules) granted(res *resource, l domain.Lease) *grant {
	if l.Token <= res.newest {
		r.world.fail("exclusion", "token %d on %v follows token %d", l.Token, res.name, res.newest)
	}
	for _, old := range res.grants {
		old.succeeded = old.succeeded || old.Slot == l.Slot
	}
	res.newest = l.Token
	res.grants[l.Token] = &grant{Lease: l}
	r.world.counts["leases"]++
	return res.grants[l.Token]
}
