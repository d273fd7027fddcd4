package shard

import (
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// postingDates bounds the dates of postings, so that a statement can skip those that are too new.
// The first and last postings would not do, since a wall clock may be set back.
type postingDates struct {
	count  uint64
	latest domain.WallTime // of any posting
	// Invariant: every posting that is not sealed is in a span. A new one starts after each segment is begun.
	spans []dateSpan
}

// A dateSpan is a run of postings.
type dateSpan struct {
	through  uint64
	earliest domain.WallTime
	begun    uint64 // the last segment that had been begun when they were posted
}

// note records that the postings through a number, if any are new, have a date.
func (d *postingDates) note(count uint64, at domain.WallTime, begun uint64) {
	if count == d.count {
		return
	}
	d.count = count
	d.latest = max(d.latest, at)
	if len(d.spans) == 0 || d.spans[len(d.spans)-1].begun != begun {
		d.spans = append(d.spans, dateSpan{earliest: at, begun: begun})
	}
	last := &d.spans[len(d.spans)-1]
	last.through = count
	last.earliest = min(last.earliest, at)
}

func (d *postingDates) forget(sealed uint64) {
	d.spans = slices.DeleteFunc(d.spans, func(s dateSpan) bool { return s.through <= sealed })
}

// UnsealedFrom returns a time before which no posting that follows the sealed ones is dated.
func (k *Catalogue) UnsealedFrom() domain.WallTime {
	from := domain.WallTime(math.MaxInt64)
	for _, s := range k.dates.spans {
		from = min(from, s.earliest)
	}
	return from
}

func (d *postingDates) Fields(c *codec.Coder) {
	codec.Uint(c, &d.count)
	codec.Int(c, &d.latest)
	codec.Slice(c, &d.spans)
}

func (s *dateSpan) Fields(c *codec.Coder) {
	codec.Uint(c, &s.through)
	codec.Int(c, &s.earliest)
	codec.Uint(c, &s.begun)
}
