package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Rows that are restored, or come as a snapshot, take several flushes. A bad bit in Pebble's manifest takes them back to an earlier one.
func TestPartOfTheRowsNeverPassesForAll(t *testing.T) {
	want := rows.Memory{}
	for n := range 100 {
		want.Set(fmt.Appendf(nil, "x%d", n), make([]byte, 100<<10))
	}
	source := open(t, formatted(t, want))
	source.State.Save(domain.Position{Term: 3, Index: 50}, func(rows.Writer) {})
	view := source.State.View()

	restored := vfs.NewCrashableMem()
	check(t, store.Format(on(restored), func(w rows.Writer) error { view.Scan(nil, w.Set); return nil }))

	// An empty replica stops when the snapshot is complete, and its log has yet to hear of it.
	arrived := vfs.NewCrashableMem()
	s, err := store.Open(on(arrived), func(*store.Store) {})
	check(t, err)
	var stopped *vfs.MemFS
	s.FS = afterRename{arrived, "/data/state.arrived", func() { stopped = arrived.CrashClone(vfs.CrashCloneCfg{}) }}
	arrival := s.Receive()
	for last := false; !last; {
		chunk, checksum, isLast := view.Chunk(arrival.After)
		arrival.Add(chunk, checksum)
		last = isLast
	}
	arrival.Install()
	check(t, s.Close())
	check(t, stopped.Rename("/data/state.arriving", "/data/state.arrived"))

	for dir, fs := range map[string]*vfs.MemFS{"/data/state/": restored, "/data/state.arrived/": stopped} {
		names, err := fs.List(dir)
		check(t, err)
		manifest := slices.Max(slices.DeleteFunc(names, func(name string) bool { return name[0] != 'M' }))
		rewrite(t, fs, dir+manifest, func(b []byte) []byte { b[len(b)-20] ^= 1; return b })
		found, applied, end, err := reopen(on(fs))
		if empty := len(found) == 0 && applied.Index+end.Index == 0; err != nil || !empty {
			t.Errorf("%s has %d of %d rows at %v, and its log at %v; error %v", dir, len(found), len(want), applied, end, err)
		}
	}
}

// afterRename calls a function when something has been given a name, and before that is synced.
type afterRename struct {
	vfs.FS
	name string
	then func()
}

func (fs afterRename) Rename(from, to string) error {
	err := fs.FS.Rename(from, to)
	if to == fs.name {
		fs.then()
	}
	return err
}
