package node

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// SetLimits replaces those that the machine began with. Any goroutine may call it.
func (m *Machine) SetLimits(limits domain.Limits) {
	m.newLimits.Store(&limits)
	for _, r := range m.Replicas() {
		r.Wake()
	}
}

// followLimits comes before each round of work.
func (n *Replica) followLimits() {
	limits := n.Machine.newLimits.Load()
	if limits == nil || limits == n.limitsFrom {
		return
	}
	n.limitsFrom = limits
	n.limits = *limits
	if n.leader != nil {
		n.leader.SetLimits(n.limits)
	}
}
