package ledger

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// After a blackout, only wall clocks say how long it was. The days follow them at once. But for a day of measured time
// the ledger also keeps the midnights that it would have had, and a debit must fit the limit by both.

// unmeasured is what a calendar keeps, from version 4, of time that the deadline clock has counted and no monotonic clock has. Its times are Measured.
type unmeasured struct {
	begun bool
	// total is by how much the deadline clock was ahead when that last grew by more than drift.
	total time.Duration
	// The date is in doubt until doubtEnds. Meanwhile midnight is the next that would have come without the blackout.
	doubtEnds, midnight domain.LeaseTime
	// Invariant (daily limits): until carryEnds, the days from carryFrom on may all be one.
	carryFrom domain.Day
	carryEnds domain.LeaseTime
}

func (u *unmeasured) Fields(c *codec.Coder) {
	c.Bool(&u.begun)
	codec.Int(c, &u.total)
	codec.Int(c, &u.doubtEnds)
	codec.Int(c, &u.midnight)
	codec.Uint(c, &u.carryFrom)
	codec.Int(c, &u.carryEnds)
}

// Measured returns lease time, plus the time between leaders and in suspension that some monotonic clock has measured.
//
// Invariant (paying once): it runs no faster than true time, whatever wall clocks do.
func (l *Ledger) Measured() domain.LeaseTime { return l.Now.Lease.Add(l.calendar.outages) }

// NoteOutage takes time since the last entry that was measured, and that lease time leaves out.
// It comes before KeepCalendar, from version 4.
func (l *Ledger) NoteOutage(measured time.Duration) {
	if k := &l.calendar; measured > 0 && k.begun() {
		k.outages += measured
		l.dirty.Put(calendarKey, k)
	}
}

// doubtDate follows the deadline clock.
func (l *Ledger) doubtDate(counted domain.LeaseTime) {
	k, u, now := &l.calendar, &l.calendar.unmeasured, l.Measured()
	total := counted.Sub(now)
	switch {
	case !u.begun:
		u.begun = true
	case total-u.total <= drift:
		return
	case now >= u.doubtEnds:
		u.midnight = k.ends.Add(-u.total)
		fallthrough
	default:
		u.doubtEnds = now.Add(dayLength)
	}
	u.total = total
	l.dirty.Put(calendarKey, k)
}

// carryDay is for a day that is about to end. Its spending goes on counting until a midnight has been measured since its last entry.
func (l *Ledger) carryDay(lastEntry domain.LeaseTime) {
	u, now := &l.calendar.unmeasured, l.Measured()
	if now >= u.doubtEnds {
		return
	}
	for u.midnight.Add(drift) < lastEntry {
		u.midnight = u.midnight.Add(dayLength)
	}
	if now >= u.carryEnds {
		u.carryFrom = l.calendar.day
	}
	u.carryEnds = u.midnight
	if u.midnight <= now.Add(drift) {
		u.carryEnds = now
	}
}

// mayCount reports whether a day may be today, if the wall clocks were wrong after a blackout.
func (l *Ledger) mayCount(day domain.Day) bool {
	u := &l.calendar.unmeasured
	return l.counts(day) || day >= u.carryFrom && l.Measured() < u.carryEnds
}
