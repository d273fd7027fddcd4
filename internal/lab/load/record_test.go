package load

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestRecordsAreAddedWhileTheDiskStallsAndNoneIsLost(t *testing.T) {
	const records = chunkBytes // each of several bytes
	disk, stalled := io.Pipe()
	recorder := recorderOf(stalled)
	for n := range uint64(records) {
		recorder.Add(Record{Number: n})
	}

	closed := make(chan error)
	go func() { closed <- recorder.Close() }()
	written, _ := io.ReadAll(disk)
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "part"+recordExtension), written, 0o600); err != nil {
		t.Fatal(err)
	}
	next := uint64(0)
	err := ReadRecords(dir, func(r Record) {
		if r.Number == next {
			next++
		}
	})
	if closing := <-closed; err != nil || closing != nil || next != records {
		t.Errorf("%d records were read back in order: %v, %v", next, err, closing)
	}
}
