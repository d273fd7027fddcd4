package store_test

import (
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

// powerCuts is a disk that can show what a power failure would have left before each change.
type powerCuts struct {
	vfs.FS
	disk    *crashFS
	mu      sync.Mutex
	armed   bool
	crashes []*vfs.MemFS
}

func newPowerCuts(fs *vfs.MemFS) *powerCuts {
	p, random := &powerCuts{disk: &crashFS{MemFS: fs}}, rand.New(rand.NewPCG(1, 1))
	p.FS = errorfs.Wrap(p.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.armed && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 100} {
				p.crashes = append(p.crashes, p.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	}))
	return p
}

// during returns those disks for some work, with none, some or all of what was not synced surviving. The last is from just after it.
func (p *powerCuts) during(work func()) []*vfs.MemFS {
	arm := func(on bool) { p.mu.Lock(); p.armed = on; p.mu.Unlock() }
	arm(true)
	work()
	arm(false)
	return append(p.crashes, p.disk.CrashClone(vfs.CrashCloneCfg{}))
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
