package changes

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A restatement prints what takes a reader from one cut to another. It depends only on those two, so it can be made again for a cursor.
type restatement struct {
	*stream
	last cursor
	// Invariant: no line is dated before a line of progress that has come, and none of those is later than earliest.
	earliest time.Time
	out      text
}

// restate begins at nothing if from is zero. It returns the cut that it was given or, after an error, closes it.
func (s *stream) restate(ctx context.Context, from point, to *cut) (_ *cut, err error) {
	defer func() {
		if err != nil {
			_ = to.close() // the first failure is the one to report
		}
	}()
	before, kind := new(cut), Start
	if from != (point{}) {
		before, err = s.open(ctx, from)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, before.close()) }()
		kind = Gap
		if before.cluster != to.cluster || before.shards[0].life != to.shards[0].life {
			kind = Restore
		}
	}
	r := &restatement{stream: s, last: cursor{point: to.point, from: from}, earliest: before.nextDate()}
	records, err := gatherRecords(ctx, to.scratch, [2]*cut{before, to})
	if err != nil {
		return nil, err
	}
	defer records.close()
	err = r.add(&Line{Kind: kind, At: date(to.lastDate())})
	if err == nil {
		err = r.accountsOnlyIn(ctx, before, to, (*Line).undo)
	}
	if err == nil {
		err = r.accountsOnlyIn(ctx, to, before, func(l *Line) *Line { return l })
	}
	if err == nil {
		err = records.each(func(was, is shard.Change) error { return errors.Join(ctx.Err(), r.payment(was, is)) })
	}
	if err == nil {
		err = r.print(r.out.Bytes())
	}
	return to, err
}

func (r *restatement) add(l *Line) error {
	l.Restated = true
	if !l.At.IsZero() && l.At.Before(r.earliest) {
		l.At = r.earliest
	}
	r.last.nth++
	r.out.add(r.last, l)
	if r.out.Len() < maxChunk {
		return nil
	}
	defer r.out.Reset()
	return r.print(r.out.Bytes())
}

func (c *cut) lastDate() (last domain.WallTime) {
	for _, m := range c.shards {
		last = max(last, m.Now.Wall)
	}
	return last
}

// nextDate returns the date of the earliest entry that follows the cut, or zero if it has no shards.
func (c *cut) nextDate() (first time.Time) {
	for _, m := range c.shards {
		if first.IsZero() || date(m.next).Before(first) {
			first = date(m.next)
		}
	}
	return first
}

// sharding counts a split that only the parent has applied. The child is then a copy of the parent as it was just before.
func (c *cut) sharding() (most domain.Sharding) {
	for _, m := range c.shards {
		if s := m.Topology.Sharding(); s.Count > most.Count {
			most = s
		}
	}
	return most
}

// accountsOnlyIn prints those that one cut has, and that the other lacks or has opened otherwise.
func (r *restatement) accountsOnlyIn(ctx context.Context, one, other *cut, as func(*Line) *Line) error {
	ours, theirs := one.sharding(), other.sharding()
	for id, m := range one.shards {
		for passed := 0; passed < m.Ledger.Len(); {
			var page []domain.Account
			page, passed = m.Ledger.List(0, uint64(passed))
			for _, a := range page {
				bucket := domain.BucketOfAccount(a.ID)
				if int(ours.Owner(bucket)) != id || theirs.Count > 0 && openedAlike(&a, other.shards[theirs.Owner(bucket)].Ledger.Account(a.ID)) {
					continue
				}
				if err := errors.Join(ctx.Err(), r.add(as(accountLine(&a)))); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func openedAlike(a, b *domain.Account) bool {
	return b != nil && a.Owner == b.Owner && a.Currency == b.Currency && a.Opening == b.Opening
}

// payment takes one id's last change in each cut. One that is absent or pending has none.
func (r *restatement) payment(was, is shard.Change) error {
	a, b := was.Record, is.Record
	sameTerms := a != nil && b != nil && a.Proposed == b.Proposed && a.Terms.Digest(a.ID) == b.Terms.Digest(b.ID)
	if sameTerms && a.Outcome == b.Outcome && a.Decided == b.Decided {
		return nil
	}
	if ended := sameTerms && was.State == domain.Authorised && is.State.Final(); a != nil && !ended {
		if err := r.add(paymentLine(was, changedAt(was)).undo()); err != nil {
			return err
		}
	}
	if b == nil {
		return nil
	}
	return r.add(paymentLine(is, changedAt(is)))
}

// changedAt goes by the deadline of a payment that is authorised, since nothing else keeps that date.
func changedAt(c shard.Change) domain.WallTime {
	if c.State == domain.Authorised {
		return c.Record.Deadline - domain.WallTime(c.Record.Terms.CaptureWithin)
	}
	return c.Record.Decided
}
