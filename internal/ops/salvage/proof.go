package salvage

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/node/witness"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// Links that agree cannot reveal a missing payment within one shard. So a shard is said to have lost nothing only if the
// survivors meet every quorum that can have confirmed an entry. That takes each folder to be as its server left it.

// A floor is what one witness knows that a shard's log has reached.
type floor struct {
	domain.SummedPosition
	// sure is false if the witness may have forgotten a later one.
	sure bool
}

// witnessesOf needs the shard to have a disk. A witness counts even if the replica that shares its folder is damaged.
func (s *salvage) witnessesOf(r *remains) (floors []floor) {
	for owner, dir := range s.servers {
		topology := s.topologyFor(owner)
		left := clusterfile.Marked(dir, clusterfile.WitnessLeftFile(r.id)) || topology != nil && int(r.id) < topology.ListedShards() && !slices.Contains(topology.Witnesses(r.id), owner.Server)
		old := slices.ContainsFunc(s.disks, func(d *disk) bool { return d.old && d.owner == owner })
		t, err := witness.Read(vfs.Default, dir, r.id)
		if err == nil && !t.Life.Differs(r.disks[0].memory.Life) {
			floors = append(floors, floor{t.Floor, t.Standing != peer.Blank && !store.WasSetAside(dir) && !left && !old})
		}
	}
	return floors
}

// findOldCopies marks each disk that is shown to be one, and all the others of its server.
func (s *salvage) findOldCopies() {
	for _, d := range s.disks {
		if d.moved || d.old || !s.showUp(d) {
			continue
		}
		s.note("%s is an old copy, since others have heard from its server later. So it proves nothing.", d.dir)
		for _, other := range s.disks {
			other.old = other.old || other == d || d.owner.Server != 0 && other.owner == d.owner
		}
	}
}

// showUp reports whether another disk or a witness knows of a later incarnation of a disk's replica, or of more syncs than it has,
// or saw it at work long after.
func (s *salvage) showUp(d *disk) bool {
	label := d.store.Label
	if d.outlivedBy(s.lastAbreast(label.Server)) {
		return true
	}
	rank := slices.Index(label.Replicas, label.Server)
	own := d.memory.Known[rank]
	for _, other := range s.disks {
		if other == d || other.store.Label.Shard != label.Shard || other.memory.Life != d.memory.Life {
			continue
		}
		if known := other.memory.Known[rank]; known.Number > own.Number || known == own && other.memory.Heard[rank] > d.serial {
			return true
		}
	}
	for _, dir := range s.servers {
		t, err := witness.Read(vfs.Default, dir, label.Shard)
		if err == nil && t.Life == d.memory.Life && rank < len(t.Known) && t.Known[rank].Number > own.Number {
			return true
		}
	}
	return false
}

// overruledBy reports whether a leader came after the log's last, and so may have replaced its tail.
func (d *disk) overruledBy(floors []floor) bool {
	return slices.ContainsFunc(floors, func(f floor) bool { return f.Term > d.store.Log.End().Term })
}

// doubt says why a shard may have confirmed an entry that the first of its disks lacks, or nothing if it cannot have.
//
// A confirmed entry is on a majority of replicas. It is also either on one replica more, or at or below the floors of
// a majority of witnesses. Floors alone prove nothing, since a shard whose replicas all answer does not wait for its witnesses.
func doubt(disks []*disk, floors []floor) string {
	best, replicas := disks[0].store.Log, len(disks[0].store.Label.Replicas)
	var sound, sure int
	for _, d := range disks {
		if best.End().Behind(d.memory.RecoveryPoint) {
			return fmt.Sprintf("%s had yet to catch up", d.dir)
		}
		if !d.moved && !d.old && d.memory.Life != 0 && !d.memory.Lost && !d.store.Log.Decayed() && !store.WasSetAside(d.dir) {
			sound++
		}
	}
	for _, f := range floors {
		if !best.Has(f.SummedPosition) && best.End().Term <= f.Term {
			return "a witness knows of entries that none of its disks has"
		}
		if f.sure {
			sure++
		}
	}
	majority := replicas/2 + 1
	if sound >= majority || sure >= majority && sound+majority+1 > replicas {
		return ""
	}
	return fmt.Sprintf("only %d of its %d replicas and %d of its witnesses can speak for it", sound, replicas, sure)
}
