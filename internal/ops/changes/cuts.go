package changes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/server/replay"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A cut is every shard as it was at a point. A child whose parent has split may yet be unborn.
type cut struct {
	point
	scratch replay.Scratch
	shards  []*machine
}

// A machine is a shard, with the name of its logs.
type machine struct {
	*replay.Machine
	backup.Source
	life domain.Generation
	// next is the date of its first entry after the cut in which it was loaded.
	next domain.WallTime
}

func (c *cut) close() (err error) {
	for _, m := range c.shards {
		if m != nil {
			err = errors.Join(err, m.Close())
		}
	}
	return errors.Join(err, os.RemoveAll(c.scratch.Dir))
}

// bases returns a cluster's, or with no id every cluster's, oldest first. It leaves out those that were taken by hand, which may have other keys.
func (s *stream) bases(ctx context.Context, cluster string) ([]*backup.Base, error) {
	all, err := s.place.Bases(ctx, cluster)
	slices.SortStableFunc(all, byClock) // their names do not order two that have one id clock
	return slices.DeleteFunc(all, func(b *backup.Base) bool { return b.Set != "" || b.Rehearsal || slices.Contains(s.damaged, b.Object) }), err
}

func only(cluster string, bases []*backup.Base) []*backup.Base {
	return slices.DeleteFunc(slices.Clone(bases), func(b *backup.Base) bool { return b.Cluster != cluster })
}

func byClock(a, b *backup.Base) int { return replay.ComparePoints(a.At, b.At) }

// runsTo returns a way to a point for each shard from the first, up to at least a count, and further if their bases know of more.
// Unlike a backup.Plan, it asks for no child until its parent has split, so it finds every point that a merge has passed.
func (s *stream) runsTo(ctx context.Context, p point, bases []*backup.Base, first, count int) (runs []backup.Run, _ error) {
	for id := first; id < count; id++ {
		var newest *backup.Base
		for _, b := range bases {
			if b.Cluster == p.cluster && int(b.Shard) == id && b.At.Clock < p.below {
				newest = b
			}
		}
		if newest == nil {
			return nil, s.lacks(p, bases)
		}
		run, err := s.place.RunTo(ctx, newest, p.below)
		if err != nil {
			return nil, err
		}
		if run.End().Clock < p.below {
			return nil, s.lacks(p, bases)
		}
		runs = append(runs, run)
		count = max(count, newest.Shards)
	}
	return runs, nil
}

// open passes over a damaged base for an earlier one.
func (s *stream) open(ctx context.Context, p point) (*cut, error) {
	var damage error
	for {
		c, err := s.load(ctx, p)
		base, damaged := errors.AsType[backup.DamagedBase](err)
		_, unread := errors.AsType[replay.DamagedLog](err)
		switch {
		case damaged:
			s.damaged = append(s.damaged, base.Base.Object)
			damage = err
		case unread:
			return nil, unreachable{fmt.Errorf("a log that leads to the cursor is damaged: %w: %s", err, beginAgain)}
		case isUnreachable(err) && damage != nil:
			return nil, unreachable{fmt.Errorf("a backup is damaged, and no earlier one will do: %w", damage)}
		default:
			return c, err
		}
	}
}

// unreachable is the error of a point that the place does not have.
type unreachable struct{ error }

const beginAgain = "begin again, with no cursor and an empty table"

func isUnreachable(err error) bool {
	_, is := errors.AsType[unreachable](err)
	return is
}

func (s *stream) lacks(p point, bases []*backup.Base) error {
	if len(only(p.cluster, bases)) == 0 {
		return unreachable{fmt.Errorf("the cursor is of cluster %s, and %s has no backup of that: name the place that gave the cursor, or %s", p.cluster, s.place, beginAgain)}
	}
	return unreachable{fmt.Errorf("%s lacks the logs that lead to the cursor, as it does once they are older than backups.keep_for: %s", s.place, beginAgain)}
}

// load goes on until it has every shard that those before have heard of.
func (s *stream) load(ctx context.Context, p point) (*cut, error) {
	bases, err := s.bases(ctx, p.cluster)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(s.scratch.Dir, "cut-")
	if err != nil {
		return nil, err
	}
	c := &cut{point: p, scratch: replay.Scratch{Dir: dir, Failed: s.scratch.Failed}}
	for count := 1; len(c.shards) < count; count = c.sharding().Count {
		runs, err := s.runsTo(ctx, p, bases, len(c.shards), count)
		if err == nil {
			c.shards = append(c.shards, make([]*machine, len(runs))...)
			err = inParallel(len(runs), func(i int) error { return s.loadRun(ctx, c, runs[i]) })
		}
		if err != nil {
			return nil, errors.Join(err, c.close())
		}
	}
	return c, nil
}

func (s *stream) loadRun(ctx context.Context, c *cut, run backup.Run) error {
	m, err := s.loadBase(ctx, c.scratch, run.Base)
	if err != nil {
		return err
	}
	c.shards[run.Shard] = m
	return s.explainKeys(m.Follow(ctx, replay.Onward(ctx, s.place, run, s.Keys), func(e *shard.Entry) bool {
		if e.IDClock >= c.below {
			m.next = e.Wall
			return false
		}
		m.Apply(e)
		return true
	}))
}

func (s *stream) loadBase(ctx context.Context, in replay.Scratch, b *backup.Base) (*machine, error) {
	m, err := in.Load(b.Shard, b.Shards, s.place.Part(ctx, b, s.Keys))
	if err != nil {
		return nil, s.explainKeys(err)
	}
	return &machine{Machine: m, Source: b.Source, life: b.Life}, nil
}

func inParallel(n int, do func(int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() (err error) {
			defer store.Recover(&err)
			return do(i)
		})
	}
	return group.Wait()
}
