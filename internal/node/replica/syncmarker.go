package replica

import (
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
	"github.com/tollgate-clearing/tollgate/internal/node/syncmarker"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A SyncMarker records the log's last rejoin.SyncPoint outside the data folder, for as long as the machine stays up.
type SyncMarker = syncmarker.Marker

func (r *Replica) readSyncMarker() (seen rejoin.SyncPoint, marked bool) {
	marked = r.SyncMarker.Read(&seen.Nonce, &seen.Serial, &seen.TookPart, &seen.Format)
	return seen, marked
}

func (r *Replica) writeSyncMarker() {
	log := r.Store.Log
	if !r.memory.Rejoining {
		r.tookPart = log.Serial
	}
	if err := r.SyncMarker.Write(r.incarnation().Nonce, log.Serial, r.tookPart, log.Format); err != nil {
		panic(rows.Failure{Err: err})
	}
}
