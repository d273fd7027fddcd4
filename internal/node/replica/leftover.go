package replica

import (
	"errors"

	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

// An Impasse is a replica's account of itself while it finds that its shard must refuse to run.
type Impasse struct {
	shard    rejoin.Shard
	allKnown bool
	// Lacking means that its own disk is lost, and that all the others have answered. It may then Inherit.
	Lacking bool
	// Fresh means that its disk has been formatted, and has had no life since.
	Fresh bool
}

// Impasse returns nil unless the replica is at one.
func (r *Replica) Impasse() *Impasse {
	v := r.verdict()
	if r.hasLeader() || v.Finding <= rejoin.GoOn && !v.Stuck() {
		return nil
	}
	return &Impasse{v.Shard, v.KnowsEveryIncarnation(), r.memory.Lost && v.Stuck(), !r.memory.Lost && r.report().Unborn != 0}
}

// A Leftover is a copy of a folder that a move of the replica left behind, on the same disk as its own.
type Leftover struct {
	Dir  string
	Seen rejoin.SyncPoint // what the sync marker there says
}

// Inherit adds what the best of some leftovers has to the replica's folder, by the rule of rejoin.Unite. The replica must have been closed.
func (at *Impasse) Inherit(folder store.Options, marker SyncMarker, leftovers []Leftover) error {
	own, err := at.read(folder)
	if err != nil || !own.Lost {
		return err
	}
	var best Leftover
	var left rejoin.Disk
	for _, l := range leftovers {
		disk, err := at.read(folder.In(l.Dir))
		if err != nil {
			return err
		}
		if disk.Life != 0 && !disk.Life.Differs(own.Life) && left.Log.End.Behind(disk.Log.End) {
			best, left = l, disk
		}
	}
	if best.Dir == "" {
		return nil
	}

	united := rejoin.Unite(at.shard.Self, own, left, best.Seen, at.allKnown)
	if united.Lost && (len(at.shard.Witnesses) == 0 || united.Log.End == own.Log.End) { // a lost disk helps only by reaching the witnesses' floors
		return nil
	}
	if united.Log.End == own.Log.End {
		return at.save(folder, united, marker)
	}
	if err := at.save(folder.In(best.Dir), united, marker); err != nil {
		return err
	}
	return store.Replace(folder, best.Dir)
}

func (at *Impasse) read(folder store.Options) (d rejoin.Disk, _ error) {
	s, err := store.Open(folder, func(s *store.Store) {
		d = rejoin.Disk{Memory: rejoin.Recall(s.Log.Rejoin, len(at.shard.Replicas)), Log: describe(s.Log, s.State.Applied())}
	})
	if err != nil {
		return d, err
	}
	return d, s.Close()
}

// save writes a folder's head and, if it is proven, a sync marker that says so.
func (at *Impasse) save(folder store.Options, d rejoin.Disk, marker SyncMarker) error {
	s, err := store.Open(folder, func(s *store.Store) {
		s.Log.Serial = d.Log.Serial
		s.Log.Head.Term = d.Log.Term
		s.Log.Vote = uint64(folder.Label.Server) // either folder may have voted in this term
		s.Log.Rejoin = d.Encode()
		s.Log.Append(nil)
	})
	if err != nil {
		return err
	}
	if !d.Rejoining {
		err = marker.Write(d.Known[at.shard.Self].Nonce, s.Log.Serial, s.Log.Serial, s.Log.Format)
	}
	return errors.Join(err, s.Close())
}
