// Package rejoin has the rules by which a replica that may have forgotten something takes part again.
//
// A replica cannot tell an old copy of its disk from the true one, and Raft trusts the disk. So a replica that starts
// must either show that it has forgotten nothing, which its sync marker does, or ask the other replicas and the witnesses.
// Memory is what it keeps on disk. A Hearing collects the answers, and comes to a Verdict.
//
// The package has no clock, disk or network. spec/ has the models.
package rejoin

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// An Incarnation is one unbroken memory of a replica. The nonce tells apart two that chose the same number, the second having forgotten the first.
type Incarnation struct{ Number, Nonce uint64 }

func (i *Incarnation) Fields(c *codec.Coder) {
	codec.Uint(c, &i.Number)
	codec.Uint(c, &i.Nonce)
}

// A Phase says how far a replica has come since it started.
type Phase uint8

// The phases, in order.
const (
	Asking     Phase = iota // it runs no Raft until it has heard enough
	CatchingUp              // it runs Raft, and its log is behind its recovery point
	Sound                   // it has every confirmed entry that it helped to replicate
	// Vouched is only in reports. It is either of the last two, from an operator's word for the disk until the next leader.
	Vouched
)

// unproven reports whether the disk may be an old copy. Rejoining does not prove it: only catching up does.
func (p Phase) unproven() bool { return p == Asking || p == CatchingUp }

// Memory is saved with every sync of the log. Its lists are in the order of the shard's replicas.
type Memory struct {
	// Known is the newest incarnation of each replica, this one included. Raft messages from or to any other are dropped.
	Known []Incarnation
	// Life is that of the log on this disk, or 0 until it has rejoined once. See lives.go.
	Life domain.LifeID
	// Founders are the format nonces that Life is the hash of. A life that the first release began has none.
	Founders []uint64
	// Activated is the generation that activated Life, or 0 if this replica knows of none.
	Activated domain.Generation
	// Led is the last term in which it has made entries, or 0.
	Led uint64
	// Heard is the highest serial that Raft messages have named for each replica. Followers send each other none, so the leader passes them on.
	Heard []uint64
	// Serial is the log's when it began to rejoin. If another has heard a higher one, the disk is old.
	Serial uint64
	// Rejoining is set until enough others have accepted this incarnation.
	Rejoining bool
	// Lost means that the disk is known to have forgotten, not just unproven. It lasts until the replica has caught up, on every side.
	Lost bool
	// BeatenIn is the term in which its log forked from most witnesses' floors, if that is why it is lost.
	BeatenIn uint64
	// Invariant (durability): every confirmed entry that an earlier incarnation helped to
	// replicate is in any log that is not behind RecoveryPoint, unless that has forked. Until its own is one, this
	// replica neither campaigns nor votes for a log behind it.
	RecoveryPoint domain.Position
	// Replicated is as much of the way to RecoveryPoint as is known to have been on a majority.
	// The rest may be a tail that was never confirmed, and may be lost with one disk.
	Replicated domain.Position
	// Committed is the last entry of its own log that it knew to be committed. It is zero before version 4.
	// Invariant (durability): no entry at or below it is ever replaced.
	Committed domain.Position
	// Retired is a term that it has stopped leading, and of which it confirmed nothing beyond Committed. It too is zero before version 4.
	Retired uint64
	Stand
}

func (m *Memory) Fields(c *codec.Coder) {
	codec.Slice(c, &m.Known)
	codec.Uint(c, &m.Life)
	codec.Uints(c, &m.Heard)
	codec.Uint(c, &m.Serial)
	c.Bool(&m.Rejoining)
	c.Bool(&m.Lost)
	if c.Version >= version.Second {
		codec.Uints(c, &m.Founders)
		codec.Uint(c, &m.Activated)
		codec.Uint(c, &m.BeatenIn)
		codec.Uint(c, &m.Led)
	} else {
		onlyReformatted := false
		c.Bool(&onlyReformatted)
		m.Lost = m.Lost && !onlyReformatted
	}
	m.RecoveryPoint.Fields(c)
	m.Replicated.Fields(c)
	if c.Version >= version.Fourth {
		m.Committed.Fields(c)
		codec.Uint(c, &m.Retired)
		m.Stand.Fields(c)
	}
}

// Recall reads what Encode wrote. A new or empty disk has nothing saved. Damage panics with a rows.Failure.
func Recall(saved []byte, replicas int) Memory {
	m := Memory{Known: make([]Incarnation, replicas), Heard: make([]uint64, replicas)}
	if len(saved) > 0 {
		rows.Decode([]byte("rejoin"), saved, &m)
	}
	return m
}

// Encode returns what is saved with the log.
func (m *Memory) Encode() []byte {
	if m.Committed == (domain.Position{}) && m.Stand.isEmpty() { // so an earlier release can read it
		return rows.Encode(version.Second, m)
	}
	return rows.Encode(version.Fourth, m)
}

// Phase returns how far the replica has come.
func (m *Memory) Phase() Phase {
	switch {
	case m.Rejoining:
		return Asking
	case m.RecoveryPoint != domain.Position{}:
		return CatchingUp
	}
	return Sound
}

// A Log is what the rules need to know of a replica's log.
type Log struct {
	Serial       uint64 // counts its syncs
	Format       uint64 // the nonce that a format or a restore gave it
	Term         uint64
	End, Applied domain.Position
	Sum          uint64 // at End
	Decayed      bool   // its last record was written whole, and is damaged now
}

// A SyncPoint is what a sync marker says of the log's last sync in this boot of the machine. It is zero if there was none.
type SyncPoint struct {
	// Nonce is that of the incarnation that made the sync.
	Nonce, Serial uint64
	// TookPart is the serial of the last sync that may have held a vote or an entry. Only a disk that is behind that has lost
	// anything: one that stood in for it, and never rejoined or stayed empty in one term, gave no vote and took no entry.
	TookPart uint64
	Format   uint64 // of the log
}

// CheckDisk reports whether the sync marker proves that the disk has forgotten nothing, so that the replica
// of that rank may carry on as the same incarnation. If not, it notes whether the disk is known to be lost.
func (m *Memory) CheckDisk(self int, log Log, seen SyncPoint) (proven bool) {
	if seen.Nonce != 0 && seen.Nonce == m.Known[self].Nonce && seen.Serial <= log.Serial && !m.Rejoining {
		return true
	}
	formattedSince := m.Life == 0 && log.Format != seen.Format
	wentBack := seen.TookPart > log.Serial && !formattedSince
	m.Lost = m.Lost || wentBack || log.End.Index == 0 || log.Decayed
	return false
}

// Begin starts a rejoin as a new incarnation.
func (m *Memory) Begin(self int, as Incarnation, log Log) {
	if !m.Rejoining {
		m.Serial = log.Serial
	}
	m.Rejoining = true
	m.Known[self] = as
}

// Finish ends a rejoin, once the verdict is GoOn or a vouch has been taken. It returns the term to go on from.
func (m *Memory) Finish(log Log, v *Verdict) (term uint64) {
	if m.Life == 0 {
		m.Lost = v.isLost(v.Self)
		m.Life = v.life
		m.Founders = v.founders
	}
	if v.Finding == GoOn {
		m.RecoveryPoint = v.best
		m.Replicated = v.replicated
		m.Sides = v.sides()
	} else { // a vouch says nothing about what the others have, and may be untrue
		m.RecoveryPoint = later(m.RecoveryPoint, v.floor)
		m.Sides = v.withFloors(m.Sides)
	}
	term = v.best.Term
	for rank, report := range v.present {
		if report == nil {
			continue
		}
		if rank != v.Self && report.LogEnd.Term > log.Term { // as in ShowsUp
			m.Heard[rank] = min(m.Heard[rank], report.Serial)
		}
		term = max(term, report.Term)
		m.learn(v.Self, report.Known)
	}
	for _, witness := range v.witnessed {
		term = max(term, witness.Term)
		m.learn(v.Self, witness.Known)
	}
	m.Rejoining = false
	return term
}

func (m *Memory) learn(self int, known []Incarnation) {
	for rank, incarnation := range known {
		if rank != self && incarnation.Number > m.Known[rank].Number {
			m.Known[rank] = incarnation
		}
	}
}

// Lower takes the recovery point back to the best log that is left, if a later verdict
// shows that nothing beyond that was confirmed. It reports whether it did.
//
// The other side of a fork does not count. Otherwise: one replica has the longer side; the rest wait for it; it cannot count their votes.
func (m *Memory) Lower(v *Verdict) bool {
	point := later(v.bestUnforked, v.replicated)
	if v.Finding != GoOn || !point.Behind(m.RecoveryPoint) {
		return false
	}
	m.RecoveryPoint = point
	m.Replicated = v.replicated
	m.Sides = v.sides()
	return true
}

// Reach makes a replica Sound if it is catching up and its log has reached the recovery point. It reports whether it did.
func (m *Memory) Reach(end domain.Position) bool {
	if m.Phase() != CatchingUp || end.Behind(m.RecoveryPoint) {
		return false
	}
	m.Serial = 0
	m.RecoveryPoint = domain.Position{}
	m.Replicated = domain.Position{}
	return true
}

func later(p, q domain.Position) domain.Position {
	if p.Behind(q) {
		return q
	}
	return p
}
