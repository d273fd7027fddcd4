package replica

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// testimony is how far a replica's disk had come when it last spoke.
type syncPoint struct{ Nonce, Serial uint64 }

// A SyncMarker remembers testimony outside the data folder, for as long as the
// machine stays up. A disk that has reached it has forgotten nothing, so a
// process that merely restarts carries on without waiting for anyone.
type SyncMarker struct {
	// File holds one record: the boot (16 bytes), the nonce (8) and the serial (8).
	File interface {
		io.ReaderAt
		io.WriterAt
	}
	// Boot names this boot of the machine.
	//
	// Invariant (durability): a record from another boot is not believed. The file is never
	// synced, and may be restored with the machine, so it can be as old as an old disk.
	Boot [16]byte

	record [32]byte // so that a write allocates nothing
}

func (w *SyncMarker) read() (syncPoint, bool) {
	if _, err := w.File.ReadAt(w.record[:], 0); err != nil {
		return syncPoint{}, false
	}
	if [16]byte(w.record[:]) != w.Boot {
		return syncPoint{}, false
	}
	return syncPoint{Nonce: binary.BigEndian.Uint64(w.record[16:]), Serial: binary.BigEndian.Uint64(w.record[24:])}, true
}

func (w *SyncMarker) write(t syncPoint) error {
	copy(w.record[:], w.Boot[:])
	binary.BigEndian.PutUint64(w.record[16:], t.Nonce)
	binary.BigEndian.PutUint64(w.record[24:], t.Serial)
	_, err := w.File.WriteAt(w.record[:], 0)
	return err
}

func (r *Replica) writeSyncMarker() {
	if err := r.SyncMarker.write(syncPoint{r.incarnation().Nonce, r.Store.Log.Serial}); err != nil {
		// Going on would leave testimony that an old disk could match.
		panic(rows.Failure{Err: fmt.Errorf("write the witness: %w", err)})
	}
}
