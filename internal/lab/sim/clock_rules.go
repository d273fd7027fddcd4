package sim

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// checkClocks checks that no single wall clock moves a stamp ahead, or cuts short the time for a vote or a capture.
func (o *oracle) checkClocks(t *truth, entry *shard.Entry) {
	w := o.world
	wrong := 0
	for _, s := range w.replicasOf(t.Self) {
		if s.clockJumped {
			wrong++
		}
	}
	if ahead := time.Duration(entry.Wall) - epoch - w.now; wrong <= w.replicas/2 && ahead > 0 {
		w.fail("clocks", "most of shard %d's clocks are right, and an entry is stamped %v ahead", t.Self, ahead)
	}
	if entry.NewLeader {
		t.ledSince = entry.Lease
	}
	for _, logged := range t.Coordinator.Decided {
		p := o.payments.payment(logged.ID)
		oneLeader := p.timedFrom > t.ledSince
		if logged.Reason == domain.TimedOut && oneLeader && entry.Lease < p.deadline {
			w.fail("clocks", "%v timed out %v early", p.id, p.deadline.Sub(entry.Lease))
		}
	}
}
