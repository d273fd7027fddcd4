package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Trail is one shard's shipped logs, from some time on. They hold more than one history if the shard's disks ever went back.
// Its methods panic with a rows.Failure if the place cannot be read.
//
// Invariant (durability): logs are joined only at a point that both have. Counts and clocks cannot show that, but an entry's date does.
type Trail struct {
	ctx   context.Context
	place backup.Place
	keys  []age.Identity
	// Logs are in the order of their ends.
	Logs  []backup.Log
	dates map[backup.Object][]domain.WallTime // of the entries of those that have been read
}

// ReadTrail lists the logs that end at an id clock or later.
func ReadTrail(ctx context.Context, place backup.Place, of backup.Source, from domain.IDTime, keys []age.Identity) (*Trail, error) {
	t := &Trail{ctx: ctx, place: place, keys: keys, dates: map[backup.Object][]domain.WallTime{}}
	for l, err := range place.Logs(ctx, of, from) {
		if err != nil {
			return nil, err
		}
		t.Logs = append(t.Logs, l)
	}
	return t, nil
}

// A Moment is a point in one of a shard's lives.
type Moment struct {
	Life domain.Generation
	shard.Point
}

// ComparePoints puts a later life after an earlier one, since the id clock begins with the generation.
func ComparePoints(a, b shard.Point) int {
	return cmp.Or(cmp.Compare(a.Clock, b.Clock), cmp.Compare(a.Entries, b.Entries))
}

// passes reports whether a log begins at a moment, ends there, or goes through it.
func (t *Trail) passes(l backup.Log, m Moment) bool {
	switch {
	case l.Life != m.Life:
		return false
	case m.Entries <= l.From.Entries || m.Entries >= l.To.Entries:
		return m.Point == l.From || m.Point == l.To
	case m.Clock < l.From.Clock || m.Clock > l.To.Clock:
		return false
	}
	dates, err := t.datesOf(l)
	if isGone(err) || IsLocked(l.Sealed, t.keys, err) {
		return true // its name must do. Nothing can be replayed through it
	}
	if err != nil {
		panic(rows.Failure{Err: err})
	}
	return dates[m.Entries-l.From.Entries-1] == m.Wall
}

func (t *Trail) datesOf(l backup.Log) (dates []domain.WallTime, _ error) {
	if dates, read := t.dates[l.Object]; read {
		return dates, nil
	}
	piece, err := t.place.ReadLog(t.ctx, l, t.keys)
	if err != nil {
		return nil, err
	}
	for _, data := range piece.Entries {
		e, err := Decode(data)
		if err != nil {
			return nil, err
		}
		dates = append(dates, e.Wall)
	}
	t.dates[l.Object] = dates
	return dates, nil
}

func isGone(err error) bool {
	return errors.Is(err, archive.ErrCorrupt) || errors.Is(err, archive.ErrMissing)
}

// IsLocked reports whether a read failed for want of the right key.
func IsLocked(sealed bool, keys []age.Identity, err error) bool {
	_, unmatched := errors.AsType[*age.NoIdentityMatchError](err)
	return sealed && (len(keys) == 0 || unmatched)
}

// HasOtherKeys reports whether a base was taken by hand, and encrypted to keys that are not among these.
func HasOtherKeys(ctx context.Context, place backup.Place, b *backup.Base, keys []age.Identity) bool {
	if b.Set == "" {
		return false
	}
	_, err := place.Read(ctx, b.Rows, b.Sealed(), keys) // any other error comes again if the base is used
	return IsLocked(b.Sealed(), keys, err)
}

// leadingTo returns the earliest log that has the entry which leads to a moment.
func (t *Trail) leadingTo(m Moment) (_ backup.Log, found bool) {
	first, _ := slices.BinarySearchFunc(t.Logs, m.Point, func(l backup.Log, p shard.Point) int { return ComparePoints(l.To, p) })
	for _, l := range t.Logs[first:] {
		if l.From.Entries < m.Entries && t.passes(l, m) {
			return l, true
		}
	}
	return backup.Log{}, false
}

// Denies reports whether the logs have an entry with a moment's number, and none that leads to that moment.
func (t *Trail) Denies(m Moment) bool {
	_, found := t.leadingTo(m)
	return !found && slices.ContainsFunc(t.Logs, func(l backup.Log) bool {
		return l.Life == m.Life && l.From.Entries < m.Entries && m.Entries <= l.To.Entries
	})
}

// RunsTo returns a run for each of some bases from which logs lead to a moment. The last log may go beyond that.
func (t *Trail) RunsTo(end Moment, bases []*backup.Base) (runs []backup.Run) {
	var way []backup.Log
	for l, found := t.leadingTo(end); found; {
		way = append(way, l)
		l, found = t.leadingTo(Moment{l.Life, l.From})
	}
	slices.Reverse(way)
	for _, b := range bases {
		// Each log counts only up to where the next begins.
		next, _ := slices.BinarySearchFunc(way, b.At.Entries+1, func(l backup.Log, n uint64) int { return cmp.Compare(l.From.Entries, n) })
		switch start := (Moment{b.Life, b.At}); {
		case start == end:
			runs = append(runs, backup.Run{Base: b})
		case next > 0 && start.Entries < end.Entries && t.passes(way[next-1], start):
			runs = append(runs, backup.Run{Base: b, Logs: way[next-1:]})
		}
	}
	return runs
}

// Ends returns, oldest first, the ends of logs and the moments of some bases from which no log leads on.
func (t *Trail) Ends(bases []*backup.Base) (ends []Moment) {
	for _, b := range bases {
		ends = append(ends, Moment{b.Life, b.At})
	}
	for _, l := range t.Logs {
		ends = slices.DeleteFunc(ends, func(m Moment) bool { return t.passes(l, m) })
		ends = append(ends, Moment{l.Life, l.To})
	}
	slices.SortFunc(ends, func(a, b Moment) int { return ComparePoints(a.Point, b.Point) })
	return slices.Compact(ends)
}

// Abandoned reports whether, after one of those ends, the shard went on from some other point that had no more entries.
func (t *Trail) Abandoned(end Moment, bases []*backup.Base) bool {
	wentBack := func(life domain.Generation, from, to shard.Point) bool {
		return life == end.Life && from.Entries <= end.Entries && ComparePoints(to, end.Point) > 0
	}
	return slices.ContainsFunc(bases, func(b *backup.Base) bool { return wentBack(b.Life, b.At, b.At) }) ||
		slices.ContainsFunc(t.Logs, func(l backup.Log) bool { return wentBack(l.Life, l.From, l.To) })
}
