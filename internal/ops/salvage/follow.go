package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// never is an id clock that no entry reaches.
const never = ^domain.IDTime(0)

// A hole is a stretch of a shard's log that nothing has. It ends where a course starts.
type hole struct {
	// after is the zero point if the shard has no course through the cut.
	after shard.Point
	next  *course
}

// replay takes a shard along a course to an id clock, and from there along every log to its end. One that is born after the cut has no such course.
func (s *salvage) replay(r *remains, c *course, below domain.IDTime) (atClock, atEnd state, err error) {
	var reached shard.Point
	if c != nil {
		atClock, atEnd, err = s.follow(r, c, below, reached)
		reached = c.end
		below = min(below, reached.Clock) // the cut lacks all that follows
	}
	if err == nil && (c == nil || comparePoints(reached, r.end()) < 0) {
		atEnd, err = s.exportAfter(r, reached, below)
	}
	return atClock, atEnd, err
}

// exportAfter takes a shard from a point along every log to its end.
func (s *salvage) exportAfter(r *remains, reached shard.Point, below domain.IDTime) (atEnd state, err error) {
	for {
		c := r.after(reached)
		if comparePoints(c.start, reached) > 0 {
			r.holes = append(r.holes, hole{reached, c})
		}
		_, atEnd, err = s.follow(r, c, below, reached)
		reached = c.end
		if err != nil || comparePoints(reached, r.end()) >= 0 {
			return atEnd, err
		}
	}
}

// exportOnlyUnborn is for a cut that has every shard's end. An unborn child may still have copied more than is left of its parent.
func (s *salvage) exportOnlyUnborn(ends cut) error {
	s.later.clear()
	for _, r := range s.shards {
		r.holes = nil
		if kept := ends[ends[0].sharding().Forebear(r.id)].logged; int(r.id) >= len(ends) && comparePoints(kept, r.end()) < 0 {
			if _, err := s.exportAfter(r, kept, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// after returns the furthest course that goes on from a point or, if the log has a hole there, the first that starts beyond it.
func (r *remains) after(p shard.Point) *course {
	onward := slices.DeleteFunc(slices.Clone(r.courses), func(c *course) bool { return c != r.furthest() && comparePoints(c.end, p) <= 0 })
	if i := slices.IndexFunc(onward, func(c *course) bool { return comparePoints(c.start, p) <= 0 }); i >= 0 {
		return onward[i]
	}
	return slices.MinFunc(onward, func(a, b *course) int { return comparePoints(a.start, b.start) })
}

// follow applies a whole course, and notes as later what the entries from an id clock on have done, unless another course has led that far.
func (s *salvage) follow(r *remains, c *course, below domain.IDTime, noted shard.Point) (atClock, atEnd state, err error) {
	m, err := s.scratch.Load(r.id, c.growth[0].Shards, c.part)
	if err == nil {
		s.closeLater(m)
		var last position
		err = m.Follow(s.ctx, c.entries, func(e *shard.Entry) bool {
			if atClock.part == nil && e.IDClock >= below {
				atClock.part = m.Snapshot()
			}
			last = last.after(m.Point().After(e))
			if atClock.part == nil || comparePoints(m.Point().After(e), noted) <= 0 {
				m.Apply(e)
			} else {
				s.later.apply(m.Shard, e, last)
			}
			return true
		})
	}
	if err != nil {
		return atClock, atEnd, fmt.Errorf("replay shard %d from %s: %w", r.id, c.source, err)
	}
	atEnd.part = m.Snapshot()
	m.Shard = nil // or every shard's accounts would be in memory at once
	err = atEnd.read(c)
	if err != nil || atClock.part == nil {
		return atEnd, atEnd, err
	}
	err = atClock.read(c)
	return atClock, atEnd, err
}

// exportHoles reads from later rows what no log has.
func (s *salvage) exportHoles(chosen cut) error {
	for _, r := range s.shards { // in turn, so that what a child inherited is listed as its parent's
		for _, h := range r.holes {
			since := h.after.Wall
			if h.after == (shard.Point{}) {
				since = chosen[chosen[0].sharding().Forebear(r.id)].logged.Wall
			}
			if err := s.later.addBetween(r.id, since, h.next); err != nil {
				return err
			}
		}
	}
	return nil
}

// exportRivals notes as later all that the other sides of forks have, and the cut lacks. That shows when each fork began to matter.
func (s *salvage) exportRivals(chosen cut) error {
	defer func() { s.later.onAdd = nil }()
	for _, r := range s.shards {
		s.later.onAdd = func(what *line) { r.forkedAt = min(r.forkedAt, domain.WallTime(what.At.UnixNano())-1) }
		for _, rival := range r.rivals {
			r.forkedAt = min(cmp.Or(r.forkedAt, rival.applied.Wall), rival.applied.Wall) // it may have gone on
			if _, err := s.exportOther(r, rival, chosen); err != nil {
				return err
			}
		}
	}
	return nil
}

// exportOther notes as later all that a course of another history has, and the cut lacks.
func (s *salvage) exportOther(r *remains, other *course, chosen cut) (end state, _ error) {
	since, err := lastSharedSeal(other.part, chosen[chosen[0].sharding().Forebear(r.id)].part)
	if err != nil {
		return end, err
	}
	since = min(since, other.start.Wall)
	for id, kept := range chosen {
		if !related(r.id, domain.ShardID(id), chosen[0].sharding()) {
			continue
		}
		if err := eachLine(r.id, kept.part, since, s.later.noteKnown); err != nil {
			return end, err
		}
	}
	_, end, err = s.follow(r, other, 0, shard.Point{})
	if err != nil {
		return end, err
	}
	s.revoked = append(s.revoked, end.Revoked...)
	s.manifest.MaxLease = max(s.manifest.MaxLease, end.MaxLease())
	return end, s.later.addBetween(r.id, since, other)
}

// exportTails comes last, so that a line is unconfirmed only if nothing else has it.
func (s *salvage) exportTails() error {
	s.later.onAdd = func(what *line) { what.Unconfirmed = true }
	defer func() { s.later.onAdd = nil }()
	for _, r := range s.shards {
		if r.tail == nil || !r.tail.leadsOnFrom(r.end()) || r.tail.end == r.end() {
			continue
		}
		_, end, err := s.follow(r, s.courseFrom(r, r.tail, r.tail), 0, r.end())
		if err != nil {
			return err
		}
		s.revoked = append(s.revoked, end.Revoked...) // an operator asked for each, whether or not it was confirmed
	}
	return nil
}

// listWithoutCut is for disks that give no cut. It lists all that their rows and logs have, beside the folder that is not made.
func (s *salvage) listWithoutCut(why error) error {
	if s.To == "" || len(s.disks) == 0 {
		return why
	}
	s.later.clear()
	for _, r := range s.shards {
		for _, c := range slices.Concat(r.courses, r.rivals) {
			if _, _, err := s.follow(r, c, 0, shard.Point{}); err != nil {
				return errors.Join(why, err)
			}
			add := func(what line) { s.later.addUnlogged(c.start.Clock.Add(what.At.Sub(date(c.start.Wall))), what) }
			if err := eachLineSince(r.id, c.part, 0, math.MaxInt64, add); err != nil {
				return errors.Join(why, err)
			}
		}
	}
	path := filepath.Clean(s.To) + "-" + LaterFile
	err := s.exportTails()
	if err == nil {
		err = s.later.write(path)
	}
	if err != nil {
		return errors.Join(why, err)
	}
	return fmt.Errorf("%w. %s lists the %d payments that were read, and tollgate export reads the sealed history", why, path, s.later.count(aPayment))
}

// related reports whether two shards come from one founder.
func related(a, b domain.ShardID, sharding domain.Sharding) bool {
	sharding.Count = sharding.Founded
	return sharding.Forebear(a) == sharding.Forebear(b)
}
