package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// A shard begins a new life whenever all its replicas are formatted or restored. Every life's log starts at the same
// position, so the terms, indexes and serials of two lives say nothing about each other.
// A life is named after the highest store.Head.Format that it began with, so later ones are higher if the clocks were right.
//
// Invariant (durability): a replica takes no Raft message from another life, and a disk of another life counts as lost.

// differ reports whether two disks are of different lives. One that has joined none can join any.
func differ(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// presentLife returns the life that the shard goes on with. Of several, that is one with a majority of good disks,
// and they must have been running, or else be of the latest life. Otherwise: two disks of an abandoned life come back, and outvote the third.
func presentLife(reports []*peer.RejoinAnswer) (life uint64, known bool) {
	var latest, format uint64
	good, sound := map[uint64]int{}, map[uint64]int{}
	mixed := false
	for _, report := range reports {
		if report == nil {
			continue
		}
		mixed = mixed || differ(latest, report.Life)
		latest = max(latest, report.Life)
		format = max(format, report.Format)
		if !report.Lost {
			good[report.Life]++
		}
		if report.Sound {
			sound[report.Life]++
		}
		if sound[report.Life] > len(reports)/2 {
			return report.Life, true
		}
	}
	return cmp.Or(latest, format), !mixed || good[latest] > len(reports)/2
}

// torn reports whether the disks that have been heard are of several lives, and none is clearly the present one.
func (r *Replica) torn() bool {
	_, known := presentLife(r.reports())
	return !known
}

// joinLife gives a new or empty disk its life. The replica must not be torn.
func (r *Replica) joinLife() {
	life, _ := presentLife(r.reports())
	r.memory.Life = cmp.Or(r.memory.Life, life)
}

// formattedSince reports whether this disk is as a format or a restore left it, after a life had begun. It is then no old copy
// from that life. Otherwise: a restore misses one disk, which shows up the others; it is restored too; they stay lost for ever.
func (r *Replica) formattedSince(life uint64) bool {
	log := r.Store.Log
	return life != 0 && r.memory.Life == 0 && log.End() == store.Origin && log.Format > life
}

func (r *Replica) leaveAbandonedLife() {
	if life, known := presentLife(r.reports()); known && differ(life, r.memory.Life) {
		setAside("this disk is from another time that its shard was restored or formatted")
	}
}

// mergeEmptyLives takes the latest life, if the disks are of several and all show that none of them has had an entry.
func (r *Replica) mergeEmptyLives() {
	if r.memory.Life == 0 || !r.torn() {
		return
	}
	latest := r.report()
	for _, report := range r.reports() {
		if report == nil || report.Lost || report.LogEnd != store.Origin {
			return
		}
		if report.Life > latest.Life {
			latest = report
		}
	}
	if latest.Life > r.memory.Life {
		r.takeLife(latest.Life, latest.Term)
		r.rejoining.answers = nil // those of another life were kept even if they had not accepted this incarnation
	}
}

// takeLife moves the disk to a later life if it has no entries, as when two of a new shard were vouched for before they had met.
// It takes that life's term too: see finding.late.
func (r *Replica) takeLife(life, term uint64) {
	r.drain()
	if r.Store.Log.End() != store.Origin {
		return
	}
	running := r.raft != nil
	r.stopRaft()
	r.memory.Life = life
	if log := r.Store.Log; term > log.Head.Term {
		log.Head.Term = term
		log.Vote = uint64(r.Self)
	}
	r.remember()
	if running {
		r.startRaft()
	}
}

// sharesLife reports whether a Raft message is of this replica's life. If not, it asks the others which is the present one.
func (r *Replica) sharesLife(m *peer.Raft) bool {
	if m.Life > r.memory.Life && r.Sound() {
		r.takeLife(m.Life, m.Message.GetTerm())
	}
	if differ(m.Life, r.memory.Life) {
		r.rejoining.askUntil = r.Clock.Now() + keepAskingFor
		return false
	}
	return true
}

// explainLives says how much each life has, since their order does not show which to keep: the later may never have served.
func (r *Replica) explainLives() string {
	byLife, ends := map[uint64][]domain.ServerID{}, map[uint64]uint64{}
	for i, report := range r.reports() {
		if report != nil && report.Life != 0 {
			byLife[report.Life] = append(byLife[report.Life], r.Replicas[i])
			ends[report.Life] = max(ends[report.Life], report.LogEnd.Index, store.Origin.Index)
		}
	}
	var groups [][]domain.ServerID
	var logged []uint64
	for _, life := range slices.Sorted(maps.Keys(byLife)) {
		groups = append(groups, byLife[life])
		logged = append(logged, ends[life]-store.Origin.Index)
	}
	return fmt.Sprintf("this shard has been restored or formatted more than once, and its disks are from different times. "+
		"By their clocks, oldest first, they are those of servers %v, which have logged %v entries. Erase none, since even the oldest may have the only copy of confirmed payments: "+
		"start all its servers, each on its present disk, and see ShardHasNoLeader in the runbook", groups, logged)
}
