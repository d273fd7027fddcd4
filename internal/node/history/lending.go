package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// farPageWithin is when, after its arrival, a page that is being read from the archive ends with what it has.
	farPageWithin = 500 * time.Millisecond
	// farReadWithin is when a read of the archive is given up. Its door waits a little longer.
	farReadWithin = time.Second
)

// A Lender lends sealed segments to read, and so is a past.Segments.
type Lender func(g *shard.Segment, read func(*segment.Segment) error) error

// Read calls the Lender.
func (f Lender) Read(g *shard.Segment, read func(*segment.Segment) error) error { return f(g, read) }

// Lender returns one that goes to the archive for a file that cannot be opened here. It is for long
// jobs such as an audit, on any goroutine. It calls read at most once, and limits only each request's time.
func (h *History) Lender() Lender {
	s := h.state
	return func(g *shard.Segment, read func(*segment.Segment) error) error {
		opened := false
		err := h.Files.Read(g, func(here *segment.Segment) error {
			opened = true
			return read(here)
		})
		if opened {
			return err
		}
		var far farSegment
		_, copies, farErr := s.archived(g.Number)
		if farErr == nil {
			farErr = h.withCopy(copies, func(c shard.Copy) (err error) {
				far.from = c
				far.Segment, err = openAs(h.Archive.ReaderAt(h.archiver.ctx, c), c.Size, g.Hash)
				return err
			})
		}
		if farErr != nil {
			return errors.Join(err, farErr)
		}
		err = read(far.Segment)
		if errors.Is(err, segment.ErrDamaged) { // so that the next attempt goes to another place
			h.noteBadCopy(far.from, err)
		}
		return err
	}
}

// errFar means that a read needs the archive.
var errFar = errors.New("the segment cannot be read here, and is archived")

// lendNear never waits for the archive.
func (h *History) lendNear(r *read) Lender {
	return func(g *shard.Segment, read func(*segment.Segment) error) error {
		err := h.Files.Read(g, read)
		if err != nil && h.Archive != nil {
			if _, copies, _ := r.state.archived(g.Number); len(copies) > 0 {
				return errFar
			}
		}
		return err
	}
}

// A farRead is a read that may use the archive. If a file fails half way, the whole answer
// is made again without that file, so that nothing which was read from it is kept.
type farRead struct {
	*History
	*read
	ctx  context.Context
	open map[uint64]*farSegment
	// These have failed: the files here of some segments, and some copies.
	badHere   map[uint64]bool
	badCopies map[shard.Copy]bool
	learnt    bool // of one more, in this attempt
}

type farSegment struct {
	*segment.Segment
	from shard.Copy
}

func (h *History) answerFar(r *read) (call.Answer, error) {
	ctx, cancel := h.Archive.Within(h.archiver.ctx, r.arrived+farReadWithin-h.Clock.Now())
	defer cancel()
	f := &farRead{History: h, read: r, ctx: ctx, open: map[uint64]*farSegment{}, badHere: map[uint64]bool{}, badCopies: map[shard.Copy]bool{}}
	for {
		f.learnt = false
		answer, err := h.answerWith(r, f.lend)
		if err == nil {
			h.archiver.reads.Add(1)
		}
		if err == nil || !f.learnt || ctx.Err() != nil {
			return answer, err
		}
	}
}

func (f *farRead) lend(g *shard.Segment, read func(*segment.Segment) error) error {
	if !f.badHere[g.Number] {
		opened := false
		err := f.Files.Read(g, func(here *segment.Segment) error {
			opened = true
			return read(here)
		})
		if err == nil {
			return nil
		}
		f.badHere[g.Number] = true
		if opened {
			f.learnt = true
			return err
		}
	}
	far, err := f.openFar(g)
	if err != nil {
		return err
	}
	err = read(far.Segment)
	if err != nil {
		delete(f.open, g.Number)
		f.blame(far.from, err)
	}
	return err
}

func (f *farRead) openFar(g *shard.Segment) (*farSegment, error) {
	if far := f.open[g.Number]; far != nil {
		return far, nil
	}
	_, copies, err := f.read.state.archived(g.Number)
	if err != nil {
		return nil, err
	}
	for _, c := range f.bestFirst(copies) {
		if f.badCopies[c] {
			continue
		}
		s, err := openAs(f.Archive.ReaderAt(f.ctx, c), c.Size, g.Hash)
		if err != nil {
			f.blame(c, err)
			return nil, err
		}
		f.open[g.Number] = &farSegment{s, c}
		return f.open[g.Number], nil
	}
	return nil, fmt.Errorf("segment %d: no copy of it could be read", g.Number)
}

func (f *farRead) blame(c shard.Copy, err error) {
	f.badCopies[c] = true
	f.learnt = true
	f.noteBadCopy(c, err)
}

// hurried returns a past.Reader's Hurried.
func (h *History) hurried(r *read) func() bool {
	if !r.far {
		return nil
	}
	return func() bool { return h.Clock.Now()-r.arrived >= farPageWithin }
}
