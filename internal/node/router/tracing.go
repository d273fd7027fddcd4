package router

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
)

// traceTrip records how long an answered proposal spent anywhere but at the leader that answered it.
func (r *Router) traceTrip(p *pending, m *peer.Reply, now time.Duration) {
	pay, proposal := p.call.Request.(*call.Pay)
	_, accepted := m.Answer.(*domain.Payment)
	if r.Trace == nil || !proposal || !accepted {
		return
	}
	traced := trace.Payment{ID: pay.ID, Ended: now}
	traced.Stages[trace.Door] = max(traced.Ended-p.submitted-m.Held, 0)
	r.Trace.Record(&traced, func() []domain.ShardID { return []domain.ShardID{p.shard} })
}
