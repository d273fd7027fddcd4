package store_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A cleanAfterErrorFS treats files that are written in place as Linux does. A sync that fails says so once. What it did not
// write can still be read, until the next reboot, but no later sync writes it unless it is written again.
type cleanAfterErrorFS struct {
	vfs.FS
	failing      bool
	dirty, stale map[string][]int64 // offsets of bytes, by file
}

type cleanAfterErrorFile struct {
	vfs.File
	fs   *cleanAfterErrorFS
	name string
}

func (fs *cleanAfterErrorFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return f, err
	}
	return cleanAfterErrorFile{f, fs, name}, nil
}

func (f cleanAfterErrorFile) WriteAt(data []byte, at int64) (int, error) {
	end := at + int64(len(data))
	f.fs.stale[f.name] = slices.DeleteFunc(f.fs.stale[f.name], func(offset int64) bool { return at <= offset && offset < end })
	for offset := at; offset < end; offset++ {
		f.fs.dirty[f.name] = append(f.fs.dirty[f.name], offset)
	}
	return f.File.WriteAt(data, at)
}

func (f cleanAfterErrorFile) Sync() error { return f.SyncData() }

func (f cleanAfterErrorFile) SyncData() error {
	defer delete(f.fs.dirty, f.name)
	if f.fs.failing {
		f.fs.stale[f.name] = append(f.fs.stale[f.name], f.fs.dirty[f.name]...)
		return syscall.EIO
	}
	return f.File.SyncData()
}

// reboot forgets what never reached the disk.
func (fs *cleanAfterErrorFS) reboot(t *testing.T) {
	for name, offsets := range fs.stale {
		if _, err := fs.Stat(name); err != nil {
			continue
		}
		rewrite(t, fs.FS, name, func(content []byte) []byte {
			for _, offset := range offsets {
				content[offset] = 0
			}
			return content
		})
	}
}

func TestAnEntryWhoseSyncFailedIsDurableOnceItIsBelieved(t *testing.T) {
	for name, later := range map[string]uint64{"it is the last": 0, "others follow it": 3} {
		t.Run(name, func(t *testing.T) {
			fs := &cleanAfterErrorFS{FS: formatted(t, nil), dirty: map[string][]int64{}, stale: map[string][]int64{}}
			appendOne := func(s *store.Store) (err error) {
				defer store.Recover(&err)
				s.Log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(s.Log.End().Index + 1), Data: []byte("a payment")}})
				return nil
			}
			s, err := store.Open(on(fs), func(*store.Store) {})
			check(t, err)
			check(t, appendOne(s))
			fs.failing = true
			refuses(t, appendOne(s), "input/output error")
			fs.failing = false
			check(t, s.Close())

			// systemd starts it again. It acknowledges to its leader whatever its log now has.
			s, err = store.Open(on(fs), func(*store.Store) {})
			check(t, err)
			for range later {
				check(t, appendOne(s))
			}
			acknowledged := s.Log.End()
			check(t, s.Close())

			fs.reboot(t)
			_, _, end, err := reopen(on(fs.FS))
			check(t, err)
			if end != acknowledged {
				t.Fatalf("it acknowledged entry %d, and after a reboot its log ends at %d", acknowledged.Index, end.Index)
			}
		})
	}
}

// The log is compacted behind whatever rows a start finds. That is safe only because Pebble writes a new manifest each time that it opens.
func TestAFlushWhoseSyncFailedIsDurableOnceItIsBelieved(t *testing.T) {
	fs := &cleanAfterErrorFS{FS: formatted(t, nil), dirty: map[string][]int64{}, stale: map[string][]int64{}}
	s, err := store.Open(on(fs), func(*store.Store) {})
	check(t, err)
	s.Log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2)), Data: []byte("a payment")}})
	want := rows.Memory{"xpaid": {1}}
	s.State.Save(s.Log.End(), func(w rows.Writer) { write(want, w) })
	s.State.Flush()
	check(t, s.Close())
	names, err := fs.List("/data/state")
	check(t, err)
	manifest := "/data/state/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return name[0] != 'M' }))
	info, err := fs.Stat(manifest)
	check(t, err)
	for back := range int64(20) { // as if the sync of its last record had failed
		fs.stale[manifest] = append(fs.stale[manifest], info.Size()-1-back)
	}

	s, err = store.Open(on(fs), func(*store.Store) {})
	check(t, err)
	s.Log.Compact(s.State.Durable())
	check(t, s.Close())

	fs.reboot(t)
	if found, _, _, err := reopen(on(fs.FS)); err != nil || !same(found, want) {
		t.Fatalf("after a reboot it has the rows %v, and the error %v", found, err)
	}
}
