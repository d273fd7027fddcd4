package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// This is what a replica that waits tells an operator, and the two things that the operator can say in return.
// Vouch stands in for the sync marker, and loses nothing if it is true. Only AcceptLoss lets a shard forget.

const termLeap = domain.TermLeap

// Vouch takes an operator's word that this is the disk on which the replica last took part, and no older
// copy of it. It then need not hear from the others. That says nothing about what they have, so it keeps
// its recovery point, and their disks count as before. If the word is untrue, confirmed payments can be lost.
func (r *Replica) Vouch() *domain.Problem {
	switch {
	case r.hasLeader():
		return nil
	case r.raft != nil && !r.caughtUp(), r.memory.Lost, r.refusesToForget(), r.torn():
		return domain.Refuse(domain.NotPermitted, "vouching for server %d's disk cannot help: %s", r.Self, r.waitingFor())
	case r.raft == nil && r.mayHaveMissedLife():
		return domain.Refuse(domain.Unavailable, "server %d cannot be vouched for yet: %s", r.Self, r.waitingFor())
	case r.raft == nil && r.mayLeaveOneUnasked() && len(r.standingAnswers()) < len(r.Replicas)/2:
		// Otherwise a later rejoin could ask only replicas that never heard of this incarnation, and not supersede it.
		return domain.Refuse(domain.Unavailable, "most of server %d's shard must be up and within its reach: start some of servers %v", r.Self, r.silent())
	case r.raft == nil:
		r.Log.Warn("an operator has vouched for this disk")
		r.joinTerm(r.weighReports())
		r.joinLife()
		r.resume()
	}
	return nil
}

// mayHaveMissedLife reports whether the disk is as a format or a restore left it, and a majority may have gone on without it.
// It would then begin a life of its own, beside theirs. Only recent answers from disks that are not lost can rule that out,
// and it could not serve without those replicas anyway.
func (r *Replica) mayHaveMissedLife() bool {
	witnesses := 0
	standing := r.standingAnswers()
	for id, answer := range r.rejoining.answers {
		if !answer.Lost && slices.Contains(standing, answer) && r.Clock.Now() < r.rejoining.answeredAt[id]+keepAskingFor {
			witnesses++
		}
	}
	return r.memory.Life == 0 && witnesses < len(r.Replicas)/2
}

// AcceptLoss lets a shard that refuses to forget go on from the best log that is left, whichever replica has it.
// Whatever only the lost disks had is gone, confirmed or not.
func (r *Replica) AcceptLoss() *domain.Problem {
	r.drain()
	switch {
	case r.hasLeader() || r.rejoining.lossAccepted:
		return nil
	case r.Store.Log.End().Index == 0:
		return domain.Refuse(domain.NotPermitted, "server %d's disk is empty: accept the loss at a replica that has data, or restore a backup", r.Self)
	case r.torn():
		return domain.Refuse(domain.NotPermitted, "%s", r.explainLives())
	case !r.refusesToForget() || !knowsOfAll(r.report(), r.reports()):
		return domain.Refuse(domain.NotPermitted, "server %d knows of no loss to accept: it must first hear from all the others of its shard. See tollgate status", r.Self)
	}
	r.Log.Warn("an operator has accepted that confirmed payments may be lost")
	r.rejoining.lossAccepted = true
	r.stopRaft()

	// The lost disks may have seen terms that no other has. Doors remember those, and are slow to follow a leader of a lower one.
	// The clock covers a replica that has missed an earlier leap too.
	log := r.Store.Log
	log.Head.Term = max(log.Head.Term+termLeap, TermAt(time.Unix(0, int64(r.Clock.Wall()))))
	log.Vote = uint64(r.Self)
	r.remember()
	if !r.memory.Rejoining {
		r.startRaft()
	}
	return nil
}

// refusesToForget reports whether all the replicas have been heard, and may lack something that was confirmed.
func (r *Replica) refusesToForget() bool {
	return len(r.silent()) == 0 && r.weighReports().mayLack
}

// waitingFor says why the replica takes no full part, and what an operator can do.
func (r *Replica) waitingFor() string {
	const start = "start them on their own disks, and one on an empty folder only if its disk is gone for good"
	switch silent := r.silent(); {
	case r.hasLeader():
	case r.torn():
		return r.explainLives()
	case r.refusesToForget():
		return r.explainRefusal()
	case r.raft == nil && r.memory.Lost:
		return fmt.Sprintf("its disk is empty or old, and it must hear from servers %v before it can catch up: %s", silent, start)
	case r.raft == nil && r.mayHaveMissedLife():
		return fmt.Sprintf("its disk is new, and the others may have gone on without it, so most of its shard must be up on their own disks and within its reach. "+
			"It waits to hear from servers %v: %s", silent, start)
	case r.raft == nil:
		return fmt.Sprintf("it cannot prove that its disk is current, and waits to hear from servers %v: start them or, "+
			"if its disk has certainly not been restored, copied or replaced since it last took part, run: tollgate vouch %d", silent, r.Self)
	case !r.caughtUp():
		waits := fmt.Sprintf("it waits for a leader that has entry %d of term %d", r.memory.RecoveryPoint.Index, r.memory.RecoveryPoint.Term)
		if len(silent) > 0 {
			return fmt.Sprintf("%s, or to hear from servers %v: %s", waits, silent, start)
		}
		return waits
	}
	return ""
}

func (r *Replica) explainRefusal() string {
	refusal := "most of this shard's disks are empty or old, so confirmed payments may be missing: bring the true disks back, or restore a backup. "
	var anew, missed []domain.ServerID
	for i, report := range r.reports() {
		if report.New {
			anew = append(anew, r.Replicas[i])
		} else {
			missed = append(missed, r.Replicas[i])
		}
	}
	if len(anew) > len(missed) {
		refusal += fmt.Sprintf("Servers %v have been restored or formatted anew, but not servers %v: if all were meant to be, empty those and do the same. ", anew, missed)
	}
	switch {
	case r.weighReports().best.Index == 0:
		return refusal + "Only a cluster that has never run needs tollgate format"
	case r.Store.Log.End().Index == 0:
		return refusal + "A replica that has data names the last resort"
	}
	return refusal + fmt.Sprintf("As a last resort, to go on and LOSE FOR GOOD any payments that only those disks had, run: tollgate vouch %d --accept-loss", r.Self)
}
