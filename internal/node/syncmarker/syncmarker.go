// Package syncmarker notes a file's last fsync outside the data folder, for as long as the machine stays up.
// A disk that has reached that note has forgotten nothing, so a process that merely restarts need wait for nobody.
package syncmarker

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	bootSize   = 16
	recordSize = 64
)

// A Marker is one record of a file: the boot, and up to six numbers. It belongs to one goroutine.
type Marker struct {
	File interface {
		io.ReaderAt
		io.WriterAt
	}
	// Boot names this boot of the machine.
	//
	// Invariant (durability): a record from another boot is not believed. The file is never
	// synced, and may be restored with the machine, so it can be as old as an old disk.
	Boot [bootSize]byte
	// Slot says which record of the file this is. The replica's is 0.
	Slot int64

	record [recordSize]byte // so that a write allocates nothing
}

// Read fills in the numbers that were last written, and reports whether any were in this boot.
func (m *Marker) Read(numbers ...*uint64) bool {
	record := m.record[:bootSize+8*len(numbers)]
	if _, err := m.File.ReadAt(record, m.Slot*recordSize); err != nil || [bootSize]byte(record) != m.Boot {
		return false
	}
	for i, number := range numbers {
		*number = binary.BigEndian.Uint64(record[bootSize+8*i:])
	}
	return true
}

// Write replaces the record. After an error the caller must stop, since an old copy of its disk could match the stale record.
func (m *Marker) Write(numbers ...uint64) error {
	record := append(m.record[:0], m.Boot[:]...)
	for _, number := range numbers {
		record = binary.BigEndian.AppendUint64(record, number)
	}
	if _, err := m.File.WriteAt(record, m.Slot*recordSize); err != nil {
		return fmt.Errorf("write the sync marker: %w", err)
	}
	return nil
}
