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
		if clusterfile.Marked(dir, clusterfile.WitnessLeftFile(r.id)) || topology != nil && int(r.id) < topology.ListedShards() && !slices.Contains(topology.Witnesses(r.id), owner.Server) {
			continue
		}
		t, err := witness.Read(vfs.Default, dir, r.id)
		if err == nil && !t.Life.Differs(r.disks[0].memory.Life) {
			floors = append(floors, floor{t.Floor, t.Standing != peer.Blank && !store.WasSetAside(dir)})
		}
	}
	return floors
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
		if !d.moved && d.memory.Life != 0 && !d.memory.Lost && !d.store.Log.Decayed() && !store.WasSetAside(d.dir) {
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
