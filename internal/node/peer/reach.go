package peer

import (
	"bytes"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A reach has a bit for each of some machines.
type reach string

func (r reach) has(id domain.MachineID) bool {
	i := int(id - 1)
	return i/8 < len(r) && r[i/8]&(1<<(i%8)) != 0
}

// hears reports whether a machine has lately said that another's packets reach it directly, whether or not it can answer them.
func (m *Mesh) hears(receiver, sender domain.MachineID, now time.Duration) bool {
	p := m.path(receiver)
	report := p.report.Load()
	return counts(&p.alive, now) && (report.Reach.has(sender) || report.AlsoHears.has(sender))
}

// Hears is hears, as of now.
func (m *Mesh) Hears(receiver, sender domain.MachineID) bool {
	return m.hears(receiver, sender, m.clock.Now())
}

// measureReach returns the machines to which the direct path is prompt, and the others whose packets come directly.
func (m *Mesh) measureReach(now time.Duration) (_, alsoHears reach) {
	machines := m.topology.Machines()
	size := (int(machines[len(machines)-1]) + 7) / 8
	reached, heard := make([]byte, size), make([]byte, size)
	for _, id := range machines {
		if p, i := m.path(id), id-1; p.prompt(now) {
			reached[i/8] |= 1 << (i % 8)
		} else if counts(&p.heard, now) {
			heard[i/8] |= 1 << (i % 8)
		}
	}
	return reach(reached), reach(bytes.TrimRight(heard, "\x00")) // the second is usually nothing
}

// carries reports whether both halves of the way through a relay are known to work.
func (m *Mesh) carries(relay, to domain.MachineID, now time.Duration) bool {
	return m.path(relay).prompt(now) && m.path(relay).report.Load().Reach.has(to)
}

// prompt reports whether a direct path works both ways, and is not slow.
func (p *path) prompt(now time.Duration) bool { return counts(&p.good, now) && !p.slow.Load() }

// An overtaking tells how far a direct path lags behind a relay. It has the numbers of two packets that have been taken in.
type overtaking struct {
	boot         uint32
	older, newer uint64 // the older came at least overtakenBy ago
	newerAt      time.Duration
	direct       uint64 // the highest number that has come directly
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
func (o *overtaking) lags(h *Header, overtaken bool, now time.Duration) bool {
	straggler := h.Number <= o.direct // which the direct path has itself overtaken, and so says nothing of that
	o.direct = max(o.direct, h.Number)
	if overtaken && !straggler {
		if now >= o.lagsUntil+silence {
			o.lagsSince = now
		}
		o.lagsUntil = now + min(now-o.lagsSince, keptFor)
	}
	return overtaken || now < o.lagsUntil
}

// onward returns the machine to hand another's packet to. Relays may disagree about the way, so a packet's detours are
// counted, and none goes round for ever. There are enough for a way from each leader to its shard's majority, and one step between those.
func (m *Mesh) onward(h *Header, now time.Duration) domain.MachineID {
	if m.path(h.To).prompt(now) || int(h.Detours) >= len(m.topology.Mates(m.self)) {
		return h.To
	}
	theirs := m.topology.Mates(h.To)
	for _, id := range theirs {
		if id != m.self && id != h.From && m.carries(id, h.To, now) && m.path(id).lateness.Load() == 0 {
			return id
		}
	}
	// It looks for the shortest way among the two ends' mates, back from the far end. Each step need work only one way.
	relays := slices.Concat(theirs, m.topology.Mates(h.From))
	found := []domain.MachineID{h.To}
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

// forward sends another's packet on its way.
func (m *Mesh) forward(h *Header, packet, body []byte, now time.Duration) {
	if next := m.onward(h, now); next == h.To {
		m.relay(next, nil, packet)
	} else {
		detour := *h
		detour.Detours++
		m.relay(next, codec.Append(nil, &detour), body)
	}
	m.Flush()
}
