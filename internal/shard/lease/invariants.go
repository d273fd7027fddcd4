package lease

import (
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/quota"
)

// CheckInvariants reports an invariant of the table that does not hold, given the tokens that payments have pinned.
func (t *Table) CheckInvariants(pinned []domain.Token) error {
	for _, token := range pinned {
		if t.leases[token] == nil {
			return fmt.Errorf("a payment is fenced by token %d, which has no slot", token)
		}
	}
	var claims []*claim
	leases := 0
	for _, p := range t.active {
		if err := p.checkSlots(); err != nil {
			return err
		}
		if err := p.checkOrder(); err != nil {
			return err
		}
		claims = append(claims, p.leases...)
		claims = append(claims, p.waiters...)
		leases += len(p.leases)
	}
	if len(claims) != len(t.claims) || leases != len(t.leases) {
		return fmt.Errorf("the pools have %d claims and %d leases, and the table %d and %d", len(claims), leases, len(t.claims), len(t.leases))
	}
	for k, c := range t.aside {
		if !c.aside() || c.token != 0 || t.claims[claimKey{t.active[k.Resource], k.Terminal, k.Ticket}] != nil {
			return fmt.Errorf("%s is aside, and also holds or waits", c)
		}
		claims = append(claims, c)
	}
	return t.checkClaims(claims)
}

func (p *pool) checkSlots() error {
	holders := map[uint32]*claim{}
	for _, c := range p.leases {
		if other := holders[c.slot]; other != nil {
			return fmt.Errorf("%s shares a slot with %s", c, other)
		}
		if !p.isTaken(c.slot) {
			return fmt.Errorf("%s has a slot that counts as free", c)
		}
		holders[c.slot] = c
	}
	taken := p.taken.count()
	switch {
	case len(p.leases) == 0:
		return fmt.Errorf("%s counts as leased, and has no lease", p.resource)
	case taken != len(p.leases):
		return fmt.Errorf("%s has %d slots taken by %d leases", p.resource, taken, len(p.leases))
	case !slices.Equal(p.draining, slices.DeleteFunc(slices.Clone(p.leases), func(c *claim) bool { return !c.draining })):
		return fmt.Errorf("%s lists %v as draining, among %v", p.resource, p.draining, p.leases)
	case len(p.waiters) > 0 && p.hasRoom():
		return fmt.Errorf("%s waits while only %d of %d slots are taken", p.waiters[0], taken, p.Slots)
	}
	return nil
}

func (p *pool) checkOrder() error {
	claims := slices.Concat(p.leases, p.waiters)
	var queued quota.Tally[domain.MemberID]
	var last *claim // that was never passed over
	for i, c := range claims {
		waits := i >= len(p.leases)
		if waits {
			queued.Add(c.terminal.Member(), 1)
		}
		switch {
		case waits != (c.token == 0) || c.aside():
			return fmt.Errorf("%s is on the wrong list", c)
		case i > 0 && i != len(p.leases) && c.Arrival <= claims[i-1].Arrival:
			return fmt.Errorf("%s is listed before %s", claims[i-1], c)
		case c.passing == cameBack:
			continue
		case last != nil && c.Arrival <= last.Arrival:
			return fmt.Errorf("%s has overtaken %s", last, c)
		case last != nil && !waits && c.token <= last.token:
			return fmt.Errorf("%s has no higher a token than %s", c, last)
		}
		last = c
	}
	if !queued.Equal(&p.queued) {
		return fmt.Errorf("%s has waiters %v by member, and counts %v", p.resource, queued, p.queued)
	}
	return nil
}

// checkClaims compares the pools' claims with the table's counters, indexes and timers.
func (t *Table) checkClaims(claims []*claim) error {
	timed := map[*claim]bool{}
	for c := range t.timers.All() {
		if !t.has(c) {
			return fmt.Errorf("%s has ended, and its timer still runs", c)
		}
		timed[c] = true
	}
	var byTerminal quota.Tally[domain.TerminalID]
	var byMember quota.Tally[domain.MemberID]
	for _, c := range claims {
		switch {
		case c.token > t.lastToken || c.Arrival > t.arrivals:
			return fmt.Errorf("%s is beyond the last token, %d, or the last arrival, %d", c, t.lastToken, t.arrivals)
		case !t.has(c) || c.token != 0 && t.leases[c.token] != c:
			return fmt.Errorf("%s cannot be found by its ticket or its token", c)
		case c.unaccepted && c.token == 0:
			return fmt.Errorf("%s has a lease to accept, and no token", c)
		case c.draining && !t.payments.Pinned(c.token):
			return fmt.Errorf("%s is draining, and no payment is left to end it", c)
		case c.draining == timed[c]:
			return fmt.Errorf("%s must either be draining or have a timer (draining: %t)", c, c.draining)
		}
		byTerminal.Add(c.terminal, 1)
		byMember.Add(c.terminal.Member(), 1)
	}
	if !byTerminal.Equal(&t.byTerminal) || !byMember.Equal(&t.byMember) {
		return fmt.Errorf("the claims are %v by terminal, and the quotas count %v, and %v by member", byTerminal, t.byTerminal, t.byMember)
	}
	return nil
}

func (t *Table) has(c *claim) bool { return t.claims[c.claimKey] == c || t.aside[c.key()] == c }
