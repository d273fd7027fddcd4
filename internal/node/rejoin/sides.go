package rejoin

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A resumed leader makes two logs of one term, and the longer need not have what the shorter confirmed. A rejoiner cannot
// tell whether the answers fork, since it has none of those logs. So it keeps every position that it heard, with its sum, and
// names them in each message. The candidate or leader that gets its word has a log, and compares. journal/sides.md has the reasons.

// A Stand is what a replica's vote or acknowledgement speaks for, beyond its own log. It is empty before version 4, and with no witnesses.
type Stand struct {
	// Sides are the log ends and floors that it heard when it rejoined.
	// Invariant (durability): every confirmed entry that it may have forgotten is in a log that covers them all.
	Sides    []domain.SummedPosition
	Disowned Disowned
}

func (s *Stand) Fields(c *codec.Coder) {
	codec.Slice(c, &s.Sides)
	s.Disowned.Fields(c)
}

func (s *Stand) isEmpty() bool { return len(s.Sides) == 0 && len(s.Disowned.Sums) == 0 }

// Disowned is a tail that a replica has dropped, knowing that nothing was confirmed on its side of a fork after the entry that it kept.
// The tail may begin before the fork, so it is void only for a log that has got past that, on the other side.
type Disowned struct {
	Sums []uint64 // of the entries that followed Kept
	Kept domain.SummedPosition
	Term uint64 // of the fork
}

func (d *Disowned) Fields(c *codec.Coder) {
	codec.Uints(c, &d.Sums)
	if len(d.Sums) > 0 {
		d.Kept.Fields(c)
		codec.Uint(c, &d.Term)
	}
}

func (d *Disowned) has(p domain.SummedPosition) bool {
	return p.Index > d.Kept.Index && p.Index-d.Kept.Index <= uint64(len(d.Sums)) && d.Sums[p.Index-d.Kept.Index-1] == p.Sum
}

// Excuses reports whether a log with some end need not have an entry, provided that it has Kept.
func (d *Disowned) Excuses(end, entry domain.SummedPosition) bool {
	return d.has(entry) && end.Term == d.Term && end.Index > d.Kept.Index && !d.has(end)
}

// unlessDisowned returns the part of a log or a floor that may have been confirmed, and that no log of the other side has.
func (v *Verdict) unlessDisowned(p domain.SummedPosition) domain.SummedPosition {
	for _, report := range v.present {
		excused := func(other *Report) bool { return other != nil && report.Disowned.Excuses(other.end(), p) }
		if report != nil && slices.ContainsFunc(v.present, excused) {
			return report.Disowned.Kept
		}
	}
	return p
}

// withSide adds a position to a list. One with no sum cannot be compared.
func withSide(sides []domain.SummedPosition, p domain.SummedPosition) []domain.SummedPosition {
	if p.Sum == 0 || slices.Contains(sides, p) {
		return sides
	}
	return append(sides, p)
}

// sides returns what a replica that goes on must stand for. With no witnesses, nothing could later tell the sides of a fork apart.
func (v *Verdict) sides() (sides []domain.SummedPosition) {
	if len(v.Witnesses) == 0 {
		return nil
	}
	for rank, report := range v.present {
		if report != nil && rank != v.Self {
			sides = withSide(sides, v.unlessDisowned(report.end()))
		}
	}
	return v.withFloors(sides)
}

func (v *Verdict) withFloors(sides []domain.SummedPosition) []domain.SummedPosition {
	for _, witness := range v.witnessed {
		sides = withSide(sides, witness.Floor)
	}
	return sides
}

// Outgrow forgets a stand that a Sound replica's log has made needless. It reports whether it forgot anything.
//
// A disk counts as lost until then. Otherwise: it reaches its recovery point on the wrong side; a rejoiner takes its word.
func (m *Memory) Outgrow(end domain.Position, has func(domain.SummedPosition) bool) (changed bool) {
	if m.Phase() != Sound {
		return false
	}
	if len(m.Disowned.Sums) > 0 && end.Term > m.Disowned.Term {
		m.Disowned = Disowned{}
		changed = true
	}
	lacks := func(side domain.SummedPosition) bool { return side.Term >= end.Term && !has(side) }
	if (m.Lost || len(m.Sides) > 0) && !slices.ContainsFunc(m.Sides, lacks) {
		m.Sides = nil
		m.Lost = false
		m.BeatenIn = 0
		changed = true
	}
	return changed
}
