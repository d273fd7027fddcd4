package replica

import (
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
	"github.com/tollgate-clearing/tollgate/internal/node/syncmarker"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A SyncMarker records the log's last rejoin.SyncPoint outside the data folder, for as long as the machine stays up.
type SyncMarker = syncmarker.Marker

// ReadSyncPoint returns what a marker says, and whether it was written in this boot.
func ReadSyncPoint(marker *SyncMarker) (seen rejoin.SyncPoint, marked bool) {
	marked = marker.Read(&seen.Nonce, &seen.Serial, &seen.TookPart, &seen.Format)
	return seen, marked
}

// onlyStandsIn reports whether an empty disk has rejoined, and has since taken no entry and given no vote, which needs a later term.
// Otherwise: it rejoins on the losing side of a fork; that side is dropped; the true disk returns, and counts as old; no disk is left.
func (r *Replica) onlyStandsIn() bool {
	log := r.Store.Log
	return log.End().Index == 0 && log.Head.Term == r.rejoinedIn
}

func (r *Replica) writeSyncMarker(serial uint64) {
	if !r.memory.Rejoining && !r.onlyStandsIn() {
		r.tookPart = serial
	}
	if err := r.SyncMarker.Write(r.incarnation().Nonce, serial, r.tookPart, r.Store.Log.Format); err != nil {
		panic(rows.Failure{Err: err})
	}
}
