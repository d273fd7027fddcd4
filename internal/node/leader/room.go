package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// roomRetry is long, since it takes an operator to make room.
const roomRetry = 3 * time.Second

// checkRoom refuses a new payment that would be written to a shard whose disks are nearly full. Only its
// coordinator can: once it has committed, no shard may refuse its credits. The refusal is not logged, so it takes no room.
func (l *Leader) checkRoom(request call.Request) *domain.Problem {
	pay, ok := request.(*call.Pay)
	if !ok {
		return nil
	}
	full, short := l.shard.Self, l.prospect(l.shard.Self).shortOfRoom
	for i := 0; !short && i < len(pay.Terms.Legs); i++ {
		full = l.shard.Topology.ShardOfAccount(pay.Terms.Legs[i].Account)
		short = l.prospect(full).shortOfRoom
	}
	if !short || l.shard.InHistory(pay) || l.shard.Coordinator.Find(pay.ID) != nil { // a repeat gets its outcome as ever
		return nil
	}
	return domain.Refuse(domain.DiskFull, "shard %d's disks are nearly full, so it takes no new payments: tell an operator, and ask again with the same id", full).After(roomRetry)
}
