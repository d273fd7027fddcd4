package rejoin

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// One rule says whether the answers are enough: no quorum that could have confirmed an entry is hidden.
//
// A quorum is hidden if each of its members is silent, is known to have forgotten, or may have forgotten unawares.
// If none is, some true answer shows every confirmed entry, and every vote that still counts.
// docs/protocol.md has the budget of faults that this gives, and journal/hidden-quorums.md the reasons.

// A tally counts one kind of voter.
type tally struct {
	// blind voters show nothing: they are silent, lost, blank or of another life.
	blind int
	// unproven voters have answered from what may be an old copy of their disk.
	unproven int
}

// A quorum is one way to confirm an entry, and how many of its members may have forgotten that unawares.
type quorum struct {
	replicas, witnesses int
	// Either so many unproven members are old, or so many of any standing have been resumed with their memory.
	old, resumed int
}

// hidden reports whether the quorum can be made of blind voters, and of those whom it suspects.
func (q quorum) hidden(replicas, witnesses tally) bool {
	seenReplicas := max(0, q.replicas-replicas.blind)
	seenWitnesses := max(0, q.witnesses-witnesses.blind)
	seen := seenReplicas + seenWitnesses
	allUnproven := seenReplicas <= replicas.unproven && seenWitnesses <= witnesses.unproven
	return seen <= q.resumed || seen <= q.old && allUnproven
}

// quorums lists the shard's ways to confirm an entry, as package quorum counts them.
func (v *Verdict) quorums() []quorum {
	majority := v.majority()
	minority := majority - 1
	if len(v.Witnesses) == 0 {
		return []quorum{{replicas: majority, old: minority}}
	}
	witnessed := quorum{replicas: majority, witnesses: len(v.Witnesses)/2 + 1, old: minority + len(v.Witnesses)/2, resumed: 1}
	// Nobody is left to wait for, and no disk is lost. Blank witnesses may be new, and only a leader can fill them.
	if len(v.silent()) == 0 && (v.lost == 0 || v.lostOnlyToAFork()) && len(v.witnessed) == len(v.Witnesses) {
		witnessed.old = minority
	}
	unwitnessed := quorum{replicas: majority + 1}
	if len(v.silent()) > 0 { // if not, this one is hidden only when no copy is left to wait for
		unwitnessed.old = 2 * minority
		unwitnessed.resumed = 1
	}
	if len(v.silent()) == 1 && len(v.silentWitnesses) == 0 { // a blackout that kills one machine must need no operator
		unwitnessed.old = minority
	}
	return []quorum{witnessed, unwitnessed}
}

// hidesAQuorum is the rule. It suspects nobody in a shard that is being founded, or once each disk that is left has been vouched for.
func (v *Verdict) hidesAQuorum() bool {
	replicas, witnesses := v.tallies()
	if v.founding() || v.allVouched() {
		return v.hidesFromAll(replicas, witnesses)
	}
	replicas.blind -= v.beaten()
	replicas.unproven += v.beaten()
	return count(v.quorums(), func(q quorum) bool { return q.hidden(replicas, witnesses) }) > 0
}

// beaten counts those that have dropped their side of a fork. Each is at worst an old copy. Otherwise: one resumed leader costs most of the disks.
func (v *Verdict) beaten() int {
	return count(v.present, func(r *Report) bool { return r != nil && r.BeatenIn != 0 && r.Lost })
}

// lostOnlyToAFork reports whether the lost replicas are a leader that has run ever since it forked its log, and those that were beaten in that fork.
// Its resumption is then a fault that still lasts, and the budget has no old copies beside one.
// Otherwise: a witness is blank and another has rebooted; only a leader can prove that one; both that dropped their tails wait for it.
func (v *Verdict) lostOnlyToAFork() bool {
	return slices.ContainsFunc(v.present, func(leader *Report) bool {
		if leader == nil || !leader.Lost || leader.LedIn == 0 {
			return false
		}
		beaten := count(v.present, func(r *Report) bool { return r != nil && r != leader && r.Lost && r.BeatenIn == leader.LedIn })
		return beaten > 0 && v.lost == 1+beaten
	})
}

// hidesFromAll reports whether the blind voters alone make a quorum.
func (v *Verdict) hidesFromAll(replicas, witnesses tally) bool {
	return count(v.quorums(), func(q quorum) bool { return q.replicas <= replicas.blind && q.witnesses <= witnesses.blind }) > 0
}

// tooManyLost reports whether a quorum would be hidden even if every silent voter were to answer, and all were believed.
func (v *Verdict) tooManyLost() bool {
	return v.hidesFromAll(tally{blind: v.lost - v.beaten()}, tally{blind: len(v.Witnesses) - len(v.silentWitnesses) - v.notBlank()})
}

func (v *Verdict) tallies() (replicas, witnesses tally) {
	replicas.blind = v.lost + len(v.silent())
	replicas.unproven = len(v.left(Phase.unproven))
	witnesses.blind = len(v.Witnesses) - v.notBlank()
	witnesses.unproven = count(v.witnessed, func(t Testimony) bool { return t.Standing == Unproven })
	return replicas, witnesses
}

// founding reports whether every replica has only the shard's origin, and most witnesses have had their say.
func (v *Verdict) founding() bool {
	return v.best.Index <= 1 && len(v.silent()) == 0 && (len(v.Witnesses) == 0 || v.mostWitnesses(len(v.witnessed)))
}

func (v *Verdict) allVouched() bool {
	return len(v.unvouched()) == 0 && len(v.left(func(p Phase) bool { return p == Vouched })) > 0
}

func (v *Verdict) unvouched() []domain.ReplicaID {
	return v.left(func(p Phase) bool { return p != Vouched })
}

// left lists the replicas that have answered, are not lost, and are in some phases.
func (v *Verdict) left(in func(Phase) bool) (ids []domain.ReplicaID) {
	for rank, report := range v.present {
		if report != nil && !v.isLost(rank) && in(report.Phase) {
			ids = append(ids, v.Replicas[rank])
		}
	}
	return ids
}
