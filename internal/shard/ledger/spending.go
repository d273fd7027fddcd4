package ledger

import (
	"math"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A debit counts towards a daily limit on the day on which it is held. So nothing that is held can be refused later,
// and debits that race cannot pass the limit together. What a void or a partial capture frees on that day is given back.

// A Spender is an account, or one terminal's use of it.
type Spender struct {
	Account  domain.AccountID
	Terminal domain.TerminalID // zero for the whole account
}

func (s Spender) key() []byte { return rows.Spending.Key(uint64(s.Account), uint64(s.Terminal)) }

// Spent is what has counted on one day.
type Spent struct {
	Day    domain.Day
	Amount int64
}

func (s *Spent) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Day)
	codec.Int(c, &s.Amount)
}

// A SpendingRow is that of a spender that has, or has had, a limit. It has the last two days on which anything counted.
type SpendingRow struct{ Latest, Before Spent }

func (r *SpendingRow) Fields(c *codec.Coder) {
	r.Latest.Fields(c)
	if c.Version >= version.Third {
		r.Before.Fields(c)
	}
}

// SpentToday returns what has counted towards a spender's limit.
func (l *Ledger) SpentToday(s Spender) (amount int64) {
	amount, _ = l.spentBy(s)
	return amount
}

// spentBy returns what counts today, and the most that may.
func (l *Ledger) spentBy(s Spender) (least, most int64) {
	var row SpendingRow
	l.dirty.Get(s.key(), &row)
	for _, spent := range [...]Spent{row.Latest, row.Before} {
		if l.counts(spent.Day) {
			least += min(spent.Amount, math.MaxInt64-least)
		}
		if l.mayCount(spent.Day) {
			most += min(spent.Amount, math.MaxInt64-most)
		}
	}
	return least, most
}

// CheckLimit says whether an amount fits in a limit, which is zero for none. It is Unavailable if that depends on a date that is in doubt.
func (l *Ledger) CheckLimit(s Spender, amount, limit int64) domain.Code {
	if limit == 0 {
		return domain.OK
	}
	switch least, most := l.spentBy(s); {
	case amount > max(limit-least, 0):
		return domain.OverLimit
	case amount > max(limit-most, 0):
		return domain.Unavailable
	}
	return domain.OK
}

// Spend counts an amount today, or gives a negative one back.
func (l *Ledger) Spend(s Spender, amount int64) {
	var row SpendingRow
	l.dirty.Get(s.key(), &row)
	if row.Latest.Day != l.Today() {
		if l.mayCount(row.Before.Day) && !l.counts(row.Before.Day) { // three days may be one
			row.Latest.Amount += min(row.Before.Amount, math.MaxInt64-row.Latest.Amount)
		}
		row = SpendingRow{Latest: Spent{Day: l.Today()}, Before: row.Latest}
	}
	row.Latest.Amount = max(row.Latest.Amount+amount, 0)
	l.dirty.Put(s.key(), &row)
}

func (l *Ledger) spentToday(a *account) int64 {
	if a.marks&limited == 0 {
		return 0
	}
	return l.SpentToday(Spender{Account: a.id})
}

// DailyLimit returns the one that is in effect on an account that has just been prepared, or zero.
func (l *Ledger) DailyLimit(account Ref) int64 {
	a := l.at(int(account))
	if a.marks&limited == 0 {
		return 0
	}
	limits := l.controlRow(a).DailyLimits
	return limits.InEffect()
}

// SetDailyLimits replaces those of an existing account. What has counted today still does.
func (l *Ledger) SetDailyLimits(id domain.AccountID, limits domain.DailyLimits) {
	a := l.find(id)
	row := l.controlRow(a)
	row.DailyLimits = limits
	l.dirty.Put(rows.Controls.Key(uint64(id)), &row)

	a.marks = a.marks&^limited | controlled
	if limits.InEffect() != 0 {
		a.marks |= limited
	}
	l.noteChanged(l.placeOf(id))
}
