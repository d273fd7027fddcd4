package store_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A killedFS stands for a process that is killed before it syncs Pebble's manifest.
type killedFS struct {
	vfs.FS
	killed bool
}

type killedFile struct {
	vfs.File
	fs *killedFS
}

func (fs *killedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST") {
		return f, err
	}
	return killedFile{f, fs}, nil
}

func (f killedFile) Sync() error {
	if f.fs.killed {
		return nil
	}
	return f.File.Sync()
}

func TestAFlushThatAKillLeftUnsyncedIsDurableOnceItIsBelieved(t *testing.T) {
	disk := formatted(t, nil)
	fs := &killedFS{FS: disk}
	s, err := store.Open(on(fs), func(*store.Store) {})
	check(t, err)
	s.Log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2)), Data: []byte("a payment")}})
	want := rows.Memory{"xpaid": {1}}
	s.State.Save(s.Log.End(), func(w rows.Writer) { write(want, w) })
	fs.killed = true
	s.State.Flush()
	check(t, s.Close())
	if found, _, _, err := reopen(on(disk.CrashClone(vfs.CrashCloneCfg{}))); err != nil || len(found) != 0 {
		t.Fatalf("the flush should not be durable yet: %v, %v", found, err)
	}

	s = open(t, disk)
	s.Log.Compact(s.State.Durable())
	if found, _, _, err := reopen(on(disk.CrashClone(vfs.CrashCloneCfg{}))); err != nil || !same(found, want) {
		t.Fatalf("after a power cut it has the rows %v, and the error %v", found, err)
	}
}
