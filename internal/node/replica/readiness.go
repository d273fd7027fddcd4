package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Operators stop the next replica when this one says that it is ready, so it must be sure.
// What a leader sends unasked cannot make it sure: a heartbeat's commit index is capped at what
// the follower has, any message may be old, and the leader may have been deposed. So every
// replica keeps asking for the commit index with Raft's ReadIndex, which a majority confirms.
const (
	askCommitEvery = 4 * tick
	readyFor       = time.Second
)

type readiness struct {
	askAt     time.Duration
	electedAt time.Duration // when it last won an election
	// life marks this process's questions, since another's were timed by another clock.
	life uint64
	// reads is the count in the last heartbeat that had one.
	reads uint64
	// next is the oldest answer that the replica has yet to catch up with, or has index 0.
	next commitAnswer
	// Invariant (readiness): the replica has applied all that was committed before readyUntil - readyFor.
	readyUntil time.Duration
	// confirmed waits for the answer to ConfirmLeading's last question, and for confirmAt to be applied. It is nil unless the replica leads.
	confirmed func()
	confirmAt uint64
}

// A commitAnswer says that nothing beyond index had been committed at askedAt.
type commitAnswer struct {
	index   uint64
	askedAt time.Duration
}

func (r *Replica) askForCommit(now time.Duration) {
	status := r.raft.BasicStatus()
	if r.gathersQuestions(status) && !r.raft.HasReady() { // so this tick has no heartbeats
		return
	}
	for _, id := range r.Replicas {
		if o := r.others[id]; o != nil && o.question != nil {
			r.stepRaft(o.question)
			o.question = nil
		}
	}
	if now < r.readiness.askAt || status.Lead == raft.None {
		return
	}
	r.readiness.askAt = now + r.Network.UntilRound(askCommitEvery) - tick/2 // so at that tick, even if it is a little early
	r.ask(now)
}

// gathersQuestions reports whether a leader keeps questions for its next round of heartbeats. Each would
// start a round of its own, and those were most of an idle shard's work. A slow shard has no time to spare.
func (r *Replica) gathersQuestions(status raft.BasicStatus) bool {
	return r.stillLeads(status) && len(r.others) > 0 && r.elections.timeout() == electionTimeout
}

// superseded reports whether a heartbeat is followed by another to the same replica, which says all that it does.
func superseded(heartbeat *raftpb.Message, later []*raftpb.Message) bool {
	return slices.ContainsFunc(later, func(m *raftpb.Message) bool {
		return m.GetType() == raftpb.MsgHeartbeat && m.GetTo() == heartbeat.GetTo()
	})
}

func (r *Replica) ask(now time.Duration) {
	question := binary.BigEndian.AppendUint64(nil, r.readiness.life)
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(question, uint64(now)))
}

// ConfirmLeading calls confirmed once a quorum has stood by this leader, and it has applied all that is settled now. That waits
// for no disk that the entries do not. It may be never, and is not after the next such call. CanPropose must have said yes.
func (r *Replica) ConfirmLeading(confirmed func()) {
	r.readiness.confirmed = confirmed
	r.readiness.confirmAt = r.commitIndex()
	r.gate.Question(r.Clock.Now())
	r.ask(r.Clock.Now()) // which makes Raft send heartbeats at once
}

// Confirming reports whether the last call of ConfirmLeading has yet to be answered.
func (r *Replica) Confirming() bool { return r.readiness.confirmed != nil }

func (r *Replica) checkConfirmation() {
	d := &r.readiness
	if confirmed := d.confirmed; confirmed != nil && d.confirmAt <= r.applied.Index && r.gate.Confirmed(r.applied.Index) {
		d.confirmed = nil
		confirmed()
	}
}

func (r *Replica) noteCommits(answers []raft.ReadState) {
	for _, a := range answers {
		if binary.BigEndian.Uint64(a.RequestCtx) != r.readiness.life {
			continue
		}
		r.announced = max(r.announced, a.Index)
		if r.readiness.next.index == 0 {
			r.readiness.next = commitAnswer{a.Index, time.Duration(binary.BigEndian.Uint64(a.RequestCtx[8:]))}
		}
		r.checkReadiness()
	}
}

// noteLeading keeps a new leader ready. It has applied its first entry, and so all that was committed before its election.
// Otherwise: its last answer was from the old leader; that runs out just after it has taken over; it says that it is catching up.
func (d *readiness) noteLeading(now time.Duration) {
	if now < d.readyUntil {
		d.readyUntil = max(d.readyUntil, d.electedAt+readyFor)
	}
}

// checkReadiness counts only what a follower has synced, since one whose disk is stuck can stand in for no other. A leader would hand over.
func (r *Replica) checkReadiness() {
	reached := r.applied.Index
	if r.leading == 0 {
		reached = min(reached, r.Store.Log.SyncedThrough())
	}
	if d := &r.readiness; d.next.index != 0 && d.next.index <= reached {
		d.readyUntil = max(d.readyUntil, d.next.askedAt+readyFor)
		d.next = commitAnswer{}
	}
}

// upToDate reports whether the replica has applied all that its shard had committed a moment ago.
func (r *Replica) upToDate() bool { return r.Clock.Now() < r.readiness.readyUntil && !r.lagging() }

// lagging reports whether much is known to be committed that this replica has yet to
// fetch or replay. Until it has, it could not take over, and no other should be stopped.
func (r *Replica) lagging() bool {
	status := r.raft.BasicStatus()
	return status.Lead != raft.None && max(r.announced, status.GetCommit()) > r.applied.Index+nearlyThere
}
