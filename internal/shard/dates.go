package shard

import (
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// postingDates bounds the dates of postings, so that a statement can skip those that are outside its range.
// The first and last postings would not do, since a wall clock may be set back.
type postingDates struct {
	count uint64
	// Invariant: every posting that is not sealed is in a span. A new one starts after each segment is begun.
	spans []dateSpan
}

// A dateSpan is a run of postings.
type dateSpan struct {
	through          uint64
	earliest, latest domain.WallTime
	begun            uint64 // the last segment that had been begun when they were posted
}

// note records that the postings through a number, if any are new, have a date.
func (d *postingDates) note(count uint64, at domain.WallTime, begun uint64) {
	if count == d.count {
		return
	}
	d.count = count
	if len(d.spans) == 0 || d.spans[len(d.spans)-1].begun != begun {
		d.spans = append(d.spans, dateSpan{earliest: at, latest: at, begun: begun})
	}
	last := &d.spans[len(d.spans)-1]
	last.through = count
	last.earliest = min(last.earliest, at)
	last.latest = max(last.latest, at)
}

func (d *postingDates) forget(sealed uint64) {
	d.spans = slices.DeleteFunc(d.spans, func(s dateSpan) bool { return s.through <= sealed })
}

// UnsealedDates returns bounds on the dates of the postings that follow the sealed ones.
func (k *Catalogue) UnsealedDates() (from, by domain.WallTime) {
	from = math.MaxInt64
	for _, s := range k.dates.spans {
		from = min(from, s.earliest)
		by = max(by, s.latest)
	}
	return from, by
}

func (d *postingDates) Fields(c *codec.Coder) {
	codec.Uint(c, &d.count)
	codec.Slice(c, &d.spans)
}

func (s *dateSpan) Fields(c *codec.Coder) {
	codec.Uint(c, &s.through)
	codec.Int(c, &s.earliest)
	codec.Int(c, &s.latest)
	codec.Uint(c, &s.begun)
}
