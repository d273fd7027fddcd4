package peer

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Dark is the Lateness of a machine that has not answered by a second path either.
const Dark = 2

// Health is all that one machine knows of how a replica or a witness is doing: what it has
// measured of the path there, and what that machine has reported. Nothing that is safe depends on it.
type Health struct {
	// Alive means that it runs, and that its machine has been heard from lately.
	Alive bool
	// DeadIn is how long it has left to be heard from, and Quiet is for how long it has not been.
	DeadIn, Quiet time.Duration
	// Answers means that it runs, and that its machine has lately acknowledged something new, as one does however slow the path.
	// Alive would not do. Otherwise: a leader hears its followers, and most do not hear it; the longer it waits,
	// the slower they seem; so its timeout never runs out, and those that do hear it vote for nobody else.
	Answers bool
	// Direct means that the path to its machine works both ways without a relay, and is not slow.
	Direct bool
	// Lateness says how many times over it had used up, at the last Tick, the time that it has to
	// acknowledge messages. It is 0 if nothing is late, or nothing has been sent. One that has stopped is Dark at once.
	Lateness int
	// Once it is late, that is up to the moment, and will rise in LaterIn unless it answers.
	LaterIn time.Duration
	// RoundTrip is the last one, or the one under way if that is longer. It follows a change at once, which Fitness must not.
	RoundTrip time.Duration
	// Round is the longest that it has lately worked without reading a message, and Applying the longest that it has spent on entries.
	Round, Applying time.Duration
	// Writing is the longest that a write to its log has lately taken, the one under way included.
	Writing time.Duration
	Fitness Fitness
	Load    Load // of its machine
	// Absent means that it has lately given the lead up, and should not be handed it back merely for being preferred.
	Absent bool
}

// Slowness is how long it may now take to answer, if that needs no write to a log.
func (h Health) Slowness() time.Duration { return h.RoundTrip + h.Round }

// WitnessHealth returns the health of a machine's witness.
func (m *Mesh) WitnessHealth(id domain.MachineID) Health {
	h, report := m.health(id, m.clock.Now())
	h.Round = report.Witnessing
	return h
}

// ReplicaHealth returns the health of a replica.
func (m *Mesh) ReplicaHealth(id domain.ReplicaID) Health {
	now := m.clock.Now()
	h, report := m.health(m.topology.MachineOf(id), now)
	r := report.replica(id)
	if r == nil && report != unheard {
		stoppedFor := now - time.Duration(m.stoppedAt.at(int(id)).Load())
		h.Lateness = max(h.Lateness, Dark+int(min(stoppedFor/leastPatience, math.MaxInt16)))
	}
	if r == nil {
		h.Alive = false
		h.Answers = false
		return h
	}
	h.Round = r.Round
	h.Writing = r.Writing
	h.Absent = r.Absent
	h.Fitness.Sync = r.Sync
	if h.Alive {
		h.Applying = r.Applying
	}
	return h
}

func (m *Mesh) health(id domain.MachineID, now time.Duration) (Health, *Report) {
	p := m.path(id)
	report := p.report.Load()
	h := Health{Alive: true, Answers: true, Direct: true, Fitness: report.fitness(), Load: report.load()}
	if id == m.self {
		return h, report
	}
	h.Alive = counts(&p.alive, now)
	h.Quiet = m.quiet(id, now)
	h.DeadIn = silence - h.Quiet
	h.Direct = p.prompt(now)
	h.Lateness = int(p.lateness.Load())
	p.sending.Lock()
	defer p.sending.Unlock()
	h.Answers = now < p.answersUntil
	if h.Lateness > 0 && p.waiting {
		waited := p.waited(now, p.awakeSince)
		h.Lateness = max(h.Lateness, int(min(waited/p.patience(), math.MaxInt32)))
		h.LaterIn = p.patience() - waited%p.patience()
	}
	h.RoundTrip = max(p.lastRoundTrip, p.waited(now, 0))
	return h, report
}

// Alive is a machine's Health.Alive, at less cost.
func (m *Mesh) Alive(id domain.MachineID) bool {
	return id == m.self || counts(&m.path(id).alive, m.clock.Now())
}

// ReplicaAlive is a replica's Health.Alive, at less cost.
func (m *Mesh) ReplicaAlive(id domain.ReplicaID) bool {
	return m.reportOf(id) != nil && m.Alive(m.topology.MachineOf(id))
}

// Backlog returns how long a message to a replica now waits behind others, on the way and for the replica to read it.
func (m *Mesh) Backlog(id domain.ReplicaID) time.Duration {
	slowness := m.ReplicaHealth(id).Slowness()
	p := m.path(m.topology.MachineOf(id))
	p.sending.Lock()
	defer p.sending.Unlock()
	return max(slowness-p.least.Get(), 0)
}

// reportOf returns what a replica's machine last said of it, or nil.
func (m *Mesh) reportOf(id domain.ReplicaID) *ReplicaReport {
	return m.path(m.topology.MachineOf(id)).report.Load().replica(id)
}

// ShortOfRoom reports whether a shard should take no new payments: it could not keep a majority without
// a replica whose disk is nearly full. A replica stops when its disk is full, so it is no worse than one that is down.
func (m *Mesh) ShortOfRoom(shard domain.ShardID) bool {
	return m.needsOneThat(shard, func(r *ReplicaReport) bool { return r.ShortOfRoom })
}

// ReplicaShortOfRoom reports whether one replica's disk is nearly full.
func (m *Mesh) ReplicaShortOfRoom(id domain.ReplicaID) bool {
	r := m.reportOf(id)
	return r != nil && r.ShortOfRoom
}

func (m *Mesh) needsOneThat(shard domain.ShardID, reports func(*ReplicaReport) bool) bool {
	replicas := m.topology.Replicas(shard)
	ails := func(id domain.ReplicaID) bool {
		r := m.reportOf(id)
		return r != nil && reports(r)
	}
	if !slices.ContainsFunc(replicas, ails) {
		return false
	}
	sound := 0
	for _, id := range replicas {
		if !ails(id) && m.ReplicaAlive(id) {
			sound++
		}
	}
	return sound <= len(replicas)/2
}

// stalledWrite is how long a write takes before doors expect calls to wait for it.
const stalledWrite = 300 * time.Millisecond

// DisksStall reports whether a shard could not keep a majority without a replica whose disk has stalled.
func (m *Mesh) DisksStall(shard domain.ShardID) bool {
	return m.needsOneThat(shard, func(r *ReplicaReport) bool { return r.Writing >= stalledWrite })
}

// findDark has a leader say which of its replicas' machines are dark. It hears from them more often than
// any other does. If most are late, the fault is more likely its own.
func (m *Mesh) findDark(machines []domain.MachineID) (dark uint32) {
	late := 0
	for i, id := range machines {
		lateness := m.path(id).lateness.Load()
		if lateness >= Dark {
			dark |= 1 << i
		}
		if lateness > 0 {
			late++
		}
	}
	if 2*late >= len(machines) {
		return 0
	}
	return dark
}

// saidToBeDark reports whether the leader of one of a machine's shards says that it is dark.
func (m *Mesh) saidToBeDark(id domain.MachineID) bool {
	for _, replica := range m.topology.ReplicasOn(id) {
		shard := m.topology.ShardOf(replica)
		leader := m.Leader(shard).Replica
		if r := m.reportOf(leader); r != nil && r.DarkReplicas&(1<<slices.Index(m.topology.Replicas(shard), replica)) != 0 && m.ReplicaAlive(leader) {
			return true
		}
	}
	return false
}
