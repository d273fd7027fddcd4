package peer

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A reach has a bit for each server with which one server has a direct path that works both ways, and is not slow. Each of its packets says.
type reach struct{ bits atomic.Pointer[string] }

func (r *reach) load() string {
	if bits := r.bits.Load(); bits != nil {
		return *bits
	}
	return ""
}

func (r *reach) store(bits string) {
	if bits != r.load() {
		r.bits.Store(new(bits))
	}
}

// Reaches reports whether one server last said that it exchanges packets directly with another.
func (m *Mesh) Reaches(from, to domain.ServerID) bool {
	bits, i := m.path(from).reach.load(), int(to-1)
	return i/8 < len(bits) && bits[i/8]&(1<<(i%8)) != 0
}

func (m *Mesh) measureReach(now time.Duration) {
	bits := make([]byte, (len(m.paths)+7)/8)
	for i := range m.paths {
		if m.paths[i].prompt(now) {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	m.path(m.self).reach.store(string(bits))
}

// carries reports whether both halves of the way through a relay are known to work.
func (m *Mesh) carries(relay, to domain.ServerID, now time.Duration) bool {
	return m.path(relay).prompt(now) && m.Reaches(relay, to)
}

// prompt reports whether a direct path works both ways, and is not slow.
func (p *path) prompt(now time.Duration) bool { return counts(&p.good, now) && !p.slow.Load() }

// poor reports whether the direct path to a server is broken or slow, and no shared route replaces it.
func (m *Mesh) poor(to domain.ServerID, now time.Duration) bool {
	return !m.path(to).prompt(now) && m.route(to, now) == to
}

// An overtaking tells how far a direct path lags behind a relay. It has the numbers of two packets that have been taken in.
type overtaking struct {
	boot         uint32
	older, newer uint64 // the older came at least overtakenBy ago
	newerAt      time.Duration
}

// overtakenBy is the lag at which a direct path counts as broken. Otherwise: it takes seconds; copies overtake it; so
// it is not late, and the copies stop; so it is late again.
const overtakenBy = 250 * time.Millisecond

// note takes any packet's header, and reports whether a copy of that packet, or of a later one, came long ago.
func (o *overtaking) note(h *Header, now time.Duration) (overtaken bool) {
	if h.Boot != o.boot {
		*o = overtaking{boot: h.Boot}
	}
	if now-o.newerAt >= overtakenBy {
		o.older = o.newer
		o.newer = max(o.newer, h.Number)
		o.newerAt = now
	}
	return h.Number <= o.older
}

// broken reports whether neither the direct path to a server nor a shared route works.
func (m *Mesh) broken(to domain.ServerID, now time.Duration) bool {
	return !counts(&m.path(to).good, now) && m.route(to, now) == to
}

// onward returns the server to hand another's packet to. The first relay may use a second, and the second
// may not, so no packet goes round in a circle. Two are enough for leaders that reach only their own followers.
func (m *Mesh) onward(via domain.ServerID, h *Header, now time.Duration) domain.ServerID {
	if via != h.From || !m.poor(h.To, now) {
		return h.To
	}
	for _, id := range m.topology.Replicas(m.topology.ShardOfServer(h.To)) {
		if id != m.self && id != h.From && m.carries(id, h.To, now) && m.Lateness(id) == 0 {
			return id
		}
	}
	return h.To
}
