package sim

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
)

// A witnessTruth is what the oracle knows of a server as a witness.
type witnessTruth struct {
	// floors and witnessedTerm are the highest that it has ever synced, and lastFloor and nonce the latest.
	floors        highWater
	witnessedTerm uint64
	lastFloor     domain.Position
	nonce         uint64
	// beforeNonce is what the replicas had synced when it drew that nonce, until it takes a mark.
	beforeNonce highWater
	// forgotAsWitness is set from when it loses its disk until it takes a mark.
	forgotAsWitness bool
}

func (w *world) majority() int { return w.replicas/2 + 1 }

func (w *world) hasWitnesses() bool { return len(w.topology.Witnesses(0)) > 0 }

func (w *world) witnessesOf(shard domain.ShardID) (witnesses []*server) {
	for _, id := range w.topology.Witnesses(shard) {
		witnesses = append(witnesses, w.server(id))
	}
	return witnesses
}

// witnessedShard is the one shard that a server of a cluster with witnesses keeps a record for.
func (s *server) witnessedShard() domain.ShardID { return s.world.topology.Witnessed(s.id)[0] }

// record reads the server's record as a witness from its disk.
func (s *server) record() peer.Testimony {
	if !s.world.hasWitnesses() {
		return peer.Testimony{}
	}
	testimony, err := witness.Read(s.disk, dataDir, s.witnessedShard())
	must(err)
	return testimony
}

func (s *server) floor() domain.Position { return s.record().Floor.Position }

// proven reports whether the server runs, and says that its record as a witness is proven.
func (s *server) proven() bool {
	return s.node() != nil && s.node().Machine.Witness.Testimony(s.witnessedShard()).Standing == peer.Proven
}

// noteRecord follows each sync of a witness's record.
func (s *server) noteRecord() {
	w, record := s.world, s.record()
	floor := record.Floor.Position
	s.witnessedTerm = max(s.witnessedTerm, record.Term)
	s.floors.add(floor)
	if record.Nonce != s.nonce {
		s.noteNonce(record)
	}
	if floor == s.lastFloor || floor.Index == 0 {
		return
	}
	if count(w.replicasOf(s.witnessedShard()), func(r *server) bool { return r.synced.reaches(floor) }) < w.majority() {
		w.fail("floors", "%v has taken the floor %+v, which most replicas have not synced", s, floor)
	}
	if floor.Index <= s.beforeNonce[floor.Term] && !w.resumed.ofShard(s.witnessedShard()) { // a resumed leader uses indexes again
		w.fail("floors", "%v has been proved by %+v, which is older than its nonce", s, floor)
	}
	s.beforeNonce = nil
	s.lastFloor = floor
	s.forgotAsWitness = false
}

func (s *server) noteNonce(record peer.Testimony) {
	s.nonce = record.Nonce
	s.lastFloor = record.Floor.Position // it may be from a sync that a crash cut short
	s.beforeNonce = highWater{}
	for _, r := range s.world.replicasOf(s.witnessedShard()) {
		s.beforeNonce.add(r.logEnd)
	}
}

// isQuorum reports whether so many of a shard's replicas and witnesses are more than a majority, or a majority and most witnesses.
func (w *world) isQuorum(replicas, witnesses int) bool {
	return replicas > w.majority() || replicas == w.majority() && (!w.hasWitnesses() || witnesses >= w.majority())
}

// checkQuorum is for an entry that is applied for the first time.
func (o *oracle) checkQuorum(s *server, at domain.Position) {
	w := o.world
	replicas := count(w.replicasOf(s.shard), func(r *server) bool { return r.synced.reaches(at) })
	witnesses := count(w.witnessesOf(s.shard), func(r *server) bool { return r.floors.reaches(at) })
	if !w.isQuorum(replicas, witnesses) {
		w.fail("durability", "%v applies entry %d, which only %d replicas and %d witnesses have synced", s, at.Index, replicas, witnesses)
	}
}

// checkElection is for a leader that is named for the first time.
func (o *oracle) checkElection(shard domain.ShardID, status replica.Status) {
	w := o.world
	replicas := count(w.replicasOf(shard), func(r *server) bool { return r.term >= status.Term })
	witnesses := count(w.witnessesOf(shard), func(r *server) bool { return r.witnessedTerm >= status.Term })
	if !w.isQuorum(replicas, witnesses) {
		w.fail("one leader a term", "server %d leads in term %d, which only %d replicas and %d witnesses have synced", status.Leader, status.Term, replicas, witnesses)
	}
}

// checkRecoveryPoint is for a replica that has just rejoined. It sees a loss that a witness's floor might yet keep from being served.
func (p *process) checkRecoveryPoint() {
	r := p.node.Raft
	if r.Store.Log.End().Behind(p.owed) && r.RecoveryPoint().Behind(p.owed) {
		p.world.fail("durability", "%v has rejoined, and would vote for a log that lacks %+v", p.server, p.owed)
	}
}

// awaitHealth is awaitRecovery for a cluster under load. It also waits until every witness has taken a new mark, and so is proven.
func (w *world) awaitHealth() {
	w.awaitRecovery()
	var ends []uint64
	for _, t := range w.oracle.truths {
		ends = append(ends, t.last())
	}
	lags := func(s *server) bool {
		return s.forgotAsWitness || s.floor().Index <= ends[s.witnessedShard()] || s.status().AppliedIndex <= ends[s.shard]
	}
	if !w.poll(recoverWithin, func() bool { return !slices.ContainsFunc(w.servers, lags) }) && w.failure == nil {
		w.fail("progress", "the faults are over, and %v takes no new entry or no new mark", w.servers[slices.IndexFunc(w.servers, lags)])
	}
	w.awaitRecovery()
}

// A highWater has the furthest index that a log's end or a floor has ever had on disk, by the term of that entry.
type highWater map[uint64]uint64

func (r highWater) add(p domain.Position) { r[p.Term] = max(r[p.Term], p.Index) }

func (r highWater) reaches(at domain.Position) bool {
	for term, index := range r {
		if term >= at.Term && index >= at.Index {
			return true
		}
	}
	return false
}

func count(servers []*server, such func(*server) bool) (n int) {
	for _, s := range servers {
		if such(s) {
			n++
		}
	}
	return n
}
