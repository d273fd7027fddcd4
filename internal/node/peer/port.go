package peer

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// copyLasts is how long after its last request a copy still has a share of its path.
const copyLasts = 2 * time.Second

// A replica that has just started, or whose machine was frozen or cut off, may well fail again. So it is Absent for absentAtFirst.
const absentAtFirst = 20 * time.Second

// A Port is the mesh as one replica uses it. What it sends names that replica. It is safe for concurrent use.
type Port struct {
	*Mesh
	// Working times the replica's rounds of work, and Applying the part of each in which it applies entries.
	Working, Applying Stopwatch

	id          domain.ReplicaID
	closed      atomic.Bool
	report      ReplicaReport // under the mesh's reporting
	absentUntil time.Duration // likewise

	copies map[domain.MachineID]time.Duration // when it last asked each for a burst; under the mesh's reporting

	filling sync.Mutex         // taken before any path's
	trays   []tray             // by machine
	filled  []domain.MachineID // those whose trays are not empty

	abreastUntil atomic.Int64 // is 0 for a replica that keeps no fallbacks

	dueAt atomic.Int64 // when the replica will work next, or began to

	writing Stopwatch
	writes  writes
	working float64 // its share of recent time; under the mesh's reporting
	swamped atomic.Bool
	sync    atomic.Int64 // how long the disk takes, smoothed
}

// NewPort returns a port for a replica. Other machines take that for stopped until Open.
func (m *Mesh) NewPort(id domain.ReplicaID) *Port {
	p := &Port{Mesh: m, id: id, report: ReplicaReport{ID: id, Absent: true}, absentUntil: m.clock.Now() + absentAtFirst, copies: map[domain.MachineID]time.Duration{}}
	p.Working.clock = m.clock
	p.Applying.clock = m.clock
	p.writing.clock = m.clock
	return p
}

// Open tells every machine that the replica runs. No other port of that replica may be open.
func (p *Port) Open() {
	p.announce(func() {
		p.ports = append(slices.Clip(p.ports), p)
		slices.SortFunc(p.ports, func(a, b *Port) int { return cmp.Compare(a.id, b.id) })
		p.open.Store(new(p.ports))
	})
}

// Close tells every machine that the replica has stopped, so that its shard need wait for no timeout. The port sends nothing more.
func (p *Port) Close() {
	p.closed.Store(true)
	p.post()
	p.announce(func() {
		p.ports = slices.DeleteFunc(slices.Clone(p.ports), func(other *Port) bool { return other == p })
		p.open.Store(new(p.ports))
	})
	p.Wake()
}

// Lead tells every machine that the replica now serves as leader in a term or, with 0, no longer does.
func (p *Port) Lead(term uint64) {
	p.post() // so that the news overtakes none of its answers
	p.announce(func() { p.report.Leads = term })
}

// SetShortOfRoom sets whether the machine's reports say that the replica's disk is nearly full.
func (p *Port) SetShortOfRoom(short bool) {
	p.reporting.Lock()
	defer p.reporting.Unlock()
	p.report.ShortOfRoom = short
	p.publish()
}

// ReplicaHealth is the mesh's, but is up to the moment about the port's own replica.
func (p *Port) ReplicaHealth(id domain.ReplicaID) Health {
	h := p.Mesh.ReplicaHealth(id)
	if id == p.id {
		now := p.clock.Now()
		h.Round = p.Working.read(now)
		h.Writing = p.writing.read(now)
	}
	return h
}

// CopyFrom notes that the replica is copying in bulk from another. It returns how many of this machine's replicas have lately copied over the same path.
func (p *Port) CopyFrom(donor domain.ReplicaID) (sharers int) {
	from, now := p.topology.MachineOf(donor), p.clock.Now()
	p.reporting.Lock()
	defer p.reporting.Unlock()
	p.copies[from] = now
	for _, other := range p.ports {
		if at, copied := other.copies[from]; other != p && copied && now-at < copyLasts {
			sharers++
		}
	}
	return sharers + 1
}

// WriteBegan starts to time a write to the replica's log.
func (p *Port) WriteBegan() {
	p.writing.Start()
	p.writes.note(p.clock.Now(), p.LogBeat.Length())
}

// WriteEnded follows WriteBegan.
func (p *Port) WriteEnded() { p.sync.Add((int64(p.writing.Stop()) - p.sync.Load()) / 4) }

// SyncTakes returns how long its writes have lately taken.
func (p *Port) SyncTakes() time.Duration { return time.Duration(p.sync.Load()) }

// WritingFor returns how long the write under way has taken, or 0.
func (p *Port) WritingFor() time.Duration { return p.writing.present(p.clock.Now()) }

// measure brings the replica's report up to date, and says whether it has found another machine dark. The caller has locked the mesh's reporting.
func (p *Port) measure(now, elapsed time.Duration) (darker bool) {
	r, before := &p.report, p.report.DarkReplicas
	r.Sync = remember(r.Sync, p.exertion.blame(time.Duration(p.sync.Load()), now), elapsed)
	p.writes.measure(elapsed)
	p.measureWork(now, elapsed)
	r.Round = p.Working.read(now)
	r.Writing = p.writing.read(now)
	if mates := p.topology.Mates(p.self); elapsed >= silence || len(mates) > 1 && !slices.ContainsFunc(mates, func(id domain.MachineID) bool { return counts(&p.path(id).good, now) }) {
		p.absentUntil = max(p.absentUntil, now+absentAtFirst)
	}
	r.Absent = now < p.absentUntil
	r.Applying = p.Applying.read(now)
	r.DarkReplicas = 0
	if r.Leads != 0 {
		r.DarkReplicas = p.findDark(p.topology.MachinesOf(p.topology.ShardOf(p.id)))
	}
	darker = r.DarkReplicas&^before != 0
	if p.isBehind(now) {
		r.DarkReplicas |= behindBit
	}
	return darker
}
