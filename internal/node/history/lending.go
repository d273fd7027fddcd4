package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
		_, logged, farErr := s.archived(g.Number)
		if farErr == nil {
			opened, farErr = h.lendCopy(g, logged, read)
		}
		if opened {
			return farErr
		}
		return errors.Join(err, farErr)
	}
}

// lendCopy lends the first of some copies that can be opened.
func (h *History) lendCopy(g *shard.Segment, among shard.Archival, read func(*segment.Segment) error) (opened bool, err error) {
	var far farSegment
	err = h.withCopy(among, func(c shard.Copy) (err error) {
		far.from = c
		far.Segment, err = h.openCopy(h.archiver.ctx, c, g.Hash)
		return err
	})
	if err != nil {
		return false, err
	}
	err = read(far.Segment)
	if errors.Is(err, segment.ErrDamaged) { // so that the next attempt goes to another place
		h.noteBadCopy(g.Number, far.from, err)
	}
	return true, err
}

// Sources are for a long job that chooses which file of a segment it reads. Any goroutine may use them.
type Sources struct {
	history *History
	state   *state
}

// Sources returns those of the present rows.
func (h *History) Sources() *Sources { return &Sources{h, h.state} }

// Here lends only this replica's own files. It opens each by its name, since one that is open already may have been removed or replaced.
func (s *Sources) Here() Lender {
	return func(g *shard.Segment, read func(*segment.Segment) error) error {
		s.history.Files.forget(g.Hash)
		return s.history.Files.Read(g, read)
	}
}

// Places returns those that have a copy of a segment, among those that the cluster file names. If it names none of them, it returns them all.
func (s *Sources) Places(number uint64) (places []string, _ error) {
	_, logged, err := s.state.archived(number)
	for _, c := range logged.Copies {
		places = append(places, c.Place)
	}
	if archive := s.history.Archive; archive != nil {
		if named := slices.DeleteFunc(slices.Clone(places), func(p string) bool { return !slices.Contains(archive.Places(), p) }); len(named) > 0 {
			places = named
		}
	}
	return places, err
}

// Lacking returns the places in the cluster file that were never given an archived segment, and has them filled.
func (s *Sources) Lacking(number uint64) []string {
	_, logged, err := s.state.archived(number)
	if err != nil || len(logged.Copies) == 0 || s.history.Archive == nil {
		return nil
	}
	lacking := slices.DeleteFunc(slices.Clone(s.history.Archive.Places()), func(place string) bool {
		_, has := logged.In(place)
		return has
	})
	if len(lacking) > 0 {
		s.history.archiver.doubts.raise(number)
	}
	return lacking
}

// In lends only the copies in one place.
func (s *Sources) In(place string) Lender {
	return func(g *shard.Segment, read func(*segment.Segment) error) error {
		_, logged, err := s.state.archived(g.Number)
		if err != nil {
			return err
		}
		logged.Copies = slices.DeleteFunc(logged.Copies, func(c shard.Copy) bool { return c.Place != place })
		_, err = s.history.lendCopy(g, logged, read)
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
			if _, logged, _ := r.state.archived(g.Number); len(logged.Copies) > 0 {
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
	// advanced means that a repeat of the call will have less to read.
	advanced bool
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
		answer, err := h.answerWith(r, resuming{f.lend, f})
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
		f.blame(g.Number, far.from, err)
	}
	return err
}

func (f *farRead) openFar(g *shard.Segment) (*farSegment, error) {
	if far := f.open[g.Number]; far != nil {
		return far, nil
	}
	_, logged, err := f.read.state.archived(g.Number)
	if err != nil {
		return nil, err
	}
	for _, c := range f.bestFirst(logged.Copies) {
		if f.badCopies[c] {
			continue
		}
		s, err := f.openCopy(f.ctx, c, g.Hash)
		if err != nil {
			f.blame(g.Number, c, err)
			return nil, err
		}
		f.open[g.Number] = &farSegment{s, c}
		return f.open[g.Number], nil
	}
	return nil, fmt.Errorf("segment %d: no copy of it could be read", g.Number)
}

func (f *farRead) blame(number uint64, c shard.Copy, err error) {
	f.badCopies[c] = true
	f.learnt = true
	if !f.advanced || !errors.Is(err, context.DeadlineExceeded) { // otherwise it was the search that was long
		f.noteBadCopy(number, c, err)
	}
}

// hurried returns a past.Reader's Hurried.
func (h *History) hurried(r *read) func() bool {
	if !r.far {
		return nil
	}
	return func() bool { return h.Clock.Now()-r.arrived >= farPageWithin }
}
