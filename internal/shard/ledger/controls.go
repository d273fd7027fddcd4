package ledger

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Controls act when a leg is prepared, and at no other time. What is prepared already can
// always be finished, so an authorisation outlasts a freeze, and its credit lands in an account that is closing.

// Marks are what an account has of its controls in memory. They fit in a byte that would be padding.
type Marks uint8

const (
	controlled Marks = 1 << iota // it has a ControlRow
	frozen
	closing
	// repeated says that the last closing came into force, and that only its repeat after an accepted loss is awaited.
	// Otherwise: a link has stopped, so no answer comes; the account takes credits again, and cannot be read.
	repeated
	guarded  // no stranger's authorisation may credit it
	limited  // it has a daily limit
	screened // its owner votes on its credits
)

// A ControlRow is written when an account's controls, guard or limits are first set, so most accounts have none.
type ControlRow struct {
	Version    domain.Revision
	FirstFloor int64 // that the account was opened with
	// Awaited counts the other shards that have yet to say that they send the account no more credits unprepared.
	Awaited uint32
	// GuardVersion is apart from Version. Otherwise an owner could make an operator's freeze conflict, again and again.
	GuardVersion     domain.Revision
	DailyLimits      domain.DailyLimits
	ScreeningVersion domain.Revision
}

func (r *ControlRow) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Version)
	codec.Int(c, &r.FirstFloor)
	codec.Uint(c, &r.Awaited)
	if c.Version >= version.Second {
		codec.Uint(c, &r.GuardVersion)
		r.DailyLimits.Fields(c)
	}
	if c.Version >= version.Fourth {
		codec.Uint(c, &r.ScreeningVersion)
	}
}

func (l *Ledger) controlRow(a *account) ControlRow {
	if a.marks&controlled == 0 {
		return ControlRow{FirstFloor: a.Floor}
	}
	var row ControlRow
	l.dirty.Get(rows.Controls.Key(uint64(a.id)), &row)
	return row
}

// closed is worked out and not stored, so the payment that empties an account has nothing to do.
//
// Invariant (atomicity): once true, it stays true. No credit is prepared, none can come unprepared,
// and a debit would go below the floor of zero.
func (a *account) closed(row ControlRow) bool {
	var zero domain.Sum
	return a.marks&closing != 0 && row.Awaited == 0 && a.balance == zero && a.held == zero && a.incoming == zero
}

// tooSoonToRefuse reports whether a credit was found wanting only for a closing that some shard has yet to answer.
// Otherwise: a payment aborts as account_closed; a later one, on a shard that has not heard, credits the account.
func (l *Ledger) tooSoonToRefuse(a *account, code domain.Code) bool {
	return code == domain.AccountClosed && l.awaited(a) > 0
}

// awaited returns how many answers must come before an account's closing is in force.
func (l *Ledger) awaited(a *account) int {
	if a.marks&repeated != 0 {
		return 0
	}
	return int(l.controlRow(a).Awaited)
}

// SetControls replaces the controls of an existing account, whose available amount must not be below the new floor.
// It adds to the number of Cleared calls that must come before the account can be closed.
func (l *Ledger) SetControls(id domain.AccountID, controls domain.Controls, await int) {
	a := l.find(id)
	row := l.controlRow(a)
	row.Version++
	row.Awaited += uint32(await)
	l.dirty.Put(rows.Controls.Key(uint64(id)), &row)
	a.Floor = controls.Floor
	a.marks = a.marks&(repeated|guarded|limited|screened) | controlled
	if await > 0 {
		a.marks &^= repeated
	}
	if controls.Frozen {
		a.marks |= frozen
	}
	if controls.Closing {
		a.marks |= closing
	}
	l.noteChanged(l.placeOf(id))
}

// SetGuard guards an existing account, or ends that. The version rises even if nothing else changes.
func (l *Ledger) SetGuard(id domain.AccountID, on bool) {
	a := l.find(id)
	row := l.controlRow(a)
	row.GuardVersion = row.GuardVersion.Next()
	l.dirty.Put(rows.Controls.Key(uint64(id)), &row)
	a.marks = a.marks&^guarded | controlled
	if on {
		a.marks |= guarded
	}
	l.noteChanged(l.placeOf(id))
}

// Guarded is false for an account that does not exist.
func (l *Ledger) Guarded(id domain.AccountID) bool {
	a := l.find(id)
	return a != nil && a.marks&guarded != 0
}

// SetScreening is SetGuard for screening. Like SetControls, it adds to the number of Cleared calls that are awaited.
func (l *Ledger) SetScreening(id domain.AccountID, on bool, await int) {
	a := l.find(id)
	row := l.controlRow(a)
	row.ScreeningVersion = row.ScreeningVersion.Next()
	row.Awaited += uint32(await)
	l.dirty.Put(rows.Controls.Key(uint64(id)), &row)
	a.marks = a.marks&^screened | controlled
	if await > 0 {
		a.marks &^= repeated
	}
	if on {
		a.marks |= screened
	}
	l.noteChanged(l.placeOf(id))
}

// Screened takes an account that a leg has just been prepared on.
func (l *Ledger) Screened(account Ref, id domain.AccountID) bool {
	return l.again(account, id).marks&screened != 0
}

// CheckUnprepared says whether another shard may count on crediting an account without a prepare.
func (l *Ledger) CheckUnprepared(leg domain.Leg) domain.Code {
	a := l.find(leg.Account)
	code := l.check(a, leg)
	if code == domain.OK && a.marks&screened != 0 {
		return domain.RequirementUnmet
	}
	return code
}

// RepeatClosings has each account that is closing, and not closed, await more Cleared calls before it can be closed. It returns those accounts.
// It passes over every account.
func (l *Ledger) RepeatClosings(await int) (accounts []*domain.Account) {
	for place := range l.count {
		a := l.at(place)
		if a.marks&closing == 0 {
			continue
		}
		row := l.controlRow(a)
		if a.closed(row) {
			continue
		}
		if row.Awaited == 0 {
			a.marks |= repeated
			l.noteChanged(place)
		}
		row.Awaited += uint32(await)
		l.dirty.Put(rows.Controls.Key(uint64(a.id)), &row)
		accounts = append(accounts, l.Account(a.id))
	}
	return accounts
}

// Cleared notes that another shard has answered a closing. The account may have been opened again meanwhile.
func (l *Ledger) Cleared(id domain.AccountID) { l.await(id, -1) }

// AwaitAnother has a closing wait for one more answer.
func (l *Ledger) AwaitAnother(id domain.AccountID) { l.await(id, 1) }

func (l *Ledger) await(id domain.AccountID, more int32) {
	row := l.controlRow(l.find(id))
	row.Awaited += uint32(more)
	l.dirty.Put(rows.Controls.Key(uint64(id)), &row)
}

// Awaited returns how many shards have yet to answer the closings of an existing account, unless they are only repeats.
func (l *Ledger) Awaited(id domain.AccountID) int { return l.awaited(l.find(id)) }

// Owner returns an existing account's.
func (l *Ledger) Owner(id domain.AccountID) domain.MemberID { return l.find(id).Owner }

// ClosingOrClosed is false for an account that does not exist.
func (l *Ledger) ClosingOrClosed(id domain.AccountID) bool {
	a := l.find(id)
	return a != nil && a.marks&closing != 0
}
