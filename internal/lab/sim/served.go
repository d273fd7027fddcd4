package sim

import (
	"bytes"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/node/syncmarker"
)

// awaitsThePlace reports whether a replica's shard must wait for the place of its backups: that is away, and every voter
// that the replica can ask has rebooted since it knew the shard to serve. An abort could then contradict a commit that old disks lack.
func (s *server) awaitsThePlace() bool {
	w := s.world
	if !w.ships || s.boot == 0 {
		return false
	}
	remembers := func(voter *server) bool {
		if !voter.works() || w.network.path(s, voter).partitions+w.network.path(voter, s).partitions > 0 {
			return false
		}
		note := voter.process.openServedMarker()
		note.Slot = int64(s.shard)
		return voter.boot == 0 || note.Read()
	}
	place := w.place(backupPlace)
	return (place.down || place.hangs) && !slices.ContainsFunc(slices.Concat(w.replicasOf(s.shard), w.witnessesOf(s.shard)), remembers)
}

func (p *process) openServedMarker() syncmarker.Marker {
	return syncmarker.Marker{File: servedFile{p}, Boot: p.openSyncMarker().Boot}
}

// A servedFile is a machine's notes of the shards that have served, as one process sees them. Only its boot voids them.
type servedFile struct{ *process }

func (f servedFile) ReadAt(into []byte, at int64) (int, error) {
	return bytes.NewReader(f.servedMarker).ReadAt(into, at)
}

func (f servedFile) WriteAt(record []byte, at int64) (int, error) {
	if !f.dead {
		f.servedMarker = append(f.servedMarker, make([]byte, max(int(at)+len(record)-len(f.servedMarker), 0))...)
		copy(f.servedMarker[at:], record)
	}
	return len(record), nil
}
