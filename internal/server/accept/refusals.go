package accept

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
)

// reportEvery keeps strangers from filling the log. Each reason has its own
// turn, so a flood of one kind cannot hide a failure of another.
const reportEvery = time.Minute

// A tally is one port's refusals for one reason.
type tally struct {
	total      int64
	nextReport time.Duration
}

// DeclareMetrics has failed authentications counted. Call it before any port is served.
func (g *Gate) DeclareMetrics(r *metrics.Registry) {
	g.failures = r.Counter("authentication_failures_total", "Callers that were refused for their credentials, and calls outside an operator's role.", "port", "reason")
	for _, port := range []Limits{Door, Peer, Monitor} {
		for _, reason := range identity.Reasons {
			g.failures.WithLabelValues(port.Name, string(reason)) // or an alert would miss the first
		}
	}
}

func (p *Port) refuse(from net.Addr, why error) {
	p.refused.Add(1)
	p.Note(from, why)
}

// Note counts a refusal, and logs it unless one like it was logged lately.
func (p *Port) Note(from net.Addr, why error) {
	reason, now, level := identity.ReasonOf(why), p.gate.now(), slog.LevelDebug
	p.mu.Lock()
	t := p.tallies[reason]
	t.total++
	if now >= t.nextReport {
		t.nextReport = now + reportEvery
		level = slog.LevelInfo
	}
	p.tallies[reason] = t
	p.mu.Unlock()

	if reason != "" && p.gate.failures != nil {
		p.gate.failures.WithLabelValues(p.limits.Name, string(reason)).Inc()
	}
	if !p.gate.log.Enabled(context.Background(), level) {
		return
	}
	// The error may quote a certificate of the caller's own making.
	facts := []any{"port", p.limits.Name, "from", from, "error", fmt.Sprintf("%.300s", why), "total", t.total}
	if reason == "" {
		p.gate.log.Log(context.Background(), level, "refused a connection", facts...)
	} else {
		p.gate.log.Log(context.Background(), level, "authentication failed", append(facts, "reason", reason)...)
	}
}
