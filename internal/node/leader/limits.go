package leader

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// SetLimits replaces those of its Config, and logs the shard's own if they have changed.
func (l *Leader) SetLimits(limits domain.Limits) {
	was := l.Limits
	l.Limits = limits
	if limits.Shard != was.Shard {
		l.next.entry.Limits = new(limits.Shard)
		l.urgent = true
	}
	if limits.Budget != was.Budget || limits.Total != was.Total {
		l.queue.ForgiveDebts(l.Clock.Now())
	}
}
