package store_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

var topology = domain.NewTopology([]domain.ShardID{0, 0, 0})

func on(fs vfs.FS) store.Options {
	return store.Options{FS: fs, Dir: "/data", Label: store.LabelOf("test", topology, 1), Log: slog.New(slog.DiscardHandler), Simulated: true}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refuses(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Fatalf("got error %v, want one that says %q", err, phrase)
	}
}

// someRows returns enough rows for several chunks.
func someRows(name string) rows.Memory {
	m := rows.Memory{}
	for n := range 600 {
		m.Set(fmt.Appendf(nil, "x%s-%d", name, n), bytes.Repeat([]byte{byte(n)}, 1000))
	}
	return m
}

func write(m rows.Memory, w rows.Writer) {
	m.Scan(nil, w.Set)
}

func read(disk rows.Disk) rows.Memory {
	m := rows.Memory{}
	disk.Scan([]byte("x"), m.Set)
	return m
}

func same(a, b rows.Memory) bool { return maps.EqualFunc(a, b, bytes.Equal) }

func formatted(t *testing.T, with rows.Memory) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	check(t, store.Format(on(fs), func(w rows.Writer) error { write(with, w); return nil }))
	return fs
}

// reopen returns what a replica would find when it starts.
func reopen(o store.Options) (found rows.Memory, applied, logEnd domain.Position, _ error) {
	s, err := store.Open(o, func(s *store.Store) {
		found = read(s.State)
		applied = s.State.Applied()
		logEnd = s.Log.End()
	})
	if err == nil {
		err = s.Close()
	}
	return found, applied, logEnd, err
}

func open(t *testing.T, fs vfs.FS) *store.Store {
	s, err := store.Open(on(fs), func(*store.Store) {})
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func rewrite(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	f, err := fs.Open(path)
	check(t, err)
	content, err := io.ReadAll(f)
	check(t, errors.Join(err, f.Close()))
	f, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.Write(change(content))
	check(t, errors.Join(err, f.Close()))
}

func TestOnlyOneFormatCreatesAShard(t *testing.T) {
	want := someRows("old")
	fs := formatted(t, want).CrashClone(vfs.CrashCloneCfg{})
	refuses(t, store.Format(on(fs), nil), "already holds a replica")
	if found, applied, end, err := reopen(on(fs)); err != nil || !same(found, want) || applied != store.Origin || end != store.Origin {
		t.Fatalf("found %d rows at %v, the log at %v, error %v", len(found), applied, end, err)
	}

	half := vfs.NewMem()
	refuses(t, store.Format(on(half), func(w rows.Writer) error { write(want, w); return io.ErrUnexpectedEOF }), "EOF")
	for name, fs := range map[string]vfs.FS{"an empty folder": vfs.NewMem(), "a format that failed": half} {
		if found, _, end, err := reopen(on(fs)); err != nil || len(found) > 0 || !end.Behind(store.Origin) {
			t.Errorf("%s has %d rows and a log to %v, error %v", name, len(found), end, err)
		}
	}
}

func TestAnotherServersFolderIsLeftAlone(t *testing.T) {
	want := someRows("old")
	fs := formatted(t, want)
	tryOthers := func() {
		for _, label := range []store.Label{
			store.LabelOf("other", topology, 1),
			store.LabelOf("test", topology, 2),
			store.LabelOf("test", domain.NewTopology([]domain.ShardID{0, 0, 0, 1, 1, 1}), 1),
			store.LabelOf("test", domain.NewTopology([]domain.ShardID{0}), 1),
		} {
			o := on(fs)
			o.Label = label
			_, _, _, err := reopen(o)
			refuses(t, err, "belongs to server 1 of cluster test")
		}
	}
	tryOthers()
	s, err := store.Open(on(fs), func(*store.Store) {})
	check(t, err)
	if !same(read(s.State), want) {
		t.Fatal("the rows have changed")
	}
	_, _, _, err = reopen(on(fs))
	refuses(t, err, "is another server using it?")

	// Damage does not make the folder anybody's to take.
	s.Condemn(rows.ErrCorrupt)
	check(t, s.Close())
	tryOthers()
}

func TestAnotherFormatIsRefused(t *testing.T) {
	fs := formatted(t, nil)
	rewrite(t, fs, "/data/label.json", func(b []byte) []byte { return bytes.Replace(b, []byte(`"version":`), []byte(`"version":9`), 1) })
	_, _, _, err := reopen(on(fs))
	refuses(t, err, "run the release that wrote it")
}

// Layout 3 had other rows and entries under the same version.
func TestAFolderFromBeforeTheRowsChangedIsRefused(t *testing.T) {
	fs := formatted(t, nil)
	label, _ := json.Marshal(on(fs).Label)
	checksum := crc32.Update(1, crc32.MakeTable(crc32.Castagnoli), label)
	rewrite(t, fs, "/data/label.json", func([]byte) []byte { return fmt.Appendf(nil, `{"version":3,"checksum":%d,%s`, checksum, label[1:]) })
	_, _, _, err := reopen(on(fs))
	refuses(t, err, "run the release that wrote it")
}

func TestDamageIsSetAside(t *testing.T) {
	for name, damage := range map[string]func(*vfs.MemFS){
		"the label": func(fs *vfs.MemFS) { rewrite(t, fs, "/data/label.json", func(b []byte) []byte { return b[:5] }) },
		"a bit of the label": func(fs *vfs.MemFS) {
			rewrite(t, fs, "/data/label.json", func(b []byte) []byte { return bytes.Replace(b, []byte(`"shards"`), []byte(`"sharts"`), 1) })
		},
		"a bit of the layout": func(fs *vfs.MemFS) {
			rewrite(t, fs, "/data/label.json", func(b []byte) []byte { b[len(`{"version":`)] ^= 1; return b })
		},
		"no label": func(fs *vfs.MemFS) { check(t, fs.Remove("/data/label.json")) },
		"no rows":  func(fs *vfs.MemFS) { check(t, fs.RemoveAll("/data/state")) },
		"found late": func(fs *vfs.MemFS) {
			s, _ := store.Open(on(fs), func(*store.Store) {})
			s.Condemn(rows.ErrCorrupt)
			s.Close()
		},
		"a table": func(fs *vfs.MemFS) {
			files, err := fs.List("/data/state")
			check(t, err)
			for _, file := range files {
				if strings.HasSuffix(file, ".sst") {
					rewrite(t, fs, "/data/state/"+file, func(b []byte) []byte { b[len(b)/4] ^= 1; return b })
				}
			}
		},
	} {
		fs := formatted(t, someRows("old"))
		damage(fs)
		found, applied, end, err := reopen(on(fs))
		if _, aside := fs.Stat("/data/damaged/log"); err != nil || aside != nil || len(found) > 0 || applied.Index+end.Index > 0 {
			t.Errorf("%s: found %d rows at %v, the log at %v; errors %v and %v", name, len(found), applied, end, err, aside)
		}
	}
}

func TestAViewDoesNotChange(t *testing.T) {
	old := someRows("old")
	s := open(t, formatted(t, old))
	view := s.State.View()
	s.State.Save(domain.Position{Term: 1, Index: 2}, func(w rows.Writer) { write(someRows("new"), w); w.Delete([]byte("xold-1")) })
	s.State.Flush()
	if !same(read(view), old) || view.Applied != store.Origin {
		t.Fatal("the view has changed")
	}
	view.Close()
	err := func() (err error) {
		defer store.Recover(&err)
		read(view)
		return nil
	}()
	if !errors.Is(err, store.ErrViewClosed) {
		t.Fatalf("reading a closed view: %v", err)
	}
}

func install(s *store.Store, view *store.View) {
	arrival := s.Receive()
	var chunk, key []byte
	for last := false; !last; {
		chunk, key, last = view.After(key, 3*s.ChunkSize())
		arrival.Add(chunk)
	}
	arrival.Install()
}

// The power fails before each change to the disk in turn, with none, some or all
// of what was not synced surviving.
func TestInstallingASnapshotIsAtomic(t *testing.T) {
	old, fresh := someRows("old"), someRows("new")
	oldEnd, freshAt := domain.Position{Term: 1, Index: 2}, domain.Position{Term: 3, Index: 50}
	leader := open(t, formatted(t, fresh))
	summed := domain.SummedPosition{Position: freshAt, Sum: 12345}
	leader.Log.Reset(summed)
	leader.State.Save(freshAt, func(rows.Writer) {})
	view := leader.State.View()

	cuts := newPowerCuts(formatted(t, old))
	s := open(t, cuts)
	s.Log.Append([]*raftpb.Entry{{Term: &oldEnd.Term, Index: &oldEnd.Index, Data: []byte("entry")}})

	crashes := cuts.during(func() { install(s, view) })

	for i, crashed := range crashes {
		o := on(crashed)
		o.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
		found, applied, end, err := reopen(o)
		before := same(found, old) && applied == store.Origin && end == oldEnd && i < len(crashes)-1
		after := same(found, fresh) && applied == freshAt && open(t, crashed).Log.SummedEnd() == summed && i > 0
		if err != nil || !before && !after {
			t.Errorf("crash %d of %d: found %d rows at %v, the log at %v, error %v", i, len(crashes), len(found), applied, end, err)
		}
	}
}
