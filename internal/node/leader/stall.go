package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
)

// stalledAfter is longer than any door waits for an answer.
const stalledAfter = 2 * time.Second

// checkStall refuses a member's new work while the log stands still, as a door does when there is no leader. Otherwise: each repeat
// pays a deposit that cannot come back; its caller is refused and marked; its window shuts, for the other shards too.
//
// What may be answered early is still taken, for as long as entries are proposed.
func (l *Leader) checkStall(a *ask) *domain.Problem {
	if len(l.inFlight) == 0 || a.arrived.Sub(max(l.Oldest().Lease, l.silence.appliedAt)) < stalledAfter {
		return nil
	}
	if class := a.call.Class(); class == call.Control || class == call.Finishing && depositFor(a.call) == 0 {
		return nil
	}
	if len(l.inFlight) < mostInFlight && (a.read || l.shard.InHistory(a.call.Request) || l.repeatsAnOutcome(a)) {
		return nil
	}
	return domain.Refuse(domain.Unavailable, "the log of shard %d has stalled: ask again", l.shard.Self).After(admission.RetryAfter)
}
