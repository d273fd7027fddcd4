package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A chunk is sent once it has about maxChunk bytes of lines, or maxEntries entries.
const (
	maxChunk   = 512 << 10
	maxEntries = 1024
)

// A chunk is what some of a shard's entries did.
type chunk struct {
	text    text
	entries []entry
	// forks are the shard's own splits among them.
	forks []shard.Fork
	// end is as far as the shard has come, in the form that backup.Place.RunOf takes.
	end *backup.Base
	// idle says that the place had nothing more, or could not give it for some problem.
	idle    bool
	problem error
}

// An entry has its lines' place in the text of a chunk.
type entry struct {
	shard.Point
	from, to int
}

// A follower applies one shard's log, on a goroutine of its own.
type follower struct {
	*stream
	*machine
	chunks chan<- *chunk
	next   *chunk
	last   cursor
	absent []domain.AccountID // scratch space
}

// awaitBase is for a shard that is born after the stream's cut. It sends idle chunks until it has a copy of its parent.
func (f *follower) awaitBase(ctx context.Context, in *cut, birth shard.Fork) error {
	for {
		bases, problem := f.place.Bases(ctx, in.cluster)
		for _, b := range slices.Backward(bases) {
			if b.Shard != birth.Child || b.Set != "" || b.At.Entries > birth.At.Entries {
				continue
			}
			m, err := f.loadBase(ctx, in.scratch, b)
			if _, damaged := errors.AsType[backup.DamagedBase](err); !damaged {
				f.machine = m
				return err
			}
		}
		if problem == nil {
			problem = fmt.Errorf("%s has no sound backup of it from before its birth", f.place)
		}
		f.next.idle = true
		f.next.problem = problem
		if err := errors.Join(f.send(ctx), pause(ctx)); err != nil {
			return err
		}
	}
}

// follow ends only with an error. It outlasts any failure to read the place, but for the want of a key.
func (f *follower) follow(ctx context.Context) (err error) {
	defer store.Recover(&err)
	for {
		run, problem := f.place.RunOf(ctx, f.end())
		readable := func(yield func([]byte, error) bool) {
			if problem != nil {
				return
			}
			for data, err := range replay.Onward(ctx, f.place, run, f.Keys) {
				problem = err
				if err != nil || !yield(data, nil) {
					return
				}
			}
		}
		err := f.Machine.Follow(ctx, readable, func(e *shard.Entry) bool {
			f.apply(e)
			full := f.next.text.Len() >= maxChunk || len(f.next.entries) >= maxEntries
			return !full || f.Diverged != 0 || f.send(ctx) == nil
		})
		if err != nil {
			return err
		}
		if replay.IsLocked(slices.ContainsFunc(run.Logs, func(l backup.Log) bool { return l.Sealed }), f.Keys, problem) && problem != nil {
			return f.explainKeys(problem)
		}
		f.next.idle = len(run.Logs) == 0 || problem != nil
		f.next.problem = problem
		rests := f.next.idle
		if err := f.send(ctx); err != nil {
			return err
		}
		if rests {
			_ = pause(ctx) // the next send fails too
		}
	}
}

func (f *follower) end() *backup.Base {
	return &backup.Base{Source: f.Source, Life: f.life, At: f.Point()}
}

func (f *follower) send(ctx context.Context) error {
	if f.machine != nil {
		f.next.end = f.end()
		f.ForgetSealed()
	}
	size := f.next.text.Len()
	select {
	case f.chunks <- f.next:
		f.next = new(chunk)
		f.next.text.Grow(size + size/8)
	case <-ctx.Done():
	}
	return ctx.Err()
}

// apply notes nothing while the shard is unborn, since those entries are its parent's.
func (f *follower) apply(e *shard.Entry) {
	f.noteAbsent(e)
	forks := len(f.Lineage().Forks)
	f.Apply(e)
	if f.Unborn() {
		return
	}
	for _, fork := range f.Lineage().Forks[forks:] {
		if fork.Parent == f.Self {
			f.next.forks = append(f.next.forks, fork)
		}
	}
	if f.Point().Clock != f.last.below {
		f.last = cursor{point: point{f.Source.Cluster, f.Point().Clock}, lane: uint16(f.Self) + 1}
	}
	from := f.next.text.Len()
	for _, id := range f.absent {
		if a := f.Ledger.Account(id); a != nil {
			l := accountLine(a)
			l.At = date(f.Now.Wall)
			f.add(l)
		}
	}
	for change := range f.Changes() {
		f.add(paymentLine(change, f.Now.Wall))
	}
	f.next.entries = append(f.next.entries, entry{f.Point(), from, f.next.text.Len()})
}

func (f *follower) add(l *Line) {
	f.last.nth++
	f.next.text.add(f.last, l)
}

// noteAbsent lists the accounts that an entry may open.
func (f *follower) noteAbsent(e *shard.Entry) {
	f.absent = f.absent[:0]
	for _, c := range e.Calls {
		if r, opens := c.Request.(*call.OpenAccounts); opens {
			for id := range r.Accounts(f.Topology, f.Self) {
				if f.Ledger.Account(id) == nil {
					f.absent = append(f.absent, id)
				}
			}
		}
	}
	slices.Sort(f.absent)
	f.absent = slices.Compact(f.absent)
}
