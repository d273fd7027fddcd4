package ledger

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Wall clocks that jump ahead take the id clock along for good. So what must not end early goes by time that a leader has counted.
// Before version 3 a ledger has no calendar, and all of it goes by the id clock.

const (
	dayLength = 24 * time.Hour
	// shortestDay lets midnight follow clocks that are corrected by up to an hour. A larger correction makes one day longer instead.
	shortestDay = dayLength - time.Hour
	// drift is how far counted time may fall behind the wall clocks in a day, and midnight still be on time.
	drift = 5 * time.Second
	// leastLeap is how far the id clock must have gained on lease time to be worth another reading.
	leastLeap = time.Minute
	// Between a restore and its activation, earlier releases gave out ids whose times are within this of 1970. Their age counts from the upgrade.
	undatedWithin = 30 * 365 * dayLength
)

type calendar struct {
	day  domain.Day // a number, which rises by one for each day that begins
	date domain.Day // on which it began
	// Invariant (daily limits): the day lasts until the deadline clock shows this, whatever the date does meanwhile.
	ends domain.LeaseTime
	// While the date is earlier than the day's, these are that date and its own end. Otherwise earlierEnds is zero.
	earlier     domain.Day
	earlierEnds domain.LeaseTime
	lasts       domain.LeaseTime // ends, in measured time, as of when the date fell back

	// Invariant (paying once): an order's time counts on from the calendar's first reading, by measured time alone.
	origin reading
	// Invariant (refunds): the first is the origin, or is older than domain.RefundWithin. They are at least a day apart.
	readings []reading

	outages    time.Duration // that have been measured, in all
	unmeasured unmeasured
}

// A reading is the ledger's Clock at a measured time.
type reading struct {
	at    domain.LeaseTime
	clock domain.IDTime
}

func (r reading) millisAt(at domain.LeaseTime) int64 {
	return r.clock.Millis() + at.Sub(r.at).Milliseconds()
}

var calendarKey = rows.Globals.Key('d')

func (k *calendar) Fields(c *codec.Coder) {
	codec.Uint(c, &k.day)
	codec.Uint(c, &k.date)
	codec.Int(c, &k.ends)
	codec.Uint(c, &k.earlier)
	codec.Int(c, &k.earlierEnds)
	codec.Int(c, &k.lasts)
	k.origin.Fields(c)
	codec.Slice(c, &k.readings)
	if c.Version >= version.Fourth {
		codec.Int(c, &k.outages)
		k.unmeasured.Fields(c)
	}
}

func (r *reading) Fields(c *codec.Coder) {
	codec.Int(c, &r.at)
	codec.Uint(c, &r.clock)
}

func (k *calendar) begun() bool { return len(k.readings) > 0 }

// HasCalendar reports whether KeepCalendar has ever been called.
func (l *Ledger) HasCalendar() bool { return l.calendar.begun() }

// KeepCalendar follows each change of Now and Clock, from version 3. It takes the coordinator's deadline clock,
// which counts the time between leaders too, and no step of the wall clocks under one leader. lastEntry is Measured before the change.
func (l *Ledger) KeepCalendar(counted, lastEntry domain.LeaseTime) {
	k, now := &l.calendar, reading{l.Measured(), l.Clock}
	if !k.begun() {
		*k = calendar{day: l.Clock.Day(), date: l.date(), ends: l.nextMidnight(counted), origin: now, readings: []reading{now}}
		l.dirty.Put(calendarKey, k)
	}
	if l.dirty.Version >= version.Fourth {
		l.doubtDate(counted)
	}
	l.discountLeaps(counted)
	l.followDate(counted, lastEntry)
	if last := k.readings[len(k.readings)-1]; now.at.Sub(last.at) >= dayLength && now.clock > last.clock.Add(now.at.Sub(last.at)+leastLeap) {
		k.readings = append(k.readings, now)
		l.dirty.Put(calendarKey, k)
	}
	for len(k.readings) > 1 && now.at.Sub(k.readings[1].at) >= domain.RefundWithin {
		k.readings = k.readings[1:]
		l.dirty.Put(calendarKey, k)
	}
}

// discountLeaps lets only measured time bring the day's end closer, while a date that has fallen back is no later than the day's.
// Otherwise: the clocks are behind; they are put right at a restart; that counts as an outage, and ends the day.
func (l *Ledger) discountLeaps(counted domain.LeaseTime) {
	k := &l.calendar
	if ends := counted.Add(k.lasts.Sub(l.Measured())); k.earlierEnds != 0 && l.date() <= k.date && ends > k.ends {
		k.ends = ends
		l.dirty.Put(calendarKey, k)
	}
}

// followDate begins a day at midnight. If the date has fallen back, either it or the day's was wrong, so both must have ended.
func (l *Ledger) followDate(counted, lastEntry domain.LeaseTime) {
	k, date, soon := &l.calendar, l.date(), counted.Add(drift)
	over, behind := soon >= k.ends && soon < l.nextMidnight(counted), k.earlierEnds != 0
	switch {
	case over && behind && date > k.earlier && soon >= k.earlierEnds:
		l.carryDay(lastEntry)
		l.beginDay(counted, k.earlierEnds)
	case over && date > k.date:
		l.carryDay(lastEntry)
		l.beginDay(counted, k.ends)
	case date < k.date && (!behind || date < k.earlier):
		k.earlier = date
		k.earlierEnds = l.nextMidnight(counted)
		k.lasts = l.Measured().Add(k.ends.Sub(counted))
		l.dirty.Put(calendarKey, k)
	case date >= k.date && behind:
		k.earlierEnds = 0
		l.dirty.Put(calendarKey, k)
	}
}

func (l *Ledger) beginDay(counted, lastEnded domain.LeaseTime) {
	k, ends := &l.calendar, l.nextMidnight(counted)
	if ends.Sub(lastEnded) < shortestDay {
		ends = ends.Add(dayLength)
	}
	k.day++
	k.date = l.date()
	k.ends = ends
	k.earlierEnds = 0
	l.dirty.Put(calendarKey, k)
}

func (l *Ledger) date() domain.Day { return domain.IDTimeAt(0, l.Now.Wall).Day() }

func (l *Ledger) nextMidnight(counted domain.LeaseTime) domain.LeaseTime {
	return counted.Add(dayLength - time.Duration(l.Now.Wall)%dayLength)
}

// Today returns the day on which a debit counts now.
func (l *Ledger) Today() domain.Day {
	if !l.calendar.begun() {
		return l.Clock.Day()
	}
	return l.calendar.day
}

// counts reports whether what was spent on a day counts now. Yesterday's does again if the date shows that today began too soon:
// clocks that are wrong at an election cannot be told from an outage, until they are put right.
func (l *Ledger) counts(day domain.Day) bool {
	return day == l.Today() || day == l.Today()-1 && l.date() < l.calendar.date
}

// orderTime returns the time by which orders end, in milliseconds.
func (l *Ledger) orderTime() int64 {
	if !l.calendar.begun() {
		return l.Clock.Millis()
	}
	return l.calendar.origin.millisAt(l.Measured())
}

// PastRefunding reports whether the id clock had passed a sale's time domain.RefundWithin ago.
func (l *Ledger) PastRefunding(sale domain.IDTime) bool {
	if !l.calendar.begun() {
		return l.Clock.Millis()-sale.Millis() > domain.RefundWithin.Milliseconds()
	}
	then, sold := l.calendar.readings[0], sale.Millis()
	if sale.Generation() != 0 && sold < undatedWithin.Milliseconds() {
		sold = max(sold, l.calendar.origin.clock.Millis())
	}
	return sale.Generation() <= then.clock.Generation() && sold < then.millisAt(l.Measured().Add(-domain.RefundWithin))
}
