package peer

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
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

func (r *reach) has(id domain.ServerID) bool {
	bits, i := r.load(), int(id-1)
	return i/8 < len(bits) && bits[i/8]&(1<<(i%8)) != 0
}

// Reaches reports whether one server last said that it exchanges packets directly with another.
func (m *Mesh) Reaches(from, to domain.ServerID) bool { return m.path(from).reach.has(to) }

// hears reports whether a server has lately said that another's packets reach it directly, whether or not it can answer them.
func (m *Mesh) hears(receiver, sender domain.ServerID, now time.Duration) bool {
	p := m.path(receiver)
	return counts(&p.alive, now) && (p.reach.has(sender) || p.alsoHears.has(sender))
}

func (m *Mesh) measureReach(now time.Duration) {
	size := (len(m.paths) + 7) / 8
	reached, heard := make([]byte, size), make([]byte, size)
	for i := range m.paths {
		if m.paths[i].prompt(now) {
			reached[i/8] |= 1 << (i % 8)
		} else if counts(&m.paths[i].heard, now) {
			heard[i/8] |= 1 << (i % 8)
		}
	}
	own := m.path(m.self)
	own.reach.store(string(reached))
	own.alsoHears.store(string(bytes.TrimRight(heard, "\x00"))) // usually nothing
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
	// The direct path has lagged since lagsSince, and counts as lagging until lagsUntil.
	lagsSince, lagsUntil time.Duration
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

// lags takes what note said of a direct packet. A path that has lagged for a while must keep up for as long, within keptFor.
// Otherwise: a few packets have no copies, or slow ones; so the path seems sound; so its ends offer it to others as a relay.
func (o *overtaking) lags(overtaken bool, now time.Duration) bool {
	if overtaken {
		if now >= o.lagsUntil+silence {
			o.lagsSince = now
		}
		o.lagsUntil = now + min(now-o.lagsSince, keptFor)
	}
	return overtaken || now < o.lagsUntil
}

// broken reports whether neither the direct path to a server nor a shared route works.
func (m *Mesh) broken(to domain.ServerID, now time.Duration) bool {
	return !counts(&m.path(to).good, now) && m.route(to, now) == to
}

// onward returns the server to hand another's packet to. Relays may disagree about the way, so a packet's detours are
// counted, and none goes round for ever. There are enough for a way from each leader to its shard's majority, and one step between those.
func (m *Mesh) onward(h *Header, now time.Duration) domain.ServerID {
	if !m.poor(h.To, now) || int(h.Detours) >= len(m.replicas) {
		return h.To
	}
	theirs := m.topology.Replicas(m.topology.ShardOfServer(h.To))
	for _, id := range theirs {
		if id != m.self && id != h.From && m.carries(id, h.To, now) && m.Lateness(id) == 0 {
			return id
		}
	}
	// It looks for the shortest way within the two shards, back from the far end. Each step need work only one way.
	relays := slices.Concat(theirs, m.topology.Replicas(m.topology.ShardOfServer(h.From)))
	found := []domain.ServerID{h.To}
	for i := 0; i < len(found); i++ {
		if m.hears(found[i], m.self, now) {
			return found[i]
		}
		for _, id := range relays {
			if id != h.From && m.hears(found[i], id, now) && !slices.Contains(found, id) {
				found = append(found, id)
			}
		}
	}
	return h.To
}

// detour hands another's packet to a further relay.
func (m *Mesh) detour(relay domain.ServerID, h Header, body []byte) {
	h.Detours++
	m.write(relay, codec.Append(nil, &h), body)
}
