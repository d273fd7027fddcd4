package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A fillingDisk allows so many operations that need room, and refuses the rest.
type fillingDisk struct {
	mu     sync.Mutex
	room   int
	met    bool
	exited bool
}

func (d *fillingDisk) use(op errorfs.Op) error {
	d.mu.Lock()
	if d.exited {
		d.mu.Unlock()
		select {} // its process has gone
	}
	defer d.mu.Unlock()
	switch op.Kind {
	case errorfs.OpRemove, errorfs.OpRemoveAll, errorfs.OpFileClose:
		return nil
	}
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	if d.room > 0 {
		d.room--
		return nil
	}
	d.met = true
	return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
}

// fillAfter runs a process on a copy of a disk that has room for so many operations.
// It returns what the process left, and whether it ran out of room.
func fillAfter(t *testing.T, from *vfs.MemFS, room int, process func(store.Options) error) (left *vfs.MemFS, filled bool) {
	everything := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	files, disk := &crashFS{MemFS: from.CrashClone(everything)}, &fillingDisk{room: room}
	err := store.Supervise(on(errorfs.Wrap(files, errorfs.InjectorFunc(disk.use))), process)
	disk.mu.Lock()
	defer disk.mu.Unlock()
	disk.exited = true
	if err != nil && !errors.Is(err, store.ErrDiskFull) {
		t.Fatalf("with room for %d operations, the error does not say that the disk is full: %v", room, err)
	}
	return files.CrashClone(everything), disk.met
}

func mustNotBeSetAside(t *testing.T, files vfs.FS, room int) {
	t.Helper()
	for _, path := range []string{"/data/damaged", "/data/DAMAGED"} {
		if _, err := files.Stat(path); err == nil {
			t.Fatalf("with room for %d operations, there is a %s", room, path)
		}
	}
}

// The disk fills before each operation in turn, while a replica starts, logs,
// saves, flushes, compacts its log, installs a snapshot and stops.
func TestAFullDiskLosesNothing(t *testing.T) {
	old, fresh := rows.Memory{"xold": {1}}, rows.Memory{"xnew": {2}}
	logged, freshAt := domain.Position{Term: 1, Index: 2}, domain.Position{Term: 3, Index: 50}
	leader := open(t, formatted(t, fresh))
	leader.State.Save(freshAt, func(rows.Writer) {})
	chunk, _, _ := leader.State.View().After(nil, leader.ChunkSize())

	start := formatted(t, old)
	for room, filled := 0, true; filled; room++ {
		confirmed := make(chan domain.Position, 2)
		var left *vfs.MemFS
		left, filled = fillAfter(t, start, room, func(o store.Options) (err error) {
			s, err := store.Open(o, func(*store.Store) {})
			if err != nil {
				return err
			}
			defer func() { s.Condemn(err) }()
			defer store.Recover(&err)
			s.Log.Append([]*raftpb.Entry{{Term: &logged.Term, Index: &logged.Index, Data: []byte("entry")}})
			confirmed <- logged
			s.State.Save(logged, func(rows.Writer) {})
			s.State.Flush()
			s.Log.Compact(s.State.Durable())
			arrival := s.Receive()
			arrival.Add(chunk)
			arrival.Install()
			confirmed <- freshAt
			return s.Close()
		})
		atLeast := store.Origin
		for len(confirmed) > 0 {
			atLeast = <-confirmed
		}
		found, applied, end, err := reopen(on(left))
		whole := same(found, old) && applied != freshAt || same(found, fresh) && applied == freshAt
		if err != nil || !whole || end.Behind(atLeast) {
			t.Fatalf("with room for %d operations, found %v at %v and the log at %v, after %v was confirmed; error %v", room, found, applied, end, atLeast, err)
		}
		mustNotBeSetAside(t, left, room)
	}
}

func TestFormatCanBeRunAgainOnceThereIsRoom(t *testing.T) {
	want := rows.Memory{"xold": {1}}
	format := func(o store.Options) error {
		return store.Format(o, func(w rows.Writer) error { write(want, w); return nil })
	}
	for room, filled := 0, true; filled; room++ {
		var left *vfs.MemFS
		left, filled = fillAfter(t, vfs.NewCrashableMem(), room, format)
		if _, err := left.Stat("/data/label.json"); err != nil {
			check(t, format(on(left)))
		}
		if found, _, end, err := reopen(on(left)); err != nil || !same(found, want) || end != store.Origin {
			t.Fatalf("with room for %d operations, found %v and the log at %v; error %v", room, found, end, err)
		}
		mustNotBeSetAside(t, left, room)
	}
}

// A supervisor starts the server again every few seconds, perhaps for days, and every log file is kept open.
func TestStartingOnAFullDiskLeavesNoPileOfLogFiles(t *testing.T) {
	files := formatted(t, nil)
	full := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	for range 10 {
		_, err := store.Open(on(full), func(s *store.Store) { s.Log.Append(nil) })
		refuses(t, err, fmt.Sprint(syscall.ENOSPC))
	}
	if names, err := files.List("/data/log"); err != nil || len(names) > 2 {
		t.Fatalf("the log's folder holds %v; error %v", names, err)
	}
}
