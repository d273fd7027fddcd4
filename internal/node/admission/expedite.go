package admission

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// maxExpedited is how many finishing calls a member may have queued and still have a proposal put among them.
const maxExpedited = 1024

// Expedite reports whether a proposal may be added as Finishing, and if so charges its member's budget for it
// now. Such a proposal goes first and is never dropped, so it may borrow only as much as it could have waited for.
func (q *Queue[T]) Expedite(member domain.MemberID, cost int, now time.Duration) bool {
	m := q.lanesOf(member)
	if m.lane[call.Finishing].len() >= maxExpedited || m.spent[call.Proposal].Wait(now, burst) > dropAfter {
		return false
	}
	m.spent[call.Proposal].Charge(now, ratelimit.Cost(cost, q.rate(m, call.Proposal)))
	return true
}
