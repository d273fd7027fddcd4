package sim

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// acquire has a terminal queue for a resource, and use its lease if it gets one.
func (l *load) acquire(t *terminal) {
	resource, ticket := on(pick(l.world, l.resources...)), domain.Ticket(l.number())
	var follow func(call.Answer)
	follow = func(answer call.Answer) {
		switch standing, ok := answer.(*domain.Standing); {
		case !ok || l.chance(0.03): // it goes silent
		case l.chance(0.03):
			l.ask(t, &call.Release{OnResource: resource, Ticket: ticket}, ignore)
		case standing.Lease == nil:
			l.soon(50*time.Millisecond, func() { l.ask(t, &call.Await{OnResource: resource, Ticket: ticket, Wait: l.chance(0.9)}, follow) })
		default:
			l.fences = append(l.fences, domain.Fence{Resource: resource.Resource, Token: standing.Lease.Token, Holder: t.id})
			l.hold(t, l.fences[len(l.fences)-1])
		}
	}
	l.ask(t, &call.Acquire{OnResource: resource, Ticket: ticket, TTL: l.leaseLength(), WaitLimit: pick(l.world, 0, time.Second, 20*time.Second)}, follow)
}

func (l *load) leaseLength() time.Duration {
	return l.between(20*time.Millisecond, pick(l.world, 300*time.Millisecond, maxLease))
}

// hold uses a lease until it is bored, without a glance at the clock.
func (l *load) hold(t *terminal, fence domain.Fence) {
	resource := on(fence.Resource)
	switch l.rand.IntN(10) {
	case 0:
		return
	case 1, 2:
		l.ask(t, &call.Release{OnResource: resource, Token: fence.Token}, ignore)
		return
	case 3:
		l.ask(t, &call.Renew{OnResource: resource, Token: fence.Token, TTL: l.leaseLength()}, ignore)
	case 4:
		l.ask(t, &call.CheckToken{OnResource: resource, Token: fence.Token}, ignore)
	default:
		l.write(t, fence)
	}
	l.soon(100*time.Millisecond, func() { l.hold(t, fence) })
}

// write makes a fenced payment or a Put.
func (l *load) write(t *terminal, fence domain.Fence) {
	if l.chance(0.6) {
		l.pay(t, &fence)
		return
	}
	cell := l.anyCell()
	l.ask(t, &call.Get{OnResource: on(fence.Resource), Cell: cell}, func(answer call.Answer) {
		if old, ok := answer.(*domain.Value); ok {
			value := domain.Value{Version: old.Version + 1, Token: fence.Token, Data: []byte{byte(l.number())}}
			if l.chance(0.4) {
				value.Data = nil
				value.Deleted = true
			}
			l.ask(t, &call.Put{OnResource: on(fence.Resource), Cell: cell, Value: value}, ignore)
		}
	})
}

// anyCell returns a resource's own cell or a slot's, which may be another holder's.
func (l *load) anyCell() domain.Cell { return pick(l.world, 0, 0, domain.CellOf(0), domain.CellOf(1)) }

// manage has the owner of the names give a resource another maximum hold, or delete the passing pool or make it again.
func (l *load) manage(owner *terminal) {
	passing := l.resources[3]
	declare := &call.DeclarePool{OnResource: on(pick(l.world, passing, pick(l.world, l.resources...))), Slots: 1,
		MaxHold: pick(l.world, 0, 100*time.Millisecond, 2*maxLease, domain.NoMaxHold)}
	if declare.Resource.Account != 0 {
		owner = l.operator
	}
	l.ask(owner, &call.Inspect{OnResource: declare.OnResource}, func(answer call.Answer) {
		present, ok := answer.(*domain.ResourceState)
		if !ok {
			return
		}
		declare.Replaces = present.Version
		declare.Slots = present.Slots
		declare.SharedWith = present.SharedWith
		if declare.Resource == passing && l.chance(0.5) {
			l.ask(owner, &call.DeletePool{OnResource: on(passing), Replaces: present.Version}, ignore)
			return
		}
		if declare.Resource == passing {
			declare.Slots = 2
			declare.SharedWith = []domain.MemberID{2, 3, 4}
		}
		l.ask(owner, declare, ignore)
	})
}

// watch follows a resource's holders, as a client does.
func (l *load) watch(t *terminal, seen *call.Watch) {
	if l.stopped {
		return
	}
	t.send(pick(l.world, l.hosts...), seen, func(answer call.Answer) {
		if s, ok := answer.(*domain.ResourceState); ok {
			l.watch(t, &call.Watch{OnResource: seen.OnResource, NewestToken: s.NewestToken, HolderCount: s.HolderCount, Wait: true})
		} else {
			l.soon(300*time.Millisecond, func() { l.watch(t, seen) })
		}
	})
}
