package rejoin

import "slices"

// A replica that has been moved begins on an empty folder, which counts as a lost disk. If another disk is lost before it has
// caught up, the shard has too few. But the folder that the move left behind has all that the replica promised before it.

// A Disk is one folder of a replica.
type Disk struct {
	Memory
	Log Log
}

// Stuck reports whether every replica has answered, and too few of their disks can be believed.
func (v *Verdict) Stuck() bool {
	return v.Finding == MostLost || v.Finding == BelowFloor || v.Finding == Wait && len(v.silent()) == 0 && v.lost > 0 && v.needsVouches()
}

// KnowsEveryIncarnation reports whether any incarnation of this replica that ever took part was accepted by a sound replica that has answered.
// With witnesses, one may have rejoined without those.
func (v *Verdict) KnowsEveryIncarnation() bool {
	return len(v.Witnesses) == 0 && v.soundOthers() >= v.majority()-1
}

// Unite returns what a moved replica that is lost may believe, once it also has the folder that it left behind, and the sync marker
// from there. allKnown is KnowsEveryIncarnation. The Log is the later of the two, with the serial and term to go on from.
// It is Rejoining, unless it is proven to have forgotten nothing.
//
// Invariant (durability): it stays Lost, unless it is certain that no incarnation came between the two folders'.
// Otherwise: the move ends; the replica confirms more; it loses its disk; the leftover passes for the true one.
func Unite(self int, own, left Disk, seen SyncPoint, allKnown bool) Disk {
	proven := left.CheckDisk(self, left.Log, seen)
	direct := allKnown && own.Known[self].Number == left.Known[self].Number+1 && !left.Rejoining && !left.Lost

	united := left
	if !direct {
		united.Lost = true
		united.BeatenIn = max(own.BeatenIn, left.BeatenIn)
		united.RecoveryPoint = later(own.RecoveryPoint, left.RecoveryPoint)
		united.Replicated = later(own.Replicated, left.Replicated)
		united.Sides = slices.Concat(own.Sides, left.Sides)
	}
	if tookPart := own.Life != 0; tookPart {
		united.Log.Serial = max(own.Log.Serial, left.Log.Serial)
		united.Log.Term = max(own.Log.Term, left.Log.Term)
		united.Log.End = later(own.Log.End, left.Log.End)
	}
	united.learn(self, own.Known)
	if own.Known[self].Number > left.Known[self].Number {
		united.Known[self] = own.Known[self]
	}
	united.Rejoining = !direct || !proven
	united.Serial = united.Log.Serial
	return united
}
