package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

var errDamaged = errors.New("damaged data")

func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, rows.ErrCorrupt) || err != nil && pebble.IsCorruptionError(err)
}

// Recover, when deferred, turns a store's panic into an error. Other panics are bugs, and go on.
func Recover(err *error) {
	switch r := recover().(type) {
	case nil:
	case rows.Failure:
		*err = r.Err
	default:
		panic(r)
	}
}

func (s *Store) check(doing string, err error) {
	if err != nil {
		panic(rows.Failure{Err: fmt.Errorf("%s in %s: %w", doing, s.Dir, err)})
	}
}

// Check stops the replica if something has failed in the background.
func (s *Store) Check() {
	if err := s.failure.Load(); err != nil {
		s.check("background work", *err)
	}
}

func (s *Store) failInBackground(err error) {
	if !s.failure.CompareAndSwap(nil, &err) {
		return
	}
	if isDamage(err) {
		s.markDamaged(err) // whoever was reading will fail too, and stop the replica or set the folder aside
	} else if s.Failed != nil {
		s.Failed(fmt.Errorf("background work in %s: %w", s.Dir, err))
	}
}

// Condemn makes the next start set the folder aside, if err says that it is damaged.
func (s *Store) Condemn(err error) {
	if isDamage(err) {
		s.markDamaged(err)
	}
}

// markDamaged does its best. If the mark is lost, the damage will be met again.
func (s *Store) markDamaged(why error) {
	if f, err := s.FS.Create(s.path(damagedFile), vfs.WriteCategoryUnspecified); err == nil {
		fmt.Fprintln(f, why)
		f.Close()
	}
}

type pebbleLogger struct{ store *Store }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.store.Options.Log.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble calls it when a write to its manifest fails, or it finds a bug.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if cause, ok := arg.(error); ok && errors.As(cause, new(syscall.Errno)) {
			l.store.halt(cause)
		}
	}
	err := fmt.Errorf("pebble: "+format, args...)
	l.store.failInBackground(err)
	l.store.check("write", err)
}

// halt reports a failed write that Pebble cannot go on from, and never returns. It may be
// on one of Pebble's goroutines, where a panic would end the process before it could say why.
func (s *Store) halt(err error) {
	if s.Failed == nil {
		s.check("write rows", err)
	}
	s.Failed(fmt.Errorf("write rows in %s: %w", s.Dir, err))
	select {}
}
