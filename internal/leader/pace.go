package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
)

// Packets and wake-ups cost more than payments do, so a busy leader lets work
// gather between entries. An idle one may log a short burst at once, so that a
// lone payment's rounds wait for nothing.
const (
	paceEvery = 2 * time.Millisecond
	paceBurst = 3
)

// A pacer is a token bucket, kept as the time at which it will be full.
type pacer struct{ fullAt domain.LeaseTime }

func (p *pacer) wait(now domain.LeaseTime) time.Duration {
	return p.fullAt.Sub(now) - (paceBurst-1)*paceEvery
}

func (p *pacer) spend(now domain.LeaseTime) { p.fullAt = max(p.fullAt, now).Add(paceEvery) }
