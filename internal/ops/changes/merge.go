package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// chunksAhead bounds how far a follower runs ahead of what is printed. Then it waits.
	chunksAhead = 4
	// A stream that has stood still for stillFor looks for a later cut, and again each time as long has passed.
	stillFor = 3 * time.Second
	// worthANote is longer than an election keeps a shard's logs away.
	worthANote    = 10 * time.Second
	progressEvery = 10 * time.Second
)

// A lane is what has come from one shard's follower.
type lane struct {
	id     domain.ShardID
	chunks chan *chunk
	// reach is that of the last entry. Every later one has that id clock at least.
	reach   shard.Point
	waiting []lines
	// These are the last chunk's.
	end     *backup.Base
	problem error
}

// lines are those of one entry.
type lines struct {
	shard.Point
	text []byte
}

// A merge prints the lines of every shard, from one cut for as long as their logs lead on.
//
// Invariant: it has printed exactly the entries whose id clocks are below printed. So that is a cut, and any other merge prints the same.
type merge struct {
	*stream
	from      *cut
	lanes     []*lane
	followers sync.WaitGroup
	fail      context.CancelCauseFunc

	printed, shown domain.IDTime // shown is that of the last line of progress
	// These are when it last printed, looked for a later cut, and showed its progress.
	movedAt, lookedAt, shownAt time.Time
	ready                      []lines
	out                        text
}

// readOn closes the cut. It returns where the logs ended and the next cut, or no cut if the stream is to end.
func (s *stream) readOn(ctx context.Context, from *cut) (end point, next *cut, err error) {
	following, stop := context.WithCancelCause(ctx)
	now := time.Now()
	m := &merge{stream: s, from: from, fail: stop, printed: from.below, shown: from.below, movedAt: now, lookedAt: now, shownAt: now}
	for _, founder := range from.shards {
		m.addLane(founder.Source.Shard, shard.Point{Clock: from.below, Wall: founder.Now.Wall}, func(f *follower) error {
			f.machine = founder
			return f.follow(following)
		})
	}
	next, err = m.run(ctx, following)
	stop(nil)
	m.followers.Wait()
	if closed := from.close(); closed != nil { // a join would hide a closed pipe
		err = errors.Join(err, closed)
	}
	return point{from.cluster, m.printed}, next, err
}

// addLane keeps them in the order of their shards, which is that of the lines that have one id clock.
func (m *merge) addLane(id domain.ShardID, reach shard.Point, work func(*follower) error) {
	l := &lane{id: id, chunks: make(chan *chunk, chunksAhead), reach: reach}
	m.lanes = append(m.lanes, l)
	slices.SortFunc(m.lanes, func(a, b *lane) int { return cmp.Compare(a.id, b.id) })
	m.followers.Go(func() {
		m.fail(fmt.Errorf("shard %d: %w", l.id, work(&follower{stream: m.stream, chunks: l.chunks, next: new(chunk)})))
	})
}

// run opens the next cut with the first context, which lasts. The second ends with the followers.
func (m *merge) run(ctx, following context.Context) (*cut, error) {
	for {
		slowest := m.slowest()
		var c *chunk
		select {
		case c = <-slowest.chunks:
		case <-following.Done():
			return nil, context.Cause(following)
		}
		slowest.take(c)
		m.addChildren(following, c.forks)
		if err := m.printReady(); err != nil {
			return nil, err
		}
		if !m.Through.IsZero() && m.after == (cursor{}) && m.complete().After(m.Through) {
			return nil, m.showProgress()
		}
		if time.Since(m.shownAt) >= progressEvery {
			if err := m.showProgress(); err != nil {
				return nil, err
			}
		}
		if !c.idle || slowest != m.slowest() || m.waits() && min(time.Since(m.movedAt), time.Since(m.lookedAt)) < stillFor {
			continue
		}
		if next, ends, err := m.standStill(ctx, slowest); ends {
			return next, err
		}
	}
}

func (m *merge) slowest() *lane {
	return slices.MinFunc(m.lanes, func(a, b *lane) int { return cmp.Compare(a.reach.Clock, b.reach.Clock) })
}

func (l *lane) take(c *chunk) {
	for _, e := range c.entries {
		l.waiting = append(l.waiting, lines{e.Point, c.text.Bytes()[e.from:e.to]})
		l.reach = e.Point
	}
	l.end = c.end
	l.problem = c.problem
}

func (m *merge) addChildren(ctx context.Context, forks []shard.Fork) {
	for _, birth := range forks {
		m.addLane(birth.Child, shard.Point{Clock: max(birth.At.Clock, m.printed), Wall: birth.At.Wall}, func(f *follower) error {
			if err := f.awaitBase(ctx, m.from, birth); err != nil {
				return err
			}
			return errors.Join(f.follow(ctx), f.Close())
		})
	}
}

// printReady prints what is below every shard's reach.
func (m *merge) printReady() error {
	below := m.slowest().reach.Clock
	if below == m.printed {
		return nil
	}
	for _, l := range m.lanes {
		n, _ := slices.BinarySearchFunc(l.waiting, below, func(e lines, t domain.IDTime) int { return cmp.Compare(e.Clock, t) })
		if n > 0 && l.waiting[0].Clock < m.printed {
			return fmt.Errorf("shard %d's log has an entry that is earlier than one that it depends on: %s", l.id, beginAgain)
		}
		m.ready = append(m.ready, l.waiting[:n]...)
		l.waiting = slices.Delete(l.waiting, 0, n)
	}
	slices.SortStableFunc(m.ready, func(a, b lines) int { return cmp.Compare(a.Clock, b.Clock) })
	m.out.Reset()
	for _, e := range m.ready {
		m.out.Write(e.text)
	}
	m.ready = slices.Delete(m.ready, 0, len(m.ready))
	m.printed = below
	m.movedAt = time.Now()
	m.noted = ""
	return m.print(m.out.Bytes())
}

// complete returns a date before which every line has been printed.
func (m *merge) complete() time.Time {
	earliest := m.lanes[0].reach.Wall
	for _, l := range m.lanes {
		earliest = min(earliest, l.reach.Wall)
		if len(l.waiting) > 0 {
			earliest = min(earliest, l.waiting[0].Wall)
		}
	}
	return date(earliest)
}

// showProgress gives a reader a cursor that does not grow old while nobody pays.
func (m *merge) showProgress() error {
	m.shownAt = time.Now()
	if m.printed == m.shown {
		return nil
	}
	m.shown = m.printed
	m.out.Reset()
	m.out.add(cursor{point: point{m.from.cluster, m.printed}}, &Line{Kind: Progress, At: m.complete()})
	return m.print(m.out.Bytes())
}

// standStill is for when the slowest shard has no more logs. It reports whether the merge is to end.
func (m *merge) standStill(ctx context.Context, slowest *lane) (next *cut, ends bool, _ error) {
	if err := m.showProgress(); err != nil {
		return nil, true, err
	}
	next, why := m.openLater(ctx, point{m.from.cluster, m.printed}, slowest)
	m.lookedAt = time.Now()
	if why == nil && slowest.problem != nil {
		why = fmt.Errorf("shard %d's log cannot be read beyond %s: %w", slowest.id, m.complete().Format(time.RFC3339), slowest.problem)
	}
	switch {
	case next != nil:
		return next, true, nil
	case !m.waits(), ctx.Err() != nil:
		return nil, true, why
	case why != nil:
		m.note(why.Error())
	case time.Since(m.movedAt) >= worthANote:
		m.note(fmt.Sprintf("no log of shard %d of cluster %s has come since %s: see tollgate status", slowest.id, m.from.cluster, m.complete().Format(time.RFC3339)))
	}
	return nil, false, nil
}
