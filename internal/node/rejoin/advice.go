package rejoin

import (
	"fmt"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// This is what a replica that waits tells an operator, and when it takes the operator's word in return.

const (
	startThem = "start them on their own disks, and one on an empty folder only if its disk is gone for good"
	bringBack = "so confirmed payments may be missing: bring the true disks back. " +
		"If they are gone for good, keep those that are left, and see tollgate salvage --help"
)

// CheckVouch says why an operator's word that this is the true disk cannot stand in for the sync marker, or returns nil.
func (v *Verdict) CheckVouch(m *Memory) *domain.Problem {
	self := v.ownMachine()
	switch {
	case v.Finding > GoOn, m.Lost:
		return domain.Refuse(domain.NotPermitted, "vouching for server %d's disk cannot help: %s", self, v.Advice(m))
	case m.Phase() == Asking && !v.mayVouch():
		return domain.Refuse(domain.Unavailable, "server %d cannot be vouched for yet: %s", self, v.Advice(m))
	}
	return nil
}

func (v *Verdict) ownMachine() domain.MachineID { return v.Machines(v.Replicas[v.Self])[0] }

func (v *Verdict) mayVouch() bool {
	return v.life != 0 && !v.isLost(v.Self) && !v.Abandoned() && !v.best.Behind(v.floor) && v.widelyKnown()
}

// needsVouches reports whether only suspicion hides a quorum, so that an operator's word would let the shard go on.
func (v *Verdict) needsVouches() bool {
	return v.life != 0 && v.hidesAQuorum() && !v.hidesFromAll(v.tallies()) && v.reachesFloors()
}

// widelyKnown reports whether any later rejoin of this replica must meet a server that has accepted this incarnation, and so will supersede it.
func (v *Verdict) widelyKnown() bool {
	if len(v.silent()) == 0 {
		return true
	}
	byReplicas := len(v.Replicas) <= 3 || len(v.silent()) < v.majority()
	return byReplicas && (len(v.Witnesses) == 0 || v.mostWitnesses(len(v.witnessed)))
}

// Advice says why a replica with no leader takes no full part, and what an operator can do. It is empty if nothing is wrong.
func (v *Verdict) Advice(m *Memory) string {
	switch {
	case v.Finding == Torn:
		return v.explainLives()
	case v.Finding == OtherLife:
		return fmt.Sprintf("this shard's witnesses, servers %v, know it from another format or restore than its disks are from: bring the true disks back. "+
			"A shard cannot begin again alone: to restore the cluster, empty and restore every server", v.foreignWitnesses)
	case v.Finding == MostLost:
		return v.explainLoss()
	case v.Finding == BelowFloor:
		return fmt.Sprintf("none of this shard's disks has %s, which most of them once had, %s", entryAt(later(v.floor, v.replicated)), bringBack)
	case m.Phase() == Sound:
		return ""
	case v.needsVouches() && (v.awaited() == "" || m.Lost):
		return v.explainDoubt()
	case m.Phase() == CatchingUp && v.awaited() == "":
		return "it waits for a leader that has " + entryAt(m.RecoveryPoint)
	case m.Phase() == CatchingUp:
		return fmt.Sprintf("it waits for a leader that has %s, or to hear from %s: %s", entryAt(m.RecoveryPoint), v.awaited(), startThem)
	case v.Finding == GoOn, v.awaited() == "": // it is about to go on
		return ""
	}
	return v.explainAsking(m)
}

// explainDoubt names the unproven disks first, since a word for those is mostly enough.
func (v *Verdict) explainDoubt() string {
	doubted := v.Machines(v.left(Phase.unproven)...)
	if len(doubted) == 0 {
		doubted = v.Machines(v.unvouched()...)
	}
	remedy := "Bring their true disks back"
	if v.awaited() != "" {
		remedy = fmt.Sprintf("It must hear from %s: %s,", v.awaited(), startThem)
	}
	advice := fmt.Sprintf("this shard has lost a disk, and has no witnesses that can show that those of servers %v are current. "+
		"%s or, for each that has certainly not been restored, copied or replaced since it last took part, run: tollgate vouch %d", doubted, remedy, doubted[0])
	if len(v.Witnesses) > 0 {
		advice += fmt.Sprintf(". Vouch only if that is also so of the witnesses that have kept their disks, among servers %v", v.Witnesses)
	}
	return advice
}

func (v *Verdict) explainAsking(m *Memory) string {
	const unproven = "it cannot prove that its disk is current, and waits to hear from"
	switch awaited := v.awaited(); {
	case m.Lost:
		return fmt.Sprintf("its disk is empty or old, and it must hear from %s before it can catch up: %s", awaited, startThem)
	case m.Life == 0 && !v.mayVouch():
		return fmt.Sprintf("its disk is new, and a shard begins only when all its servers are up. It waits to hear from %s: %s", awaited, startThem)
	case v.best.Behind(v.floor):
		return fmt.Sprintf("its witnesses know of %s, which no disk that it has heard of has, and it waits to hear from %s: %s", entryAt(v.floor), awaited, startThem)
	case !v.mayVouch():
		return fmt.Sprintf("%s %s: %s", unproven, awaited, startThem)
	default:
		return fmt.Sprintf("%s %s: start them or, if its disk has certainly not been restored, copied or replaced since it last took part, run: tollgate vouch %d",
			unproven, awaited, v.ownMachine())
	}
}

// awaited names the servers that have not answered.
func (v *Verdict) awaited() string {
	var groups []string
	if silent := v.silent(); len(silent) > 0 {
		groups = append(groups, fmt.Sprint("servers ", v.Machines(silent...)))
	}
	if len(v.silentWitnesses) > 0 {
		groups = append(groups, fmt.Sprint("its witnesses on servers ", v.silentWitnesses))
	}
	return strings.Join(groups, " and ")
}

func entryAt(p domain.Position) string { return fmt.Sprintf("entry %d of term %d", p.Index, p.Term) }

func (v *Verdict) explainLoss() string {
	refusal := "most of this shard's disks are empty or old, " + bringBack
	isNew := func(r *Report) bool { return r.Unborn != 0 && !r.Lost }
	anew, missed := v.servers(isNew), v.servers(func(r *Report) bool { return !isNew(r) })
	switch {
	case len(anew) > len(missed):
		return refusal + fmt.Sprintf(". Servers %v have been restored or formatted anew, but not servers %v: if all were meant to be, empty those and do the same", v.Machines(anew...), v.Machines(missed...))
	case v.best.Index == 0:
		return refusal + ". Only a cluster that has never run needs tollgate format"
	}
	return refusal
}

// explainLives says how much each life has, since their order does not show which to keep: the later may never have served.
func (v *Verdict) explainLives() string {
	var groups []string
	for _, p := range v.parties() {
		group := fmt.Sprintf("servers %v have logged %d entries", v.Machines(p.servers...), max(p.lastIndex, 1)-1)
		if p.activated != 0 {
			group += fmt.Sprint(" and were activated in generation ", p.activated)
		}
		groups = append(groups, group)
	}
	return "this shard has been restored or formatted more than once, and its disks are from different times: " + strings.Join(groups, "; ") +
		". Erase none, since any may have the only copy of confirmed payments: start all its servers, each on its present disk, and see ShardHasNoLeader in the runbook"
}
