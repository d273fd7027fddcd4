package backup

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Cuts go by the id clock, and people by the date. The two keep step, until a wall clock jumps ahead: the id clock
// follows it there, and never comes back. So each is turned into the other at a point close by.

// closeBy is more than usually lies between the ends of two logs.
const closeBy = 5 * time.Second

func dateOf(p shard.Point) time.Time { return time.Unix(0, int64(p.Wall)).UTC() }

// clockAt counts on to a date from the base or the log's end that is dated least before it. It returns 0 if none is.
// The id clock is never slower than time, so the result is never too late.
func (p Place) clockAt(ctx context.Context, bases []*Base, date time.Time) (domain.IDTime, error) {
	var nearest shard.Point
	isCloseBy := func(at shard.Point) bool {
		if !dateOf(at).After(date) && at.Wall > nearest.Wall {
			nearest = at
		}
		return date.Sub(dateOf(nearest)) < closeBy
	}
	for i, b := range bases {
		if isCloseBy(b.At) {
			break
		}
		end := endOfTime
		if i+1 < len(bases) && bases[i+1].Shard == b.Shard {
			next := bases[i+1].At
			if b.At.Wall <= next.Wall && (date.Before(dateOf(b.At)) || date.After(dateOf(next))) {
				continue
			}
			end = next.Clock
		}
		for l, err := range p.Logs(ctx, b.Source, b.At.Clock) {
			if err != nil {
				return 0, err
			}
			if isCloseBy(l.To) || l.To.Clock > end {
				break
			}
		}
	}
	if nearest.Wall == 0 {
		return 0, nil
	}
	return nearest.Clock.Add(date.Sub(dateOf(nearest))), nil
}

// dateAt returns the earliest date that any shard gives to a time that their runs cover.
func dateAt(runs []Run, t domain.IDTime) time.Time {
	var dates []time.Time
	for _, r := range runs {
		l := r.Logs[slices.IndexFunc(r.Logs, func(l Log) bool { return l.To.Clock >= t })]
		if t == l.To.Clock {
			dates = append(dates, dateOf(l.To))
			continue
		}
		lasted := domain.IDTime(max(dateOf(l.To).Sub(dateOf(l.From)), 0).Milliseconds())
		dates = append(dates, dateOf(l.From).Add(time.Duration(min(t-l.From.Clock, lasted))*time.Millisecond))
	}
	return slices.MinFunc(dates, time.Time.Compare)
}
