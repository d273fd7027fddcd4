package door

import (
	"cmp"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// asGoodAsNoLimit caps a caller's limits, so that their multiples do not overflow.
const asGoodAsNoLimit = 1 << 27

// SetLimits replaces those of its Config, for callers that are connected too. One that has too many connections keeps them until it opens another.
func (d *Door) SetLimits(limits domain.Limits) {
	d.newLimits.Store(&limits)
	for _, c := range d.allCallers() {
		c.mu.Lock()
		d.fitLimits(c)
		c.mu.Unlock()
	}
}

func (d *Door) presentLimits() *domain.Limits { return cmp.Or(d.newLimits.Load(), &d.Limits) }

func (d *Door) limitsOf(role identity.Role) domain.CallerLimits {
	limits := d.presentLimits().Gateway
	if role == identity.RoleTerminal {
		limits = d.presentLimits().Terminal
	}
	for _, limit := range []*int{&limits.RequestsPerSecond, &limits.InFlight, &limits.Connections} {
		*limit = min(*limit, asGoodAsNoLimit)
	}
	return limits
}

// fitLimits gives a caller a gateway's limits for as long as it has a gateway's connection, since
// a number may have been enrolled in both roles. Its lock is held.
func (d *Door) fitLimits(c *caller) {
	role := identity.RoleTerminal
	for _, conn := range c.conns {
		if conn.role != identity.RoleTerminal {
			role = conn.role
		}
	}
	if limits := d.limitsOf(role); len(c.conns) > 0 && limits != *c.limits.Load() {
		c.setLimits(limits)
	}
}

// setLimits keeps the calls that are in the caller's windows. Its lock is held, unless it is new.
func (c *caller) setLimits(limits domain.CallerLimits) {
	c.limits.Store(&limits)
	c.newWork.Reopen(limits.InFlight, admission.Unproven)
	c.finishing.Reopen(c.backlog(), admission.UnprovenFinishing)
	c.awaits.Reopen(c.backlog(), c.backlog()) // a gateway's waiters all come back at once
	c.stranded.Reopen(limits.InFlight/2, limits.InFlight/2)
	c.stranded.Roomy = true
	c.finishing.Roomy = true
	c.awaits.Roomy = true
	c.noteWindow()
}
