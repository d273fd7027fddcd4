package store_test

import (
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A crashFS is a MemFS that may be cloned while Pebble opens a database on it.
//
// MemFS.Lock takes the read side of the clone lock twice. A CrashClone that asks for the write side in
// between blocks the second, and both wait for ever. Link and ReuseForWrite do the same, but the store uses neither.
type crashFS struct {
	*vfs.MemFS
	mu sync.Mutex
}

func (fs *crashFS) Lock(name string) (io.Closer, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.Lock(name)
}

func (fs *crashFS) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.MemFS.CrashClone(config)
}

// If this fails, it hangs.
func TestACrashFSCanBeClonedWhileItIsLocked(t *testing.T) {
	const rounds = 20_000
	fs := &crashFS{MemFS: vfs.NewCrashableMem()}
	var cloning sync.WaitGroup
	defer cloning.Wait()
	cloning.Go(func() {
		for range rounds {
			fs.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range rounds {
		lock, err := fs.Lock("LOCK")
		if err != nil {
			t.Fatal(err)
		}
		lock.Close()
	}
}
