package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A replica cannot tell an old copy of its disk from the true one, and Raft trusts
// the disk. So a replica that starts must either show that it has forgotten nothing,
// which the sync marker does, or act as if it had, which this file does.
// spec/rejoin.pml is the model.

const askEvery = 100 * time.Millisecond

// memory is saved with every sync of the log.
type memory struct {
	// Known is the newest incarnation of each replica, this one included. Raft
	// messages from or to any other are dropped.
	Known []peer.Incarnation
	// Rejoining is set until every other replica has accepted this incarnation.
	Rejoining bool
	// Lost means that the disk is known to have forgotten, not just unproven.
	Lost bool
	// Invariant (durability): every entry that an earlier incarnation helped to
	// replicate is in any log that is not behind RecoveryPoint. Until its own is one, this
	// replica neither campaigns nor votes for a log behind it.
	RecoveryPoint domain.Position
}

func (m *memory) Fields(c *codec.Coder) {
	codec.Slice(c, &m.Known)
	c.Bool(&m.Rejoining)
	c.Bool(&m.Lost)
	m.RecoveryPoint.Fields(c)
}

type rejoining struct {
	answers map[domain.ServerID]*peer.RejoinAnswer
	askAt   time.Duration
	vouched bool // until this shard next has a leader
}

func (r *Replica) incarnation() *peer.Incarnation { return &r.memory.Known[r.rank(r.Self)] }

func (r *Replica) numberOf(id domain.ServerID) uint64 { return r.memory.Known[r.rank(id)].Number }

func (r *Replica) remember() {
	r.Store.Log.Rejoin = rows.Encode(version.First, &r.memory)
	r.sync(nil)
}

// checkDisk reports whether the sync marker proves that the disk has forgotten nothing, so that
// the replica may carry on as the same incarnation. If it does not, checkDisk begins a rejoin.
func (r *Replica) checkDisk() bool {
	log := r.Store.Log
	r.memory.Known = make([]peer.Incarnation, len(r.Replicas))
	if len(log.Rejoin) > 0 {
		rows.Decode([]byte("rejoin"), log.Rejoin, &r.memory)
	}
	seen, marked := r.SyncMarker.read()
	if marked && seen.Nonce == r.incarnation().Nonce && seen.Serial <= log.Serial && !r.memory.Rejoining {
		return true
	}
	r.memory.Lost = r.memory.Lost || log.End().Index == 0 || seen.Serial > log.Serial
	log.Serial = max(log.Serial, seen.Serial)
	r.Log.Info("rejoining", "has_sync_marker", marked, "lost", r.memory.Lost)
	r.beginRejoining(r.incarnation().Number + 1)
	return false
}

func (r *Replica) beginRejoining(number uint64) {
	r.follow()
	r.dropSnapshots()
	r.applyAll() // Raft will start again from what is applied
	r.raft = nil
	r.memory.Rejoining = true
	*r.incarnation() = peer.Incarnation{Number: number, Nonce: r.Rand.Uint64() | 1}
	r.remember()
	r.rejoining.answers = map[domain.ServerID]*peer.RejoinAnswer{}
	r.rejoining.askAt = 0
}

func (r *Replica) keepRejoining(now time.Duration) {
	if r.mayFinish() {
		r.finishRejoining()
	} else if now >= r.rejoining.askAt {
		r.rejoining.askAt = now + askEvery
		for _, id := range r.Replicas {
			if id != r.Self {
				r.Network.Send(id, &peer.Rejoin{Incarnation: *r.incarnation()})
			}
		}
	}
}

// mayFinish needs answers from all the others, not from a majority: the one
// that was not asked could be a candidate that holds this replica's forgotten
// vote. And if a majority knows that it has forgotten, a confirmed entry may be
// nowhere, so the shard refuses rather than forgets.
func (r *Replica) mayFinish() bool {
	lost, vouched := 0, false
	if r.memory.Lost {
		lost++
	}
	for _, answer := range r.rejoining.answers {
		if answer.Lost {
			lost++
		}
		vouched = vouched || answer.Vouched
	}
	return len(r.rejoining.answers) == len(r.others) && (lost <= len(r.Replicas)/2 || vouched)
}

func (r *Replica) finishRejoining() {
	log := r.Store.Log
	for _, answer := range r.rejoining.answers {
		log.Head.Term = max(log.Head.Term, answer.Term)
		if r.memory.RecoveryPoint.Behind(answer.LogEnd) {
			r.memory.RecoveryPoint = answer.LogEnd
		}
		for i, number := range answer.Incarnations {
			if known := &r.memory.Known[i]; number > known.Number && r.Replicas[i] != r.Self {
				*known = peer.Incarnation{Number: number}
			}
		}
	}
	r.resume()
}

func (r *Replica) resume() {
	r.Store.Log.Vote = uint64(r.Self) // it may have voted in this term, so it gives no vote now
	r.memory.Rejoining, r.memory.Lost = false, false
	r.remember()
	r.Log.Info("rejoined", "incarnation", r.incarnation().Number, "term", r.Store.Log.Head.Term, "recovery_point", r.memory.RecoveryPoint)
	r.startRaft()
}

func (r *Replica) receiveAnswer(from domain.ServerID, m *peer.RejoinAnswer) {
	switch {
	case !r.memory.Rejoining || m.Incarnation != *r.incarnation():
	case m.Accepted:
		r.rejoining.answers[from] = m
	default: // an incarnation that this disk does not remember had the number
		r.beginRejoining(m.Incarnations[r.rank(r.Self)] + 1)
	}
}

// receiveRejoin answers, even while this replica is rejoining itself.
func (r *Replica) receiveRejoin(from domain.ServerID, m *peer.Rejoin) {
	r.drain()
	if m.Number > r.numberOf(from) {
		r.accept(from, m.Incarnation)
	}
	log := r.Store.Log
	answer := &peer.RejoinAnswer{Incarnation: m.Incarnation, Accepted: r.memory.Known[r.rank(from)] == m.Incarnation,
		Term: log.Head.Term, LogEnd: log.End(), Lost: r.memory.Lost, Vouched: r.rejoining.vouched}
	if answer.LogEnd.Behind(r.memory.RecoveryPoint) {
		answer.LogEnd = r.memory.RecoveryPoint
	}
	for _, known := range r.memory.Known {
		answer.Incarnations = append(answer.Incarnations, known.Number)
	}
	r.Network.Send(from, answer)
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
	r.remember()
	r.stopSending(id)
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
	}
	return m.From == r.numberOf(from)
}

func (r *Replica) caughtUp() bool { return r.memory.RecoveryPoint == domain.Position{} }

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
		r.memory.RecoveryPoint = domain.Position{}
		r.remember()
	}
	if r.rejoining.vouched && r.raft.BasicStatus().Lead != raft.None {
		r.rejoining.vouched = false
	}
}

// Vouch takes an operator's word that this disk has everything that was ever
// confirmed. If that is untrue, confirmed payments can be lost.
func (r *Replica) Vouch() *domain.Problem {
	switch {
	case r.Store.Log.End().Index == 0:
		return domain.Refuse(domain.NotPermitted, "server %d's disk is empty: vouch for a replica that has the data, or restore a backup", r.Self)
	case r.raft != nil && r.raft.BasicStatus().Lead != raft.None:
		return nil
	}
	r.Log.Warn("an operator has vouched for this disk")
	r.drain()
	r.memory.RecoveryPoint = domain.Position{}
	r.rejoining.vouched = true
	if r.raft == nil {
		r.resume()
	} else {
		r.remember()
	}
	return nil
}

// waitingFor says why the replica takes no full part, and what an operator can do.
func (r *Replica) waitingFor() string {
	silent := slices.DeleteFunc(slices.Clone(r.Replicas), func(id domain.ServerID) bool {
		return id == r.Self || r.rejoining.answers[id] != nil
	})
	vouch := fmt.Sprintf("if this disk is certainly the true one, run: tollgate vouch %d", r.Self)
	switch {
	case r.raft == nil && len(silent) > 0 && r.memory.Lost:
		return fmt.Sprintf("its disk is empty or old, and it must hear from servers %v before it can catch up: start them, on empty folders if need be", silent)
	case r.raft == nil && len(silent) > 0:
		return fmt.Sprintf("it cannot prove that its disk is current, and waits to hear from servers %v: start them or, %s", silent, vouch)
	case r.raft == nil:
		return "most of this shard's disks are empty or old, so confirmed payments may be missing: bring the true disks back, " +
			"vouch for a replica that has everything, or restore a backup. A new cluster needs tollgate format first"
	case !r.caughtUp() && r.raft.BasicStatus().Lead == raft.None:
		return fmt.Sprintf("it waits for a leader that has entry %d of term %d: start the other replicas or, %s", r.memory.RecoveryPoint.Index, r.memory.RecoveryPoint.Term, vouch)
	}
	return ""
}
