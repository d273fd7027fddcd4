package rejoin

// A replica that has been moved begins on an empty folder, which counts as a lost disk. If another disk is lost before it has
// caught up, the shard has too few. But the folder that the move left behind has all that the replica promised before it.

// A Disk is one folder of a replica.
type Disk struct {
	Memory
	Log Log
}

// Unite returns what a moved replica that is lost may believe, once it also has the folder that it left behind, and the sync marker
// from there. It must have heard from all the others. The Log is the later of the two, with the serial and term to go on from.
// It is Rejoining, unless it is proven to have forgotten nothing.
//
// Invariant (durability): only an incarnation that directly follows the leftover's is known to have forgotten nothing.
// Otherwise: the move ends; the replica confirms more; it loses its disk; the leftover passes for the true one.
func Unite(shard Shard, own, left Disk, seen SyncPoint) Disk {
	self := shard.Self
	direct := own.Known[self].Number == left.Known[self].Number+1
	// With witnesses, an incarnation in between may be unknown to the replicas that are left. The floors make up for that.
	proven := left.CheckDisk(self, left.Log, seen) && direct && len(shard.Witnesses) == 0

	united := left
	if left.Rejoining {
		united.Log.Serial = left.Serial
	}
	if tookPart := own.Life != 0; tookPart {
		united.Lost = left.Lost || !direct
		united.Log.Serial = max(own.Log.Serial, left.Log.Serial)
		united.Log.Term = max(own.Log.Term, left.Log.Term)
		united.Log.End = later(own.Log.End, left.Log.End)
	}
	united.learn(self, own.Known)
	if own.Known[self].Number > left.Known[self].Number {
		united.Known[self] = own.Known[self]
	}
	united.Rejoining = !proven
	united.Serial = united.Log.Serial
	return united
}
