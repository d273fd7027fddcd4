package store_test

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// withCompactionDue returns a disk whose rows are in many files that overlap.
func withCompactionDue(t *testing.T) *vfs.MemFS {
	files := formatted(t, nil)
	s, err := store.Open(on(files), func(*store.Store) {})
	check(t, err)
	for n := range uint64(30) {
		s.State.Save(domain.Position{Term: 1, Index: 2 + n}, func(w rows.Writer) { w.Set([]byte("x"), []byte{byte(n)}) })
		s.State.Flush()
		for s.State.Durable() < 2+n {
			s.State.Flush()
			time.Sleep(time.Millisecond)
		}
	}
	check(t, s.Close())
	return files
}

// compacting returns options under which Pebble compacts, on a disk whose operations go through inject.
func compacting(files vfs.FS, inject func(errorfs.Op) error) store.Options {
	o := on(errorfs.Wrap(files, errorfs.InjectorFunc(inject)))
	o.Simulated = false
	return o
}

func createsTable(op errorfs.Op) bool {
	return op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst")
}

// Pebble's last write as it opens is of its options. If that fails it frees what a compaction uses, without waiting for one.
func TestAStartThatFailsLeavesNoCompactionRunning(t *testing.T) {
	shorttest.Skip(t)
	files := withCompactionDue(t)
	var compacted atomic.Bool
	_, err := store.Open(compacting(files, func(op errorfs.Op) error {
		if createsTable(op) {
			compacted.Store(true)
		}
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".dbtmp") {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	}), func(*store.Store) {})
	refuses(t, err, fmt.Sprint(syscall.ENOSPC))
	time.Sleep(300 * time.Millisecond) // for one to panic, or to show itself
	if compacted.Load() {
		t.Fatal("a compaction ran")
	}
}

func TestACompactionThatIsDueRunsAfterAStart(t *testing.T) {
	shorttest.Skip(t)
	var compacted atomic.Bool
	s, err := store.Open(compacting(withCompactionDue(t), func(op errorfs.Op) error {
		if createsTable(op) {
			compacted.Store(true)
		}
		return nil
	}), func(*store.Store) {})
	check(t, err)
	for end := time.Now().Add(time.Minute); !compacted.Load(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("no compaction ran")
		}
	}
	check(t, s.Close())
}

// rests is the usual scheduler, but for a function that takes the place of each rest.
type rests func()

func (rests) Go(work func())                     { go work() }
func (rests) Begin(start func() <-chan struct{}) { start() }
func (rests) Yield(func() bool)                  {}
func (r rests) Sleep(time.Duration)              { r() }

func TestACompactionRestsUntilSomethingWaitsForIt(t *testing.T) {
	save := func(s *store.Store, pages uint64) {
		s.State.Save(domain.Position{Term: 1, Index: s.State.Applied().Index + 1}, func(w rows.Writer) {
			for n := range pages {
				value := make([]byte, 1000)
				rand.Read(value)
				w.Set(rows.Accounts.Key(n), value)
			}
		})
		flush(s)
	}
	for name, meanwhile := range map[string]func(*store.Store){
		"nothing": func(*store.Store) {},
		"a flush": func(s *store.Store) { save(s, 1) },
		"a stop":  func(s *store.Store) { s.State.Hurry() },
	} {
		var count atomic.Int32
		resting, resume, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
		o := on(formatted(t, nil))
		o.Scheduler = rests(func() {
			if first := count.Add(1) == 1; first {
				close(resting)
			}
			<-resume
		})
		s, err := store.Open(o, func(*store.Store) {})
		check(t, err)
		save(s, 1000)
		save(s, 1000)
		go func() {
			defer close(ended)
			s.State.Current().Reclaim(nil)
		}()
		select {
		case <-resting:
			meanwhile(s)
		case <-ended:
		}
		close(resume)
		<-ended
		if n := count.Load(); name == "nothing" && n < 10 || name != "nothing" && n != 1 {
			t.Errorf("with %s during its first rest, a compaction of 1 MB rested %d times", name, n)
		}
		check(t, s.Close())
	}
}
