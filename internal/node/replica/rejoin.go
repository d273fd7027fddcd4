package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A replica cannot tell an old copy of its disk from the true one, and Raft trusts
// the disk. So a replica that starts must either show that it has forgotten nothing,
// which the sync marker does, or act as if it had, which this file does.
// spec/rejoin.pml is the model.

const (
	askEvery      = 100 * time.Millisecond
	keepAskingFor = 2 * time.Second
	// saveHeardAfter is how long a replica with a quick disk lets a replicated entry go without a further sync.
	saveHeardAfter = 200 * time.Millisecond
)

// memory is saved with every sync of the log.
type memory struct {
	// Known is the newest incarnation of each replica, this one included. Raft
	// messages from or to any other are dropped.
	Known []peer.Incarnation
	// Life is the life of the shard that this disk is of, or 0 until it has rejoined once. See lives.go.
	Life uint64
	// Heard is the highest serial that Raft messages have named for each replica. Followers send each other none, so the leader passes them on.
	Heard []uint64
	// Serial is the log's when it began to rejoin. If another has heard a higher one, the disk is old.
	Serial uint64
	// Rejoining is set until enough of the other replicas have accepted this incarnation.
	Rejoining bool
	// Lost means that the disk is known to have forgotten, not just unproven. It lasts until the replica has caught up.
	Lost bool
	// Reformatted means that it is lost only in that a format or a restore has replaced an earlier life.
	Reformatted bool
	// Invariant (durability): every entry that an earlier incarnation helped to
	// replicate is in any log that is not behind RecoveryPoint. Until its own is one, this
	// replica neither campaigns nor votes for a log behind it.
	RecoveryPoint domain.Position
	// Replicated is as much of the way to RecoveryPoint as is known to have been on a majority.
	// The rest may be a tail that was never confirmed, and may be lost with one disk.
	Replicated domain.Position
}

func (m *memory) Fields(c *codec.Coder) {
	codec.Slice(c, &m.Known)
	codec.Uint(c, &m.Life)
	codec.Uints(c, &m.Heard)
	codec.Uint(c, &m.Serial)
	c.Bool(&m.Rejoining)
	c.Bool(&m.Lost)
	c.Bool(&m.Reformatted)
	m.RecoveryPoint.Fields(c)
	m.Replicated.Fields(c)
}

// rejoining is what a replica learns from the others while it has no leader.
type rejoining struct {
	answers map[domain.ServerID]*peer.RejoinAnswer // the latest from each, to this incarnation
	// answeredAt is when each of them came.
	answeredAt map[domain.ServerID]time.Duration
	askAt      time.Duration
	// askUntil keeps a replica asking while it is asked, so that it too can tell an operator what is wrong.
	askUntil time.Duration
	// lossAccepted lasts until the shard has a leader, or any replica has a new incarnation, which may be a further loss.
	lossAccepted bool
}

func (r *Replica) incarnation() *peer.Incarnation { return &r.memory.Known[r.rank(r.Self)] }

func (r *Replica) numberOf(id domain.ServerID) uint64 { return r.memory.Known[r.rank(id)].Number }

func (r *Replica) remember() { r.sync(nil) }

func (m *memory) encode() []byte { return rows.Encode(version.First, m) }

// checkDisk reports whether the sync marker proves that the disk has forgotten nothing, so that
// the replica may carry on as the same incarnation. If it does not, checkDisk begins a rejoin.
func (r *Replica) checkDisk() bool {
	log := r.Store.Log
	r.memory.Known = make([]peer.Incarnation, len(r.Replicas))
	r.memory.Heard = make([]uint64, len(r.Replicas))
	if len(log.Rejoin) > 0 {
		rows.Decode([]byte("rejoin"), log.Rejoin, &r.memory)
	}
	seen, marked := r.SyncMarker.read()
	if marked && seen.Nonce == r.incarnation().Nonce && seen.Serial <= log.Serial && !r.memory.Rejoining {
		return true
	}
	if seen.TookPart > log.Serial {
		r.memory.Lost = true
		r.memory.Reformatted = log.End() == store.Origin && log.Format != seen.Format
	}
	r.memory.Lost = r.memory.Lost || log.End().Index == 0 || log.Decayed()
	r.tookPart = seen.TookPart
	log.Serial = max(log.Serial, seen.Serial)
	log.Format = cmp.Or(log.Format, seen.Format) // so that a copy of the folder that an empty one replaced is no new format
	r.Log.Info("rejoining", "has_sync_marker", marked, "lost", r.memory.Lost)
	r.beginRejoining(r.incarnation().Number + 1)
	return false
}

func (r *Replica) stopRaft() {
	r.follow()
	r.dropSnapshots()
	r.applyAll() // Raft will start again from what is applied
	r.raft = nil
}

func (r *Replica) beginRejoining(number uint64) {
	r.stopRaft()
	if !r.memory.Rejoining {
		r.memory.Serial = r.Store.Log.Serial
	}
	r.memory.Rejoining = true
	*r.incarnation() = peer.Incarnation{Number: number, Nonce: r.Rand.Uint64() | 1}
	r.remember()
	r.rejoining = rejoining{}
}

func (r *Replica) hasLeader() bool { return r.raft != nil && r.raft.BasicStatus().Lead != raft.None }

// keepRejoining asks the others what they have. A replica that has rejoined goes on asking
// while it waits at its recovery point, since the one log that reached it may since have been lost.
func (r *Replica) keepRejoining(now time.Duration) {
	if r.hasLeader() {
		r.rejoining = rejoining{}
		return
	}
	if r.Sound() && now >= r.rejoining.askUntil {
		r.rejoining.answers = nil
		return
	}
	r.mergeEmptyLives()
	r.leaveAbandonedLife()
	if found := r.weighReports(); r.heardEnough() && !found.mayLack {
		if found.lossAccepted { // what it was told of the commit index may never be reached now
			r.announced = 0
			r.readiness.next = commitAnswer{}
		}
		if r.raft == nil {
			r.finishRejoining(found)
			return
		}
		if found.best.Behind(r.memory.RecoveryPoint) {
			r.Log.Warn("no log reaches the recovery point any more; lowering it", "from", r.memory.RecoveryPoint, "to", found.best)
			r.setRecoveryPoint(found)
			r.remember()
			r.checkRecoveryPoint()
		}
	}
	if now >= r.rejoining.askAt {
		r.rejoining.askAt = now + askEvery
		for _, id := range r.Replicas {
			if id != r.Self {
				r.Network.Send(id, &peer.Rejoin{Incarnation: *r.incarnation()})
			}
		}
	}
}

// heardEnough reports whether the answers cover all that this replica may have promised. They must be from all the others,
// or from as many sound ones as are a majority of the whole shard: with three replicas, that is all the others too.
//
// Otherwise: one that was not asked holds this replica's forgotten vote or acknowledgement, and needs only one more.
// As it is, that must come from one that answered. Either it came first, and the answer shows it, or its
// envelope names the new incarnation, and the old one's is discarded.
func (r *Replica) heardEnough() bool {
	sound := 0
	for _, answer := range r.standingAnswers() {
		if answer.Sound && !differ(answer.Life, r.memory.Life) {
			sound++
		}
	}
	return len(r.silent()) == 0 || sound > len(r.Replicas)/2
}

// mayLeaveOneUnasked reports whether a majority of the shard is fewer than all the others.
func (r *Replica) mayLeaveOneUnasked() bool { return len(r.Replicas)/2+1 < len(r.others) }

// standingAnswers leaves out any whose sender is known to have begun again since, and may have forgotten giving it.
func (r *Replica) standingAnswers() (standing []*peer.RejoinAnswer) {
	reports := r.reports()
	for i, id := range r.Replicas {
		answer := r.rejoining.answers[id]
		outdates := func(other *peer.RejoinAnswer) bool {
			return other != nil && !differ(other.Life, answer.Life) && other.Incarnations[i] > answer.Incarnations[i]
		}
		if answer != nil && !slices.ContainsFunc(reports, outdates) {
			standing = append(standing, answer)
		}
	}
	return standing
}

// silent lists the other replicas that have not answered.
func (r *Replica) silent() []domain.ServerID {
	return slices.DeleteFunc(slices.Clone(r.Replicas), func(id domain.ServerID) bool {
		return id == r.Self || r.rejoining.answers[id] != nil
	})
}

// report is what this replica tells one that asks.
func (r *Replica) report() *peer.RejoinAnswer {
	log := r.Store.Log
	report := &peer.RejoinAnswer{Term: log.Head.Term, LogEnd: log.End(), Replicated: later(r.applied, r.memory.Replicated),
		Sound: r.Sound(), Lost: r.memory.Lost, LossAccepted: r.rejoining.lossAccepted}
	report.Life = r.memory.Life
	report.Heard = r.memory.Heard
	report.Serial = log.Serial
	if r.memory.Rejoining {
		report.Rejoining = true
		report.Serial = r.memory.Serial
	}
	if log.End() == store.Origin {
		report.Format = log.Format
	}
	report.New = log.End() == store.Origin && (!r.memory.Lost || r.memory.Reformatted)
	for _, known := range r.memory.Known {
		report.Incarnations = append(report.Incarnations, known.Number)
	}
	return report
}

// reports has this replica's own and the answers, by rank. A silent replica's is nil.
func (r *Replica) reports() []*peer.RejoinAnswer {
	reports := make([]*peer.RejoinAnswer, len(r.Replicas))
	for i, id := range r.Replicas {
		reports[i] = r.rejoining.answers[id]
	}
	reports[r.rank(r.Self)] = r.report()
	return reports
}

// knowsOfAll reports whether one report's maker had heard of the incarnations that made the others.
func knowsOfAll(one *peer.RejoinAnswer, reports []*peer.RejoinAnswer) bool {
	for i, report := range reports {
		if report != nil && report.Incarnations[i] > one.Incarnations[i] {
			return false
		}
	}
	return true
}

// A finding is what the reports come to.
type finding struct {
	best, replicated domain.Position // the furthest of each
	// mayLack means that a confirmed entry may be in no log, so the shard refuses rather than forgets.
	mayLack      bool
	lossAccepted bool
}

// weighReports relies on this: a confirmed entry was on a majority, and each of those still has it or is lost.
func (r *Replica) weighReports() (found finding) {
	reports := r.reports()
	life, known := presentLife(reports)
	if !known {
		return finding{mayLack: true}
	}
	lost := 0
	accepted := false
	allNew := true
	for i, report := range reports {
		if report != nil && differ(report.Life, life) {
			reports[i] = nil
			lost++
			allNew = false
		}
	}
	for i, report := range reports {
		if report == nil {
			continue
		}
		found.best = later(found.best, report.LogEnd)
		found.replicated = later(found.replicated, report.Replicated)
		// Otherwise: two disks are old; each answers the other before it has heard that from the third; each counts only itself.
		if report.Lost || slices.ContainsFunc(reports, func(witness *peer.RejoinAnswer) bool { return showsUp(witness, report, i) }) {
			lost++
		}
		allNew = allNew && report.New
		accepted = accepted || report.LossAccepted && knowsOfAll(report, reports)
	}
	if accepted {
		return finding{best: found.best, lossAccepted: true}
	}
	// If every replica has been formatted or restored anew, this is a new shard. If only some have, it was a mistake.
	mostLost := lost > len(r.Replicas)/2 && !allNew
	// The second shows up an old disk that came with a reboot, and so does not know that it is lost.
	found.mayLack = mostLost || found.best.Behind(found.replicated)
	return found
}

// showsUp reports whether a witness has heard of more syncs than the maker of a report, of some rank, had when it began to rejoin.
// What it heard before a term that is in the other's log may be of a history that the shard has given up.
func showsUp(witness, report *peer.RejoinAnswer, rank int) bool {
	return witness != nil && report.Rejoining && witness.Heard[rank] > report.Serial && witness.Term >= report.LogEnd.Term
}

func later(p, q domain.Position) domain.Position {
	if p.Behind(q) {
		return q
	}
	return p
}

func (r *Replica) setRecoveryPoint(found finding) {
	r.memory.RecoveryPoint = found.best
	r.memory.Replicated = found.replicated
}

// late reports whether a disk is as a restore left it, while the shard has gone on. Its term is only the time of that restore,
// and it has promised nothing in it. If the shard took that term, it would take the leap for an accepted loss.
//
// So a disk takes its term with its life. Otherwise: two share a life, and their terms are an hour apart; the higher
// is away while the shard first serves; it comes back, and the terms leap.
func (f finding) late(report *peer.RejoinAnswer) bool {
	return report.Rejoining && report.Life == 0 && report.LogEnd == store.Origin && store.Origin.Behind(f.best) && !f.lossAccepted
}

// joinTerm gives a disk that has no life the others' term, and a late one that in place of its own. It must come before joinLife.
func (r *Replica) joinTerm(found finding) {
	if r.memory.Life != 0 {
		return
	}
	if found.late(r.report()) {
		r.Store.Log.Head.Term = found.best.Term
	}
	life, _ := presentLife(r.reports())
	for _, answer := range r.rejoining.answers {
		if !found.late(answer) && !differ(answer.Life, life) {
			r.Store.Log.Head.Term = max(r.Store.Log.Head.Term, answer.Term)
		}
	}
}

func (r *Replica) finishRejoining(found finding) {
	log := r.Store.Log
	r.setRecoveryPoint(found)
	r.joinTerm(found)
	r.joinLife()
	maps.DeleteFunc(r.rejoining.answers, func(_ domain.ServerID, m *peer.RejoinAnswer) bool { return differ(m.Life, r.memory.Life) })
	for id, answer := range r.rejoining.answers {
		if heard := &r.memory.Heard[r.rank(id)]; answer.LogEnd.Term > log.Head.Term { // as in showsUp
			*heard = min(*heard, answer.Serial)
		}
	}
	for _, answer := range r.rejoining.answers {
		if !found.late(answer) {
			log.Head.Term = max(log.Head.Term, answer.Term)
		}
		for i, number := range answer.Incarnations {
			if known := &r.memory.Known[i]; number > known.Number && r.Replicas[i] != r.Self {
				*known = peer.Incarnation{Number: number}
				r.rejoining.lossAccepted = false
			}
		}
	}
	r.resume()
}

func (r *Replica) resume() {
	r.Store.Log.Vote = uint64(r.Self) // it may have voted in this term, so it gives no vote now
	r.memory.Rejoining = false
	r.rejoining.answers = nil
	r.remember()
	r.Log.Info("rejoined", "incarnation", r.incarnation().Number, "term", r.Store.Log.Head.Term, "recovery_point", r.memory.RecoveryPoint)
	r.startRaft()
}

func (r *Replica) receiveAnswer(from domain.ServerID, m *peer.RejoinAnswer) {
	if m.Incarnation != *r.incarnation() || len(m.Incarnations) != len(r.Replicas) || len(m.Heard) != len(r.Replicas) {
		return
	}
	self, foreign := r.rank(r.Self), differ(m.Life, r.memory.Life)
	if !foreign && showsUp(m, r.report(), self) {
		if !r.memory.Lost {
			r.memory.Reformatted = r.formattedSince(m.Life)
		}
		r.noteOldDisk(from, m.Heard[self])
		r.remember()
	}
	switch number := m.Incarnations[self]; {
	case m.Accepted, foreign, !r.memory.Rejoining && number == m.Number: // it may have the number at second hand, without the nonce
		if r.rejoining.answers == nil {
			r.rejoining.answers = map[domain.ServerID]*peer.RejoinAnswer{}
			r.rejoining.answeredAt = map[domain.ServerID]time.Duration{}
		}
		r.rejoining.answers[from] = m
		r.rejoining.answeredAt[from] = r.Clock.Now()
	default: // an incarnation that this disk does not remember had the number
		r.drain()
		r.beginRejoining(number + 1)
	}
}

// receiveRejoin answers, even while this replica is rejoining itself.
func (r *Replica) receiveRejoin(from domain.ServerID, m *peer.Rejoin) {
	r.drain()
	if m.Number > r.numberOf(from) {
		r.accept(from, m.Incarnation)
	}
	answer := r.report()
	answer.Incarnation = m.Incarnation
	answer.Accepted = r.memory.Known[r.rank(from)] == m.Incarnation
	r.Network.Send(from, answer)
	r.rejoining.askUntil = r.Clock.Now() + keepAskingFor
}

// drain leaves Raft nothing unsaved or unsent. So an answer covers all that this
// replica knows, and no message made for an old incarnation is addressed to the new.
func (r *Replica) drain() {
	for r.raft != nil && r.raft.HasReady() {
		r.step()
	}
}

// accept stops listening to a replica's earlier incarnations.
func (r *Replica) accept(id domain.ServerID, incarnation peer.Incarnation) {
	r.drain()
	r.memory.Known[r.rank(id)] = incarnation
	r.rejoining.lossAccepted = false
	r.remember()
	r.stopSending(id)
	if r.raft != nil && r.raft.BasicStatus().RaftState == raft.StateCandidate && r.mayLeaveOneUnasked() {
		// It may hold the earlier incarnation's vote, which the library cannot take back. So it gives this election up.
		r.stopRaft()
		r.startRaft()
	}
	if r.raft != nil && r.raft.BasicStatus().RaftState == raft.StateLeader {
		// The library never lowers Match, and a heartbeat commits up to Match with
		// no check of the term. Taking the follower out and putting it back, here
		// only, starts it from nothing. In between, a majority of the rest is still
		// a majority of the whole.
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(id))})
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(id))})
	}
}

// current reports whether a Raft message is between the present incarnations.
func (r *Replica) current(from domain.ServerID, m *peer.Raft) bool {
	if r.raft == nil {
		return false
	}
	for i, id := range r.Replicas {
		if i < len(m.Known) && id != r.Self && m.Known[i].Number > r.numberOf(id) {
			r.accept(id, m.Known[i])
		}
	}
	if m.From > r.numberOf(from) { // it was vouched for while this replica was away
		r.accept(from, peer.Incarnation{Number: m.From})
	}
	switch mine := r.incarnation(); {
	case m.To > mine.Number:
		r.Log.Warn("another incarnation of this replica has been seen; rejoining", "number", m.To)
		r.drain()
		r.beginRejoining(m.To + 1)
		return false
	case m.To < mine.Number:
		r.Network.Send(from, &peer.Rejoin{Incarnation: *mine})
		return false
	case m.From < r.numberOf(from):
		// Mostly the message is merely late. Otherwise: the sender took its number from disks that never heard of the higher one;
		// it leads; this replica is behind its recovery point, so says nothing, and ignores it for ever.
		r.sendEnvelope(from)
		return false
	}
	return true
}

// sendEnvelope sends a message that promises nothing, so that its envelope tells another replica what this one knows of it.
func (r *Replica) sendEnvelope(to domain.ServerID) {
	r.send([]*raftpb.Message{{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(r.Self)), To: new(uint64(to)), Term: new(r.Store.Log.Head.Term)}})
}

// unbroken reports whether neither end of a message is seen to have gone back in time. A machine that
// is restored with its memory has a sync marker that agrees with its old disk, so only its peers can tell.
func (r *Replica) unbroken(from domain.ServerID, m *peer.Raft) bool {
	heard, self := r.memory.Heard, r.rank(r.Self)
	switch {
	case len(m.Heard) != len(heard):
		return false
	case m.Heard[self] > r.Store.Log.Serial:
		r.drain()
		r.noteOldDisk(from, m.Heard[self])
		r.beginRejoining(r.incarnation().Number + 1)
		return false
	case m.Serial < heard[r.rank(from)]: // or the message is merely late
		r.sendEnvelope(from)
		return false
	}
	for i, serial := range m.Heard {
		if i != self {
			heard[i] = max(heard[i], serial)
		}
	}
	heard[r.rank(from)] = m.Serial
	return true
}

// saveWhatWasHeard makes one more sync when a shard falls quiet. Otherwise: an entry is replicated; this replica
// restarts, long after; the other that had it comes back on an old disk, and nobody has the proof of that.
func (r *Replica) saveWhatWasHeard(now time.Duration) {
	if e := &r.elections; r.commitIndex() > r.commitAtSync && now-e.syncedAt >= saveHeardAfter+4*e.lastSync {
		r.remember()
	}
}

func (r *Replica) commitIndex() uint64 {
	if r.raft == nil {
		return 0
	}
	return r.raft.BasicStatus().GetCommit()
}

// noteOldDisk takes another replica's proof that this one once made more syncs than it remembers.
func (r *Replica) noteOldDisk(from domain.ServerID, heard uint64) {
	if !r.memory.Lost {
		r.Log.Warn("another replica has heard from a later state of this disk", "from", from)
	}
	r.memory.Lost = true
	r.memory.Serial = heard
	r.Store.Log.Serial = max(r.Store.Log.Serial, heard)
}

func (r *Replica) caughtUp() bool { return r.memory.RecoveryPoint == domain.Position{} }

// RecoveryPoint is the position that a log must reach for this replica to vote for it. It is zero once the replica has caught up.
func (r *Replica) RecoveryPoint() domain.Position { return r.memory.RecoveryPoint }

// Sound reports whether the replica has every entry that it ever helped to replicate.
func (r *Replica) Sound() bool { return r.raft != nil && r.caughtUp() }

// mayConsider keeps from Raft the messages that the recovery point forbids it to agree to.
func (r *Replica) mayConsider(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !(domain.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}).Behind(r.memory.RecoveryPoint)
	case raftpb.MsgTimeoutNow:
		return r.willing()
	}
	return true
}

func (r *Replica) checkRecoveryPoint() {
	if !r.caughtUp() && !r.Store.Log.End().Behind(r.memory.RecoveryPoint) {
		r.memory = memory{Known: r.memory.Known, Life: r.memory.Life, Heard: r.memory.Heard}
		r.remember()
	}
}
