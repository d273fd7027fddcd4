package replica

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A syncPoint identifies one fsync of the log: the incarnation that made it, and its serial number.
type syncPoint struct {
	Nonce, Serial uint64
	// TookPart is the serial of the last sync that was not made while rejoining. Only a disk that is behind
	// that has lost anything: one that stood in for it, and never rejoined, gave no vote and took no entry.
	TookPart uint64
	Format   uint64 // of the log
}

// A SyncMarker records the last syncPoint outside the data folder, for as long as
// the machine stays up. A disk that has reached that point has forgotten nothing,
// so a process that merely restarts carries on without waiting for anyone.
type SyncMarker struct {
	// File holds one record: the boot (16 bytes), and the fields of a syncPoint (8 each).
	File interface {
		io.ReaderAt
		io.WriterAt
	}
	// Boot names this boot of the machine.
	//
	// Invariant (durability): a record from another boot is not believed. The file is never
	// synced, and may be restored with the machine, so it can be as old as an old disk.
	Boot [16]byte

	record [48]byte // so that a write allocates nothing
}

func (m *SyncMarker) read() (syncPoint, bool) {
	if _, err := m.File.ReadAt(m.record[:], 0); err != nil {
		return syncPoint{}, false
	}
	if [16]byte(m.record[:]) != m.Boot {
		return syncPoint{}, false
	}
	field := func(at int) uint64 { return binary.BigEndian.Uint64(m.record[at:]) }
	return syncPoint{Nonce: field(16), Serial: field(24), TookPart: field(32), Format: field(40)}, true
}

func (m *SyncMarker) write(t syncPoint) error {
	copy(m.record[:], m.Boot[:])
	binary.BigEndian.PutUint64(m.record[16:], t.Nonce)
	binary.BigEndian.PutUint64(m.record[24:], t.Serial)
	binary.BigEndian.PutUint64(m.record[32:], t.TookPart)
	binary.BigEndian.PutUint64(m.record[40:], t.Format)
	_, err := m.File.WriteAt(m.record[:], 0)
	return err
}

func (r *Replica) writeSyncMarker() {
	log := r.Store.Log
	if !r.memory.Rejoining {
		r.tookPart = log.Serial
	}
	if err := r.SyncMarker.write(syncPoint{r.incarnation().Nonce, log.Serial, r.tookPart, log.Format}); err != nil {
		// The marker is now stale. If the replica went on, an old copy of its disk could match it.
		panic(rows.Failure{Err: fmt.Errorf("write the sync marker: %w", err)})
	}
}
