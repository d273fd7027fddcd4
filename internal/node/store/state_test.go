package store_test

import (
	"strings"
	"testing"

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
