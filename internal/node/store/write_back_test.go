package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A decayingFile has lost a block. As Linux does, it says so once, to a write-back or to a sync, whichever asks first.
type decayingFile struct {
	vfs.File
	lost bool
	// These run as a sync begins, and when a write-back has taken the report.
	syncing, reporting func()
}

func (*decayingFile) Fd() uintptr                 { return 3 }
func (*decayingFile) Write(p []byte) (int, error) { return len(p), nil }

func (f *decayingFile) SyncTo(int64) (bool, error) {
	if !f.lost {
		return false, nil
	}
	f.lost = false
	f.reporting()
	return false, syscall.EIO
}

func (f *decayingFile) SyncData() error {
	f.syncing()
	if f.lost {
		f.lost = false
		return syscall.EIO
	}
	return nil
}

func TestNoSyncOfRowsSucceedsOnceAWriteHasBeenToldOfALostBlock(t *testing.T) {
	for name, overlap := range map[string]bool{"before the sync": false, "during the sync": true} {
		t.Run(name, func(t *testing.T) {
			var files openFiles
			disk := &decayingFile{syncing: func() {}, reporting: func() {}}
			f := files.add(disk)
			rows := make([]byte, 2<<20)
			if err := f.write(rows); err != nil {
				t.Fatal(err)
			}
			disk.lost = true
			written := make(chan error, 1)
			write := func() { written <- f.write(rows) }
			if overlap {
				reported := make(chan struct{})
				disk.reporting = func() { close(reported) }
				disk.syncing = func() {
					go write()
					<-reported
				}
			} else {
				write()
			}
			for range 2 {
				if err := files.sync(); !errors.Is(err, syscall.EIO) {
					t.Errorf("a sync gives %v", err)
				}
			}
			if err := <-written; !errors.Is(err, syscall.EIO) {
				t.Errorf("the write gives %v", err)
			}
		})
	}
}
