package peer

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// burst is how many flushes a quiet path may make before FlushPaced holds it back.
const burst = 4

// Send queues a message until the next flush.
func (m *Mesh) Send(to domain.ServerID, message Message) {
	if m.waryOf(to) && needsTrust(message) {
		return
	}
	p := m.path(to)
	p.sending.Lock()
	defer p.sending.Unlock()
	if v := m.Version(); v != p.body.Version {
		if len(p.body.Buffer()) > 0 { // a packet is all in one version
			now := m.clock.Now()
			m.pack(to, m.route(to, now), now)
		}
		p.body.Version = v
	}
	Messages.Fields(&p.body, &message)
	if _, isPiece := message.(*Piece); isPiece {
		p.kept.nextHasPiece = true
	}
	if len(p.body.Buffer()) >= fullPacket {
		now := m.clock.Now()
		m.pack(to, m.route(to, now), now)
	} else {
		p.queued.Store(true)
	}
}

// Flush sends everything that is queued.
func (m *Mesh) Flush() { m.flush(m.order, false) }

// FlushShard sends what is queued for this shard's replicas.
func (m *Mesh) FlushShard() { m.flush(m.replicas, false) }

// Hurry sends what is queued for one server, however busy the path.
func (m *Mesh) Hurry(to domain.ServerID) {
	m.flush([]domain.ServerID{to, m.route(to, m.clock.Now())}, false)
}

// FlushPaced is Flush, except on paths that have lately been flushed more often
// than once a Gap. It reports whether anything was left to gather there.
func (m *Mesh) FlushPaced() (left bool) { return m.flush(m.order, true) }

func (m *Mesh) flush(servers []domain.ServerID, paced bool) (left bool) {
	now := m.clock.Now()
	busy := func(id domain.ServerID) bool {
		return paced && m.path(id).overPace(now, m.Gap)
	}
	for _, to := range servers {
		if p := m.path(to); p.queued.Load() {
			via := m.route(to, now)
			if busy(via) {
				left = true
				continue
			}
			p.sending.Lock()
			if p.queued.Load() {
				m.pack(to, via, now)
			}
			p.sending.Unlock()
		}
	}
	for _, to := range servers {
		if p := m.path(to); p.written.Load() {
			if busy(to) {
				left = true
				continue
			}
			wasWritten := p.written.Swap(false)
			if wasWritten {
				m.wire.Flush(to)
				p.chargeFlush(now, m.Gap)
			}
		}
	}
	return left
}

func (p *path) overPace(now, gap time.Duration) bool {
	p.pacing.Lock()
	defer p.pacing.Unlock()
	return p.flushes.Wait(now, (burst-1)*gap) > 0
}

func (p *path) chargeFlush(now, gap time.Duration) {
	p.pacing.Lock()
	defer p.pacing.Unlock()
	p.flushes.Forgive(now, (burst-1)*gap) // a flush that skipped the pace runs up no debt
	p.flushes.Charge(now, gap)
}

// Tick pings quiet paths, sees to what is late, and flushes. One goroutine must call it at least twice in leastPatience.
func (m *Mesh) Tick() {
	now := m.clock.Now()
	if now-m.tickedAt > leastPatience {
		m.awakeSince = now
	}
	m.measureReach(now)
	m.path(m.self).busyMillis.Store(uint32(m.busy(now).Milliseconds()))
	m.path(m.self).applyMillis.Store(uint32(m.Applying.read(now).Milliseconds()))
	m.path(m.self).witnessing.Store(uint32(m.Witnessing.read(now).Milliseconds()))
	m.delays = m.delays[:0]
	for i := range m.paths {
		m.tickPath(domain.ServerID(i+1), now)
	}
	m.measureFitness(m.delays, now-m.tickedAt)
	m.tickedAt = now
	m.findDarkReplicas()
	m.Flush()
}

func (m *Mesh) tickPath(to domain.ServerID, now time.Duration) {
	p := m.path(to)
	p.sending.Lock()
	defer p.sending.Unlock()
	lateness := min(p.waited(now, m.awakeSince)/p.patience(), math.MaxInt32)
	p.lateness.Store(int32(lateness))
	if lateness > 0 {
		p.lateUntil = now + silence
		p.foundLateUntil = p.lateUntil
	}
	if now-p.sentAt >= pingEvery || p.receipt.due(now) {
		m.pack(to, m.route(to, now), now)
	}
	m.sendCopies(to, now)
	everHeard := p.alive.Load() != 0 // or the first to start would seem the least fit
	// Replicas must be measured against the same servers. Otherwise: doors are slow; a leader talks
	// to doors, and its followers to leaders; so each replica seems unfit as soon as it leads.
	yardstick := slices.Contains(m.replicas, to) || m.Leader(m.topology.ShardOfServer(to)).Server == to
	if to != m.self && yardstick && everHeard && !m.saidToBeDark(to) {
		m.delays = append(m.delays, p.delay(now, m.awakeSince))
	}
}

// pack makes a packet of the messages for a server, whose path the caller has locked.
func (m *Mesh) pack(to, via domain.ServerID, now time.Duration) {
	p := m.path(to)
	p.sent++
	p.sentAt = now
	if len(p.body.Buffer()) == 0 {
		p.body.Version = m.Version()
	}
	head, body := m.header(to, now), p.body.Buffer()
	m.write(via, head, body)
	if to != m.self {
		if len(body) > 0 {
			p.expect(now)
		}
		m.credit.earn(len(body))
		p.kept.add(p.sent, head, body, now)
		m.sendCopies(to, now)
	}
	p.body.Reset(p.body.Buffer()[:0])
	p.queued.Store(false)
}

func (m *Mesh) write(via domain.ServerID, head, body []byte) {
	m.wire.Write(via, head, body)
	m.path(via).written.Store(true)
}

// route returns the server to hand a packet to. A shared route is left as soon as either half of it fails. Otherwise: a
// leader is cut off from another; its followers go on sending through it; so the other never hears those who could relay.
func (m *Mesh) route(to domain.ServerID, now time.Duration) domain.ServerID {
	if m.Shared {
		ours, theirs := m.Leader(m.topology.ShardOfServer(m.self)).Server, m.Leader(m.topology.ShardOfServer(to)).Server
		switch {
		case ours == theirs || ours == 0 || theirs == 0:
		case to == theirs && m.self != ours && m.carries(ours, to, now):
			return ours
		case to != theirs && m.self == ours && m.carries(theirs, to, now):
			return theirs
		}
	}
	return to
}
