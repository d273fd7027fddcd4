package replica

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A syncPoint identifies one fsync of the log: the incarnation that made it, and its serial number.
type syncPoint struct{ Nonce, Serial uint64 }

// A SyncMarker records the last syncPoint outside the data folder, for as long as
// the machine stays up. A disk that has reached that point has forgotten nothing,
// so a process that merely restarts carries on without waiting for anyone.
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

func (m *SyncMarker) read() (syncPoint, bool) {
	if _, err := m.File.ReadAt(m.record[:], 0); err != nil {
		return syncPoint{}, false
	}
	if [16]byte(m.record[:]) != m.Boot {
		return syncPoint{}, false
	}
	return syncPoint{Nonce: binary.BigEndian.Uint64(m.record[16:]), Serial: binary.BigEndian.Uint64(m.record[24:])}, true
}

func (m *SyncMarker) write(t syncPoint) error {
	copy(m.record[:], m.Boot[:])
	binary.BigEndian.PutUint64(m.record[16:], t.Nonce)
	binary.BigEndian.PutUint64(m.record[24:], t.Serial)
	_, err := m.File.WriteAt(m.record[:], 0)
	return err
}

func (r *Replica) writeSyncMarker() {
	if err := r.SyncMarker.write(syncPoint{r.incarnation().Nonce, r.Store.Log.Serial}); err != nil {
		// The marker is now stale. If the replica went on, an old copy of its disk could match it.
		panic(rows.Failure{Err: fmt.Errorf("write the sync marker: %w", err)})
	}
}
