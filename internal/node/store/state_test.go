package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A lazyScheduler writes a save only when the store waits for it.
type lazyScheduler struct {
	save    func()
	flushed <-chan struct{}
}

func (l *lazyScheduler) Go(work func())                     { l.save = work }
func (l *lazyScheduler) Sleep(time.Duration)                {}
func (l *lazyScheduler) Begin(start func() <-chan struct{}) { l.flushed = start() }

func (l *lazyScheduler) Yield(func() bool) {
	if l.save != nil {
		l.save()
		l.save = nil
	}
}

// The log is compacted behind Durable, so a crash must never leave the rows short of it.
func TestACrashKeepsWhatIsCalledDurable(t *testing.T) {
	fs, scheduler, mayWriteTables := formatted(t, nil), new(lazyScheduler), make(chan struct{})
	o := on(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-mayWriteTables
		}
		return nil
	})))
	o.Scheduler = scheduler
	s, err := store.Open(o, func(*store.Store) {})
	check(t, err)
	crash := func(when string) {
		durable := s.State.Durable()
		_, applied, _, err := reopen(on(fs.CrashClone(vfs.CrashCloneCfg{})))
		if err != nil || applied.Index < durable {
			t.Errorf("%s, entry %d is called durable, and a crash leaves the rows at %d (error %v)", when, durable, applied.Index, err)
		}
	}

	saved := domain.Position{Term: 1, Index: 2}
	s.State.Save(saved, func(w rows.Writer) { write(someRows("new"), w) })
	crash("during the save")
	s.State.Flush()
	crash("during the flush")
	close(mayWriteTables)
	<-scheduler.flushed
	crash("after the flush")
	if durable := s.State.Durable(); durable != saved.Index {
		t.Errorf("after the flush, entry %d is called durable, and %d was saved", durable, saved.Index)
	}
	check(t, s.Close())
}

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
	install(s, view)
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
